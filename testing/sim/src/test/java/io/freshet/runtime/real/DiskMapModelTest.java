package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.disk.Disk;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.testkit.BuildFolders;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the real map and the simulator's double to one model, with snapshots that stay open across compactions. */
class DiskMapModelTest {
    private static final int KEYS = 400;

    /** A write waits while 17 files are uncompacted, so by this many a compaction has ended. */
    private static final int WRITES_PER_COMPACTION = 19;

    private record Kept(DiskMap.Snapshot snapshot, NavigableMap<Integer, Integer> entries) {}

    private final Path folder = BuildFolders.next();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("maps.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theRealMapFollowsTheModel(long seed) {
        new Run(new FolderDisk(folder), seed).check();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theDoubleFollowsTheModel(long seed) {
        Simulation sim = new Simulation(seed, SimClusters.of(List.of(), 0, 1, 0));
        new Run(sim.tool("client").disk(), seed).check();
    }

    private static final class Run {
        private final Disk disk;
        private final long seed;
        private final SplittableRandom random;
        private final NavigableMap<Integer, Integer> model = new TreeMap<>();
        private final List<Kept> kept = new ArrayList<>();
        private DiskMap map;
        private int saves;

        Run(Disk disk, long seed) {
            this.disk = disk;
            this.seed = seed;
            this.random = new SplittableRandom(seed);
            this.map = disk.newMap();
        }

        /** The seeds take turns at the ways that a map comes to its first snapshot. */
        void check() {
            if (seed % 4 == 0) {
                keepSnapshot();
            }
            write(0, KEYS);
            if (seed % 4 == 2) {
                map = map.copy();
            } else if (seed % 4 == 3) {
                reopen();
            }
            for (int round = 0; round < 3; round++) {
                keepSnapshot();
                for (int i = 0; i < WRITES_PER_COMPACTION; i++) {
                    write(random.nextInt(KEYS / 2), KEYS / 2 + random.nextInt(KEYS / 2));
                    if (random.nextInt(8) == 0) {
                        keepSnapshot();
                    }
                }
                keepSnapshot();
                kept.forEach(this::compare);
                if (random.nextBoolean()) {
                    map = map.copy();
                } else {
                    reopen();
                }
            }
        }

        private void reopen() {
            String prefix = "saved/" + saves++ + "-";
            map = disk.openMap(prefix, disk.saveMap(map, prefix));
        }

        private void keepSnapshot() {
            kept.add(new Kept(map.snapshot(), new TreeMap<>(model)));
        }

        private void write(int from, int to) {
            int middle = (from + to) / 2;
            if (from % 2 == 0) {
                map.write(writer -> write(writer, from, to));
            } else {
                map.write(
                        List.of(writer -> write(writer, from, middle), _ -> {}, writer -> write(writer, middle, to)),
                        tasks -> tasks.forEach(Runnable::run));
            }
        }

        private void write(DiskMap.Writer writer, int from, int to) {
            for (int key = from; key < to; key += 1 + random.nextInt(3)) {
                if (!model.isEmpty() && random.nextInt(3) == 0) {
                    model.remove(key);
                    writer.write(bytes(key), null);
                } else {
                    model.put(key, random.nextInt());
                    writer.write(bytes(key), bytes(model.get(key)));
                }
            }
        }

        private void compare(Kept old) {
            for (int key = 0; key < KEYS; key++) {
                byte[] value = old.snapshot.get(bytes(key));
                assertThat(value == null ? null : number(value))
                        .as("key %d of seed %d", key, seed)
                        .isEqualTo(old.entries.get(key));
            }
            int from = random.nextInt(KEYS);
            int to = random.nextInt(from, KEYS);
            List<Map.Entry<Integer, Integer>> seen = new ArrayList<>();
            DiskMap.Visitor visitor = (key, value) -> seen.add(Map.entry(number(key), number(value)));
            old.snapshot.scan(new byte[0], null, visitor);
            old.snapshot.scan(bytes(from), bytes(to), visitor);
            old.snapshot.scanBack(bytes(to), visitor);
            List<Map.Entry<Integer, Integer>> expected = new ArrayList<>(old.entries.entrySet());
            expected.addAll(old.entries.subMap(from, to).entrySet());
            expected.addAll(old.entries.headMap(to, false).descendingMap().entrySet());
            assertThat(seen).as("the scans of seed %d", seed).isEqualTo(expected);
        }
    }

    private static byte[] bytes(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    private static Integer number(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getInt();
    }
}
