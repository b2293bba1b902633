package io.freshet.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many maps that are each far smaller than the memory. */
class PacksTest {
    private static final int MAPS = 1500;
    private static final int KEYS = 40;
    private static final int MEMORY_BYTES = 200_000;

    private record Copy(SpillingMap map, Map<String, String> model) {}

    private final List<Copy> copies = new ArrayList<>();
    private Simulation sim;
    private Env env;
    private Storage storage;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theyStayWithinTheMemoryInFewFilesAndAgreeWithAModel(long seed) {
        sim = new Simulation(
                seed, SimClusters.of(List.of(), 1, 1, 1).withSetting("storage.memory_bytes", MEMORY_BYTES));
        env = sim.tool("owner");
        storage = new Storage(env);
        var _ = storage.watch(visitor -> copies.forEach(copy -> visitor.accept(copy.map)));
        IntStream.range(0, MAPS).forEach(_ -> copies.add(new Copy(new SpillingMap(), new HashMap<>())));
        Random random = new Random(seed);
        Map<MapImage, Map<String, String>> images = new HashMap<>();
        for (int round = 1; round <= 12_000; round++) {
            Copy copy = copies.get(random.nextInt(MAPS));
            change(copy, random, KEYS, 5);
            if (round % 100 == 0) {
                images.put(copy.map.image(), Map.copyOf(copy.model));
                copies.set(random.nextInt(MAPS), new Copy(copy.map.fork(), new HashMap<>(copy.model)));
            }
            if (round % 5000 == 0) {
                restoreAll();
            }
        }
        Copy growing = copies.stream()
                .filter(copy -> copy.map.onDisk() != null && !copy.map.hasOwnFiles())
                .findFirst()
                .orElseThrow();
        change(growing, random, 1_000_000, 12_000);
        sim.runFor(Duration.ofSeconds(2));

        assertThat(growing.map.hasOwnFiles()).isTrue();
        assertThat(copies.stream().mapToLong(copy -> copy.map.heapBytes()).sum())
                .isLessThanOrEqualTo(MEMORY_BYTES);
        assertThat(filesInUse()).isLessThan(100);
        copies.forEach(copy -> assertHolds(copy.map, copy.model));
        images.forEach(PacksTest::assertHolds);

        long before = filesInUse();
        copies.removeIf(_ -> random.nextInt(20) > 0);
        sim.runFor(Duration.ofSeconds(2));
        assertThat(filesInUse()).as("once most maps are gone").isLessThan(before / 2);
        copies.forEach(copy -> assertHolds(copy.map, copy.model));
    }

    private long filesInUse() {
        return copies.stream()
                .map(copy -> copy.map.onDisk())
                .filter(Objects::nonNull)
                .distinct()
                .count();
    }

    private void change(Copy copy, Random random, int keys, int changes) {
        for (int i = 0; i < changes; i++) {
            String key = "k" + random.nextInt(keys);
            if (random.nextInt(4) == 0) {
                assertThat(copy.map.remove(slice(key))).isEqualTo(copy.model.remove(key) != null);
            } else {
                String value = "v".repeat(random.nextInt(20));
                copy.map.put(slice(key), slice(value));
                copy.model.put(key, value);
            }
        }
        storage.noteWritten(40L * changes);
        sim.runFor(Duration.ofNanos(20_000));
    }

    /** Replaces every map with what a checkpoint of them all gives. */
    private void restoreAll() {
        List<DiskMap> onDisk = new ArrayList<>();
        List<MapPieces> pieces = copies.stream()
                .map(copy -> MapPieces.referringTo(onDisk, copy.map.image()))
                .toList();
        assertThat(onDisk).hasSizeLessThan(100);
        String prefix = "saved-" + sim.elapsed().toNanos() + "-";
        List<List<DiskMap.SavedFile>> files = sim.await(done -> storage.save(onDisk, index -> prefix + index, done));
        List<DiskMap> opened = IntStream.range(0, files.size())
                .mapToObj(index -> env.disk().openMap(prefix + index, files.get(index)))
                .toList();
        for (int i = 0; i < copies.size(); i++) {
            SpillingMap map = new SpillingMap();
            for (MapPiece piece = pieces.get(i).next();
                    piece != null;
                    piece = pieces.get(i).next()) {
                map.load(piece, opened);
            }
            copies.set(i, new Copy(map, copies.get(i).model));
        }
    }

    private static void assertHolds(RowMapView map, Map<String, String> model) {
        Map<String, String> scanned = new HashMap<>();
        map.forEach(
                (key, value) -> assertThat(scanned.put(text(key), text(value))).isNull());
        assertThat(scanned).isEqualTo(model);
        assertThat(map.size()).isEqualTo(model.size());
        for (int key = 0; key < KEYS; key++) {
            Slice found = map.get(slice("k" + key));
            assertThat(found == null ? null : text(found)).isEqualTo(model.get("k" + key));
        }
    }

    private static Slice slice(String text) {
        return Slice.of(text.getBytes(UTF_8));
    }

    private static String text(Slice bytes) {
        return new String(bytes.toBytes(), UTF_8);
    }
}
