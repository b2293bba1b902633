package io.freshet.postgres.decode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import io.freshet.servers.PostgresServer;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has a server decode the same log in parts and whole, and compares the two. */
class ReassemblyTest {
    private static final PostgresServer SERVER =
            PostgresServer.start("wal_level = logical", "logical_decoding_work_mem = 64kB");
    private static final int WRITERS = 3;
    private static final int TABLES = 3;

    private final ClusterConfig config = ClusterConfig.of(List.of());
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1));
    private final SimDisk disk =
            sim.node(sim.config().names(Role.WORKER).getFirst()).disk();
    private final Sessions sessions = new Sessions(config);
    private final ServerUrl server;
    private final Session reader;

    ReassemblyTest() throws SQLException {
        try (var made = SERVER.newDatabase()) {
            server = Urls.parse("primary", SERVER.url(made.getCatalog()), config);
        }
        reader = open();
        for (int table = 0; table < TABLES; table++) {
            reader.execute(
                    "CREATE TABLE t" + table + " (id serial PRIMARY KEY, writer int, body text STORAGE EXTERNAL)");
        }
        reader.execute("CREATE PUBLICATION p FOR TABLE t0, t1");
        reader.execute("SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput', true)");
    }

    @AfterEach
    void close() {
        sessions.close();
    }

    @AfterAll
    static void stop() {
        SERVER.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void interleavedTransactionsWithSavepointsAndDdlComeOutAsIfSentWhole(int seed) throws Exception {
        Random random = new Random(seed + Long.getLong("reassembly.first", 0));
        List<Session> writers = new ArrayList<>();
        for (int i = 0; i < WRITERS; i++) {
            writers.add(open());
            writers.getLast().execute("SET lock_timeout = '1ms'; COMMIT; BEGIN; SAVEPOINT s");
        }
        for (int step = 0; step < 200; step++) {
            int writer = random.nextInt(WRITERS);
            if (!writers.get(writer).accepts(statement(random, writer, step))) {
                writers.get(writer).execute("ROLLBACK; BEGIN; SAVEPOINT s");
            }
        }
        for (Session writer : writers) {
            writer.execute("COMMIT");
        }

        List<Frame> parts = decode(true);
        assertThat(parts).anyMatch(frame -> frame.type() == 'c');
        assertThat(meaning(reassemble(parts, outcomes()))).isEqualTo(meaning(decode(false)));
    }

    @Test
    void aSavepointWhoseRollbackIsNotAnnouncedLeavesNothing() throws Exception {
        Session writer = open();
        writer.execute("BEGIN; " + insert("t0", 0, 2000, 1) + "; SAVEPOINT s; " + insert("t0", 0, 1, 1_000_000));
        reader.execute("INSERT INTO t2 DEFAULT VALUES");
        // Once the savepoint has been rolled back, the server no longer sends its row.
        List<Frame> parts = decode(true);
        writer.execute("ROLLBACK TO s; COMMIT");
        parts.add(decode(true).getLast());

        assertThat(meaning(reassemble(parts, outcomes()))).isEqualTo(meaning(decode(false)));
        assertThat(meaning(reassemble(parts, _ -> IntSet.of()))).isNotEqualTo(meaning(decode(false)));
    }

    @Test
    void anOldDescriptionInATransactionThatCommitsLateDoesNotOutlastIt() throws Exception {
        Session late = open();
        late.execute(
                "BEGIN; INSERT INTO t1 DEFAULT VALUES; SAVEPOINT s; " + insert("t0", 0, 2000, 1) + "; ROLLBACK TO s");
        reader.execute("ALTER TABLE t0 ADD more int; INSERT INTO t0 DEFAULT VALUES");
        late.execute("COMMIT");
        reader.execute("INSERT INTO t0 DEFAULT VALUES");

        assertThat(meaning(reassemble(decode(true), outcomes()))).isEqualTo(meaning(decode(false)));
    }

    @Test
    void aFullDiskEndsStreaming() throws Exception {
        reader.execute(insert("t0", 0, 10_000, 1000));
        disk.setCapacity(1 << 20);

        assertThatThrownBy(() -> reassemble(decode(true), outcomes())).isInstanceOf(Streaming.Impossible.class);
    }

    private static String statement(Random random, int writer, int step) {
        String table = "t" + random.nextInt(TABLES);
        return switch (random.nextInt(13)) {
            case 0, 1 -> insert(table, writer, random.nextInt(1000), 1);
            case 2 -> insert(table, writer, random.nextInt(3), 100_000);
            case 3, 4 -> insert(table, writer, 1, 1);
            case 5 -> "UPDATE %s SET id = -id WHERE writer = %d AND id %% 9 = 0".formatted(table, writer);
            case 6 -> "DELETE FROM %s WHERE writer = %d".formatted(table, writer);
            case 7 -> random.nextBoolean() ? "TRUNCATE " + table : "ALTER TABLE " + table + " ADD c" + step + " int";
            case 8 ->
                random.nextBoolean() ? "SAVEPOINT s" : "RELEASE s; " + insert(table, writer, 1, 1) + "; SAVEPOINT s";
            case 9, 10 -> "ROLLBACK TO s";
            default -> "COMMIT; BEGIN; SAVEPOINT s";
        };
    }

    private static String insert(String table, int writer, int rows, int bytes) {
        return "INSERT INTO %s (writer, body) SELECT %d, repeat('x', %d) FROM generate_series(1, %d)"
                .formatted(table, writer, bytes, rows);
    }

    private Session open() throws SQLException {
        Session session = sessions.open(server, Duration.ofMinutes(1));
        session.execute("SET search_path = public");
        return session;
    }

    private SavepointOutcomes outcomes() throws SQLException {
        return new SavepointOutcomes(sessions, server, () -> {});
    }

    private List<Frame> decode(boolean inParts) throws SQLException {
        String changes = "SELECT data FROM pg_logical_slot_peek_binary_changes(current_database(), NULL, NULL,"
                + " 'proto_version', '2', 'publication_names', 'p', 'streaming', '" + inParts + "')";
        return reader.all(changes, row -> {
            byte[] message = row.getBytes(1);
            return new Frame(ByteBuffer.allocate(Frame.HEADER_BYTES + message.length)
                    .put((byte) 'w')
                    .put(Frame.HEADER_BYTES, message)
                    .array());
        });
    }

    private List<Frame> reassemble(List<Frame> parts, Reassembly.Outcomes outcomes) throws Exception {
        List<Frame> whole = new ArrayList<>();
        try (Spill spill = new Spill(() -> new BlockFile(disk, 0))) {
            Reassembly reassembly = new Reassembly(spill, outcomes, whole::add);
            for (Frame frame : parts) {
                reassembly.accept(frame);
            }
        }
        return whole;
    }

    /** The messages, each change with the description that it would be read by. */
    private static List<String> meaning(List<Frame> frames) {
        Map<Long, Integer> descriptions = new HashMap<>();
        List<String> lines = new ArrayList<>();
        for (Frame frame : frames) {
            int digest = HexFormat.of().formatHex(frame.message()).hashCode();
            switch (frame.type()) {
                case 'R' -> descriptions.put(frame.relation(), digest);
                case 'I', 'U', 'D' -> lines.add(digest + " by " + descriptions.get(frame.relation()));
                default -> lines.add((char) frame.type() + " " + digest);
            }
        }
        return lines;
    }
}
