package io.freshet.e2e.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.runtime.disk.SegmentLog;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/** What a node reads from its disk. The records inside a log are {@link Messages}. */
final class FileTargets {
    private FileTargets() {}

    /** A segment of the log that holds every voter's and replica's entries and checkpoints. */
    static final class Log implements Target {
        private static final String FILE = "log/0000000000000000000.log";
        private static final int SEGMENT_BYTES = 4096;
        private static final int RECORDS = 5;

        private static Simulation simulation() {
            return new Simulation(1, SimClusters.of(List.of("s"), 1, 1, 1));
        }

        private static byte[] payload(long key) {
            return "record".repeat((int) key).getBytes(UTF_8);
        }

        @Override
        public List<byte[]> samples() {
            Simulation sim = simulation();
            Env env = sim.tool("writer");
            sim.<Boolean>await(done -> env.execute(() -> {
                SegmentLog log = SegmentLog.open(env, "log", SEGMENT_BYTES);
                LongStream.rangeClosed(1, RECORDS).forEach(key -> log.append(key, payload(key)));
                log.sync(() -> done.accept(true));
            }));
            try (DiskFile file = env.disk().open(FILE)) {
                return List.of(file.read(0, (int) file.size()));
            }
        }

        /** Damage may cut the log short, but never changes a record. */
        @Override
        public boolean accepts(byte[] input) {
            Simulation sim = simulation();
            Env env = sim.tool("reader");
            try (DiskFile file = env.disk().open(FILE)) {
                file.write(0, ByteBuffer.wrap(input));
            }
            SegmentLog.Page page = sim.await(done ->
                    env.execute(() -> SegmentLog.open(env, "log", SEGMENT_BYTES).read(0, Integer.MAX_VALUE, done)));
            List<SegmentLog.Entry> entries = ((SegmentLog.Page.Entries) page).entries();
            for (int i = 0; i < entries.size(); i++) {
                assertThat(entries.get(i).payload()).isEqualTo(payload(i + 1L));
            }
            return entries.size() == RECORDS;
        }
    }

    /** The cluster file, which is refused with one line that names it. */
    static final class ClusterFile implements Target {
        private final Path file;

        ClusterFile() throws IOException {
            file = Files.createTempFile("cluster", ".json");
            file.toFile().deleteOnExit();
        }

        @Override
        public List<byte[]> samples() throws IOException {
            SimClusters.of(List.of("s"), 1, 1, 1).withSetting("standbys", 1).save(file);
            return List.of(Files.readString(file).replaceAll("\\s", "").getBytes(UTF_8));
        }

        @Override
        public boolean accepts(byte[] input) throws IOException {
            Files.write(file, input);
            try {
                assertThat(ClusterConfig.load(file)).isNotNull();
                return true;
            } catch (IOException e) {
                assertThat(e.getMessage()).startsWith(file.toString()).doesNotContain("\n");
                return false;
            }
        }
    }
}
