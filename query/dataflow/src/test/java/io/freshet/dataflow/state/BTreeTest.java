package io.freshet.dataflow.state;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class BTreeTest {
    private final StateStore store = StateStore.inMemory();
    private final SortedBag bag = store.sortedBag();
    private final SortedBag.Cursor cursor = bag.cursor();
    private final TreeMap<byte[], Long> model = new TreeMap<>(Arrays::compareUnsigned);

    @RepeatedTest(3)
    void behavesAsASortedMapWhileItGrowsAndEmpties(RepetitionInfo repetition) {
        Random random = new Random(Long.getLong("freshet.seed", 1) * 31 + repetition.getCurrentRepetition());
        for (int i = 0; i < 60_000; i++) {
            add(key(random), random.nextInt(5) - 2);
            sometimesCheckSeeks(random);
        }
        checkScan();
        long grown = store.bytes();
        while (!model.isEmpty()) {
            Map.Entry<byte[], Long> near = model.ceilingEntry(key(random));
            Map.Entry<byte[], Long> entry = near == null ? model.firstEntry() : near;
            add(entry.getKey(), -entry.getValue());
            sometimesCheckSeeks(random);
        }
        assertThat(store.bytes()).isLessThan(grown / 2);
    }

    @Test
    void rankedTreeKnowsEveryKeysPlaceWhileItGrowsAndShrinks() {
        BTree ranked = (BTree) store.rankedBag();
        Random random = new Random(1);
        for (int i = 1; i <= 60_000; i++) {
            byte[] key = key(random);
            boolean removes = i > 30_000 && !model.isEmpty();
            Map.Entry<byte[], Long> change = removes
                    ? Objects.requireNonNullElse(model.ceilingEntry(key), model.firstEntry())
                    : Map.entry(key, -1L - random.nextInt(3));
            model.merge(change.getKey(), -change.getValue(), (a, b) -> a + b == 0 ? null : a + b);
            ranked.add(new ByteArrayList(change.getKey()), -change.getValue());
            if (i % 2000 == 0) {
                checkPlaces(ranked);
            }
        }
    }

    private void checkPlaces(BTree ranked) {
        long place = 0;
        ByteArrayList found = new ByteArrayList();
        for (Map.Entry<byte[], Long> entry : model.entrySet()) {
            assertThat(ranked.countBefore(new ByteArrayList(entry.getKey()))).isEqualTo(place);
            place += entry.getValue();
            ranked.copyKeyAt(0, place - 1 - ranked.countBefore(RankSearch.startOf(0)), found);
            assertThat(found.toByteArray()).isEqualTo(entry.getKey());
        }
    }

    private void add(byte[] key, long diff) {
        long sum = model.getOrDefault(key, 0L) + diff;
        model.compute(key, (_, _) -> sum == 0 ? null : sum);
        bag.add(new ByteArrayList(key), diff);
    }

    /** Only sometimes, because a search ends the batching of changes. */
    private void sometimesCheckSeeks(Random random) {
        if (random.nextInt(20) > 0) {
            return;
        }
        byte[] key = key(random);
        assertThat(bag.count(new ByteArrayList(key))).isEqualTo(model.getOrDefault(key, 0L));
        assertThat(cursor.seek(new ByteArrayList(key)) ? current() : null).isEqualTo(model.ceilingKey(key));
        assertThat(cursor.seekBefore(new ByteArrayList(key)) ? current() : null).isEqualTo(model.lowerKey(key));
    }

    private void checkScan() {
        boolean more = cursor.seek(new ByteArrayList());
        for (Map.Entry<byte[], Long> entry : model.entrySet()) {
            assertThat(current()).isEqualTo(entry.getKey());
            assertThat(cursor.count()).isEqualTo(entry.getValue());
            more = cursor.next();
        }
        assertThat(more).isFalse();
    }

    private byte[] current() {
        ByteArrayList key = new ByteArrayList();
        cursor.copyKey(key);
        return key.toByteArray();
    }

    /** Mostly zeros, so that keys share long beginnings and differ from each other's padding. */
    private static byte[] key(Random random) {
        byte[] key = new byte[random.nextInt(28)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(8) == 0 ? random.nextInt(3) - 1 : 0);
        }
        return key;
    }
}
