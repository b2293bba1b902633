package io.freshet.source.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Pool;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.RowBlock;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkLoadTest {
    private static final long TABLE = 7;
    private static final int KEYS = 300_000;
    private static final int ROUNDS = 12;

    private static final Pool THREADS = new Pool() {
        @Override
        public int threads() {
            return 8;
        }

        @Override
        public void execute(Priority priority, Runnable task) {
            Thread.ofPlatform().start(task);
        }
    };

    /** The voter and the replica spill at other times, and rows come twice, are deleted in between, and are withheld. */
    @ParameterizedTest
    @CsvSource({
        "1000000000, 1000000000, 0",
        "1000000000, 2000000, 300000",
        "3000000, 1000000000, 50000",
        "1000000, 2000000, 90000000"
    })
    void aVoterAndAReplicaAgreeWithAModel(long voterBytes, long replicaBytes, long expected) {
        Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1));
        Node voter = new Node(new Storage(sim.tool("voter"), () -> voterBytes));
        Node replica = new Node(new Storage(sim.tool("replica"), () -> replicaBytes));
        Random random = new Random(expected);
        Map<Slice, Slice> model = new HashMap<>();
        Map<TableView, Map<Slice, Slice>> images = new LinkedHashMap<>();

        for (int round = 0; round < ROUNDS; round++) {
            List<RowBlock> blocks = new ArrayList<>();
            for (int batch = 0; batch < 3; batch++) {
                RowBlock.Sorter sorter = new RowBlock.Sorter(0);
                for (int rows = round == 0 ? 2 : 10_000; rows > 0; rows--) {
                    Slice key = slice("k" + random.nextInt(KEYS));
                    Slice row = slice(random.nextInt() + "x".repeat(random.nextInt(50) == 0 ? 300 : 10));
                    sorter.add(key, row);
                    if (!isWithheld(key)) {
                        model.putIfAbsent(key, row);
                    }
                }
                blocks.addAll(sorter.finish());
            }
            int[] skipped = voter.load.addNew(voter.table(), blocks, expected, row -> isWithheld(row.key())).stream()
                    .mapToInt(BulkLoad.Row::number)
                    .toArray();
            replica.load.replay(replica.database, new LogEntry.Load(TABLE, blocks, expected, skipped, new byte[0]));

            for (int deletes = 0; deletes < 5000; deletes++) {
                Slice key = slice("k" + random.nextInt(KEYS));
                Slice old = model.remove(key);
                if (old != null) {
                    List.of(voter, replica).forEach(node -> node.table().write(key, old, null));
                }
            }
            if (round % 5 == 0) {
                images.put(voter.table().image(), Map.copyOf(model));
            }
            List.of(voter, replica).forEach(node -> node.storage.noteWritten(Integer.MAX_VALUE));
            sim.runFor(round % 2 == 0 ? Duration.ZERO : Duration.ofMillis(200));
        }

        for (Node node : List.of(voter, replica)) {
            assertHolds(node.table().view(), model);
            assertThat(node.table().rowCount()).isEqualTo(model.size());
            assertThat(node.table().byteSize())
                    .isEqualTo(model.entrySet().stream()
                            .mapToLong(row ->
                                    row.getKey().length() + row.getValue().length())
                            .sum());
            assertThat(model)
                    .allSatisfy((key, row) -> assertThat(node.table().get(key)).isEqualTo(row));
        }
        images.forEach(BulkLoadTest::assertHolds);
        assertThat(voter.table().base().onDisk() != null).isEqualTo(voterBytes < 10_000_000);
        assertThat(replica.table().base().onDisk() != null).isEqualTo(replicaBytes < 10_000_000);
    }

    private static void assertHolds(TableView table, Map<Slice, Slice> model) {
        Map<Slice, Slice> found = new HashMap<>();
        for (long place = 0; place < RowMapView.END; ) {
            place = table.scanPage(
                    place,
                    RowMapView.END,
                    (key, row) -> assertThat(found.put(key.copy(), row.copy())).isNull());
        }
        assertThat(found.equals(model))
                .as("%d rows are those of %d", found.size(), model.size())
                .isTrue();
    }

    private static boolean isWithheld(Slice key) {
        return key.place() % 97 == 0;
    }

    private static Slice slice(String text) {
        return Slice.of(text.getBytes(UTF_8));
    }

    private static final class Node {
        final Database database = new Database(Database.Use.REPLICA, new LogPoint(0, 0, 0));
        final Storage storage;
        final BulkLoad load;

        Node(Storage storage) {
            this.storage = storage;
            this.load = new BulkLoad(THREADS, storage);
            var _ = storage.watch(database);
        }

        Table table() {
            return database.table(TABLE);
        }
    }
}
