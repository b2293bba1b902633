package io.freshet.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillingMapTest {
    private static final int KEYS = 3000;
    private static final int MEMORY_BYTES = 20_000;

    private final List<Copy> copies = new ArrayList<>();
    private Simulation sim;
    private Env env;
    private Storage storage;

    /** A map, and what it should hold. */
    private record Copy(SpillingMap map, Map<String, String> model) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void mapsForksImagesAndCheckpointsAgreeWithAModelWhileTheySpill(long seed) {
        start(seed);
        Random random = new Random(seed);
        Map<MapImage, Map<String, String>> images = new LinkedHashMap<>();
        for (int round = 0; round < 150; round++) {
            Copy copy = copies.get(random.nextInt(copies.size()));
            change(copy, random);
            switch (random.nextInt(8)) {
                case 0 -> copies.add(new Copy(copy.map.fork(), new HashMap<>(copy.model)));
                case 1 -> images.put(copy.map.image(), Map.copyOf(copy.model));
                case 2 -> copies.add(restored(copy, random));
                case 3 ->
                    copies.add(
                            new Copy(loaded(MapPieces.whole(copy.map.image()), List.of()), new HashMap<>(copy.model)));
                default -> sim.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
            }
            if (copies.size() > 3) {
                Copy leaving = copies.remove(random.nextInt(copies.size()));
                assertHolds(leaving.map, leaving.model);
            }
        }

        assertThat(copies).anyMatch(copy -> copy.map.onDisk() != null);
        copies.forEach(copy -> assertHolds(copy.map, copy.model));
        images.forEach(SpillingMapTest::assertHolds);
        sim.runFor(Duration.ofSeconds(2));
        assertThat(copies.stream().mapToLong(copy -> copy.map.heapBytes()).sum())
                .isLessThanOrEqualTo(MEMORY_BYTES);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void mapsAgreeWithAModelWhileTheyMoveToFilesAndBack(long seed) {
        start(seed, 1 << 30);
        Random random = new Random(seed);
        Copy moving = copies.getFirst();
        boolean[] isSearched = {false};
        storage.keepInFiles(
                visitor -> copies.stream().filter(_ -> !isSearched[0]).forEach(each -> visitor.accept(each.map)));
        storage.keepOnHeap(
                visitor -> copies.stream().filter(_ -> isSearched[0]).forEach(each -> visitor.accept(each.map)));
        Map<MapImage, Map<String, String>> images = new LinkedHashMap<>();
        for (int turn = 0; turn < 8; turn++, isSearched[0] = !isSearched[0]) {
            change(moving, random);
            sim.runFor(Duration.ofMillis(isSearched[0] ? 0 : 4_900));
            for (int round = 0; round < 30; round++) {
                // Enough changes come at once for some of them to be caught up with off the loop.
                for (int times = random.nextInt(3) == 0 ? 30 : 1; times > 0; times--) {
                    change(moving, random);
                }
                storage.noteWritten(1 << 30);
                switch (random.nextInt(12)) {
                    case 0 -> copies.add(new Copy(moving.map.fork(), new HashMap<>(moving.model)));
                    case 1 -> images.put(moving.map.image(), Map.copyOf(moving.model));
                    case 2 -> copies.add(restored(moving, random));
                    default -> sim.runFor(Duration.ofNanos(random.nextInt(round < 10 ? 300_000 : 80_000_000)));
                }
                if (copies.size() > 2) {
                    Copy leaving = copies.remove(1);
                    assertHolds(leaving.map, leaving.model);
                }
            }
            sim.runFor(Duration.ofSeconds(6));
            assertThat(moving.map.hasSpilled()).isEqualTo(!isSearched[0]);
            copies.forEach(copy -> assertHolds(copy.map, copy.model));
        }
        images.forEach(SpillingMapTest::assertHolds);
    }

    @Test
    void aMapThatWouldNotFitStaysInItsFiles() {
        start(5);
        Copy copy = copies.getFirst();
        storage.keepOnHeap(visitor -> visitor.accept(copy.map));
        Random random = new Random(5);
        for (int round = 0; round < 40; round++) {
            change(copy, random);
            sim.runFor(Duration.ofMillis(5));
        }
        sim.runFor(Duration.ofMinutes(1));
        assertThat(copy.map.onDisk()).isNotNull();

        List.copyOf(copy.model.keySet()).stream().skip(50).forEach(key -> {
            copy.model.remove(key);
            copy.map.remove(slice(key));
        });
        sim.runFor(Duration.ofMinutes(1));
        assertThat(copy.map.hasSpilled()).isFalse();
        assertHolds(copy.map, copy.model);
    }

    @Test
    void aSpilledMapIsDrainedOnceWhileKeysAreRemovedAheadOfIt() {
        start(7);
        Random random = new Random(7);
        Copy copy = copies.getFirst();
        for (int round = 0; round < 40; round++) {
            change(copy, random);
            sim.runFor(Duration.ofMillis(5));
        }
        assertThat(copy.map.onDisk()).isNotNull();

        for (long place = 0; place < RowMapView.END; ) {
            place = copy.map.drainPage(
                    place,
                    (key, value) -> assertThat(copy.model.remove(text(key))).isEqualTo(text(value)));
            String key = "k" + random.nextInt(KEYS);
            assertThat(copy.map.remove(slice(key))).isEqualTo(copy.model.remove(key) != null);
            assertHolds(copy.map.image(), copy.model);
        }
        assertThat(copy.model).isEmpty();
    }

    @Test
    void serialKeysAreFoundBelowTheHighestOnDiskAfterEverySpillAndRestore() {
        start(9);
        SpillingMap map = copies.getFirst().map;
        for (long key = -2000; key < 70_000; key += 7) {
            assertThat(map.get(word(key))).isNull();
            map.put(word(key), word(-key));
            storage.noteWritten(20);
            sim.runFor(Duration.ofNanos(20_000));
        }
        List<DiskMap> onDisk = new ArrayList<>();
        SpillingMap restored = loaded(MapPieces.referringTo(onDisk, map.image()), onDisk);

        assertThat(onDisk).hasSize(1);
        for (long key = -2000; key < 70_000; key += 7) {
            assertThat(map.get(word(key))).isEqualTo(restored.get(word(key))).isEqualTo(word(-key));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 30_000})
    void aMapInMemoryIsLoadedFromItsPagesThoughTheCopySpillsMidway(int longestValue) {
        start(10);
        Random random = new Random(10);
        Copy original = new Copy(new SpillingMap(), new HashMap<>());
        for (int key = 0; key < 1_000_000 / longestValue; key++) {
            String value = "v".repeat(random.nextInt(longestValue));
            original.map.put(slice("k" + key), slice(value));
            original.model.put("k" + key, value);
        }
        Copy inMemory =
                new Copy(loaded(MapPieces.whole(original.map.image()), List.of()), new HashMap<>(original.model));
        change(inMemory, random);
        assertHolds(inMemory.map, inMemory.model);

        SpillingMap spilling = copies.getFirst().map;
        MapPieces pieces = MapPieces.whole(original.map.image());
        for (MapPiece piece = pieces.next(); piece != null; piece = pieces.next()) {
            spilling.load(piece, List.of());
            sim.runFor(Duration.ofSeconds(1));
        }
        assertThat(spilling.onDisk()).isNotNull();
        assertHolds(spilling, original.model);
    }

    @Test
    void writersWaitWhileTheDiskIsBehind() {
        start(8);
        Random random = new Random(8);
        for (int round = 0; round < 20; round++) {
            change(copies.getFirst(), random);
        }
        assertThat(storage.hasRoom()).isFalse();
        assertThat(sim.<Boolean>await(done -> storage.whenRoom(() -> done.accept(storage.hasRoom()))))
                .isTrue();
    }

    @Test
    void mapsThatAreAboutToBeReplacedSpillAQuarterLater() {
        int limit = 1 << 20;
        start(1, limit);
        SpillingMap map = copies.getFirst().map;
        boolean[] isReplacing = {true};
        var _ = storage.watch(new MapOwner() {
            @Override
            public void forEachMap(Consumer<SpillingMap> visitor) {}

            @Override
            public boolean isReplacingMaps() {
                return isReplacing[0];
            }
        });
        for (int key = 0; map.heapBytes() <= limit; key++) {
            map.put(slice("k" + key), slice("v"));
        }
        sim.runFor(Duration.ofSeconds(2));
        assertThat(map.onDisk()).isNull();

        isReplacing[0] = false;
        sim.runFor(Duration.ofSeconds(2));
        assertThat(map.onDisk()).isNotNull();
    }

    private void start(long seed) {
        start(seed, MEMORY_BYTES);
    }

    private void start(long seed, int memoryBytes) {
        sim = new Simulation(
                seed,
                SimClusters.of(List.of(), 1, 1, 1)
                        .withSetting("storage.memory_bytes", memoryBytes)
                        .withSetting("storage.buffer_bytes", 1000));
        env = sim.tool("owner");
        storage = new Storage(env);
        var _ = storage.watch(visitor -> copies.forEach(copy -> visitor.accept(copy.map)));
        copies.add(new Copy(new SpillingMap(), new HashMap<>()));
    }

    private void change(Copy copy, Random random) {
        for (int i = 0; i < 200; i++) {
            String key = "k" + random.nextInt(KEYS);
            if (random.nextInt(3) == 0) {
                assertThat(copy.map.remove(slice(key))).isEqualTo(copy.model.remove(key) != null);
            } else {
                String value = "v".repeat(random.nextInt(20));
                copy.map.put(slice(key), slice(value));
                copy.model.put(key, value);
            }
        }
        storage.noteWritten(MEMORY_BYTES);
    }

    /** The original goes on changing and spilling while its checkpoint is saved. */
    private Copy restored(Copy original, Random random) {
        Map<String, String> model = new HashMap<>(original.model);
        List<DiskMap> onDisk = new ArrayList<>();
        MapPieces pieces = MapPieces.referringTo(onDisk, original.map.image());
        String prefix = "saved-" + random.nextLong();
        List<List<DiskMap.SavedFile>> files = sim.await(done -> {
            storage.save(onDisk, _ -> prefix, done);
            change(original, random);
        });
        return new Copy(
                loaded(
                        pieces,
                        files.stream()
                                .map(saved -> env.disk().openMap(prefix, saved))
                                .toList()),
                model);
    }

    private static SpillingMap loaded(MapPieces pieces, List<DiskMap> onDisk) {
        SpillingMap map = new SpillingMap();
        for (MapPiece piece = pieces.next(); piece != null; piece = pieces.next()) {
            map.load(piece, onDisk);
        }
        return map;
    }

    private static void assertHolds(RowMapView map, Map<String, String> model) {
        Map<String, String> scanned = new HashMap<>();
        for (long place = 0; place < RowMapView.END; place = map.pageEnd(place)) {
            map.scan(
                    place,
                    map.pageEnd(place),
                    (key, value) ->
                            assertThat(scanned.put(text(key), text(value))).isNull());
        }
        assertThat(scanned).isEqualTo(model);
        assertThat(map.size()).isEqualTo(model.size());
        assertThat(map.byteSize())
                .isEqualTo(model.entrySet().stream()
                        .mapToLong(
                                each -> each.getKey().length() + each.getValue().length())
                        .sum());
        for (int key = 0; key < KEYS; key++) {
            Slice found = map.get(slice("k" + key));
            assertThat(found == null ? null : text(found)).isEqualTo(model.get("k" + key));
        }
    }

    private static Slice word(long value) {
        return Slice.of(new RowBuilder().addWord(value));
    }

    private static Slice slice(String text) {
        return Slice.of(text.getBytes(UTF_8));
    }

    private static String text(Slice bytes) {
        return new String(bytes.toBytes(), UTF_8);
    }
}
