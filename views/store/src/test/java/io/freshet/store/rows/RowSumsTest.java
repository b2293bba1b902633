package io.freshet.store.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowSumsTest {
    @Property(tries = 30, seed = "1")
    void forksAndSnapshotsOfABagAreIndependent(@ForAll long seed) {
        Random random = new Random(seed);
        List<RowBag> bags = new ArrayList<>(List.of(new RowBag()));
        List<Map<Long, Long>> expected = new ArrayList<>(List.of(new HashMap<>()));
        List<Runnable> snapshotChecks = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            int chosen = random.nextInt(bags.size());
            RowBatch batch = randomBatch(random);
            bags.get(chosen).add(batch);
            add(expected.get(chosen), batch, 1);
            Map<Long, Long> now = new HashMap<>(expected.get(chosen));
            if (random.nextInt(4) == 0) {
                bags.add(bags.get(chosen).fork());
                expected.add(now);
            } else if (random.nextInt(4) == 0) {
                Pieces<RowBatch> snapshot = bags.get(chosen).snapshot();
                snapshotChecks.add(() -> assertThat(distinct(snapshot.toList())).isEqualTo(now));
            }
        }

        snapshotChecks.forEach(Runnable::run);
        for (int i = 0; i < bags.size(); i++) {
            RowBag bag = bags.get(i);
            assertThat(distinct(bag.snapshot().toList())).isEqualTo(expected.get(i));
            assertThat(bag.hasNegativeCount())
                    .isEqualTo(expected.get(i).values().stream().anyMatch(count -> count < 0));
            bag.snapshot().toList().forEach(bag::subtract);
            assertThat(bag.hasNegativeCount()).isFalse();
        }
    }

    @Property(tries = 50, seed = "1")
    void aDifferenceGivesEachRowOnce(@ForAll long seed) {
        Random random = new Random(seed);
        List<RowBatch> added = List.of(randomBatch(random), randomBatch(random));
        RowBatch removed = randomBatch(random);
        Map<Long, Long> expected = new HashMap<>();
        added.forEach(batch -> add(expected, batch, 1));
        add(expected, removed, -1);

        assertThat(distinct(RowSum.difference(added, Batches.split(removed)))).isEqualTo(expected);
    }

    private static RowBatch randomBatch(Random random) {
        RowBatch.Builder batch = RowBatch.builder();
        for (int i = random.nextInt(3000); i > 0; i--) {
            int id = random.nextInt(3000);
            batch.add(
                    random.nextBoolean() ? 1 : -1, new RowBuilder().addWord(id).addBytes(new byte[id % 300]));
        }
        return batch.build();
    }

    private static void add(Map<Long, Long> sum, RowBatch batch, int sign) {
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            sum.merge(new RowReader().wrap(row).word(0), sign * row.diff(), (a, b) -> a + b == 0 ? null : a + b);
        }
    }

    private static Map<Long, Long> distinct(List<RowBatch> batches) {
        Map<Long, Long> rows = new HashMap<>();
        batches.forEach(batch -> add(rows, batch, 1));
        assertThat(batches.stream().mapToInt(RowBatch::size).sum()).isEqualTo(rows.size());
        return rows;
    }
}
