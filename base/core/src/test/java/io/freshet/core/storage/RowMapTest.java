package io.freshet.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RowMapTest {
    private record Frozen(RowMapView image, Map<Slice, Slice> expected) {}

    @Property(tries = 40)
    void agreesWithAHashMapAndImagesNeverChange(@ForAll long seed, @ForAll @IntRange(min = 1, max = 6000) int keys) {
        Random random = new Random(seed);
        // An expectation may be wrong either way.
        RowMap map =
                seed % 2 == 0 ? RowMap.inMemory() : RowMap.inMemory(random.nextInt(20_000), random.nextInt(1 << 20));
        Map<Slice, Slice> model = new HashMap<>();
        List<Frozen> images = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            Slice key = key(random.nextInt(keys));
            boolean shrinking = step > 14_000;
            if (random.nextInt(10) < (shrinking ? 9 : 2)) {
                assertThat(map.remove(key)).isEqualTo(model.remove(key) != null);
            } else {
                byte[] value = new byte[random.nextInt(20) == 0 ? 250 + random.nextInt(3000) : random.nextInt(3)];
                random.nextBytes(value);
                map.put(key, Slice.of(value));
                model.put(key, Slice.of(value));
            }
            if (random.nextInt(4000) == 0) {
                images.add(new Frozen(map.image(), new HashMap<>(model)));
            }
        }
        images.add(new Frozen(map, model));
        images.forEach(frozen -> assertHolds(frozen.image(), frozen.expected()));
    }

    @Test
    void aScanInStepsSeesEachLastingKeyOnceWhileTheTableGrows() {
        RowMultiset rows = new RowMultiset();
        for (int i = 0; i < 5000; i++) {
            rows.add(key(i), 2);
        }
        Set<Slice> seen = new HashSet<>();
        int next = 5000;
        for (long place = 0; place < RowMapView.END; ) {
            place = rows.scanPage(
                    place, (row, _) -> assertThat(seen.add(row.copy())).isTrue());
            for (int i = 0; i < 300; i++) {
                rows.add(key(next++), 1);
            }
        }
        for (int i = 0; i < 5000; i++) {
            assertThat(seen.contains(key(i))).isTrue();
        }
    }

    @Test
    void drainingEmptiesTheMapButNotItsImage() {
        RowMap map = RowMap.inMemory();
        for (int i = 0; i < 3000; i++) {
            map.put(key(i), key(-i));
        }
        RowMapView image = map.image();
        Map<Slice, Slice> drained = new HashMap<>();
        for (long place = 0; place < RowMapView.END; ) {
            place = map.drainPage(place, (key, value) -> drained.put(key.copy(), value.copy()));
        }
        assertThat(drained).hasSize(3000);
        assertHolds(map, Map.of());
        assertHolds(image, drained);
    }

    @Test
    void aMultisetForgetsRowsThatCancel() {
        RowMultiset rows = new RowMultiset();
        assertThat(rows.add(key(1), -3)).isEqualTo(-3);
        RowCounts before = rows.image();
        assertThat(rows.add(key(1), 3)).isZero();
        assertThat(rows.isEmpty()).isTrue();
        rows.addAll(before.toBatch());
        assertThat(rows.count(key(1))).isEqualTo(-3);
    }

    @Test
    void rowsThatComeAndGoLeaveImagesAndForksAlone() {
        SplittableRandom random = new SplittableRandom(1);
        List<RowMap> maps = new ArrayList<>(List.of(RowMap.inMemory()));
        List<Map<Slice, Long>> models = new ArrayList<>(List.of(new HashMap<>()));
        List<Frozen> images = new ArrayList<>();
        for (int step = 1; step <= 300_000; step++) {
            int which = random.nextInt(maps.size());
            Map<Slice, Long> model = models.get(which);
            Slice row = key((long) random.nextInt(400) << (8 * random.nextInt(5)));
            long before = model.getOrDefault(row, 0L);
            long after = random.nextBoolean() ? 0 : random.nextLong(-2, 3) << (20 * random.nextInt(3));
            assertThat(maps.get(which).addCount(row.place(), row, after - before))
                    .isEqualTo(after);
            model.compute(row, (_, _) -> after == 0 ? null : after);
            if (step % 70_000 == 0) {
                maps.add(maps.get(which).fork());
                models.add(new HashMap<>(model));
            } else if (step % 10_000 == 0) {
                images.add(frozenCounts(maps.get(which).image(), model));
            }
        }
        for (int i = 0; i < maps.size(); i++) {
            images.add(frozenCounts(maps.get(i), models.get(i)));
        }
        images.forEach(frozen -> assertHolds(frozen.image(), frozen.expected()));
    }

    private static Frozen frozenCounts(RowMapView map, Map<Slice, Long> counts) {
        Map<Slice, Slice> expected = new HashMap<>();
        counts.forEach((row, count) -> expected.put(row, key(count)));
        return new Frozen(map, expected);
    }

    private static void assertHolds(RowMapView map, Map<Slice, Slice> expected) {
        Map<Slice, Slice> found = new HashMap<>();
        map.forEach((key, value) -> assertThat(found.put(key, value)).isNull());
        assertThat(found).isEqualTo(expected);
        assertThat(map.size()).isEqualTo(expected.size());
        assertThat(map.byteSize())
                .isEqualTo(expected.entrySet().stream()
                        .mapToLong(entry ->
                                entry.getKey().length() + entry.getValue().length())
                        .sum());
        expected.forEach((key, value) -> assertThat(map.get(key)).isEqualTo(value));
    }

    private static Slice key(long number) {
        return Slice.of(new RowBuilder().addWord(number).toBytes());
    }
}
