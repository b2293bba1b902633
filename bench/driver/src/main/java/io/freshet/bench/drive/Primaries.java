package io.freshet.bench.drive;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.verify.History;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * PostgreSQL clusters that stand behind a workload's sources. The writers go to their primaries. Each commit's position
 * comes afterwards from a slot of the benchmark's own, so the oracle owes nothing to Freshet.
 */
public final class Primaries implements AutoCloseable {
    /** Makes a write say which transaction it is. */
    static final String RETURNING_XID = " RETURNING pg_current_xact_id()::xid";
    /** To one primary, where each is a process. */
    static final int MOST_CONNECTIONS = 256;

    private static final String NAME = "freshet_bench";
    private static final Duration MARK_PERIOD = Duration.ofMillis(2);
    private static final String FLUSHED = "SELECT pg_current_wal_flush_lsn() - '0/0'";
    private static final String COMMITS = """
            SELECT xid, lsn - '0/0' FROM pg_logical_slot_get_binary_changes('%1$s', NULL, NULL,
                'proto_version', '1', 'publication_names', '%1$s') WHERE get_byte(data, 0) = ascii('C')""".formatted(NAME);

    /** A superuser's URLs for an empty database. */
    public record Pair(String primary, String standby) {
        Endpoint endpoint() {
            return Endpoint.of(primary);
        }
    }

    private final Map<Source, Pair> pairs;
    private final boolean withHold;
    private final List<Thread> markers = new ArrayList<>();

    public Primaries(Map<Source, Pair> pairs, boolean withHold) {
        this.pairs = new TreeMap<>(pairs);
        this.withHold = withHold;
    }

    public boolean withHold() {
        return withHold;
    }

    /** Reads each primary's log as it grows, until closed. */
    public void startMarking(Run run) {
        for (Source source : pairs.keySet()) {
            markers.add(Thread.ofPlatform()
                    .daemon()
                    .name("marks")
                    .start(run.supervisor().watched(() -> mark(source, run.acks(source)))));
        }
    }

    /** Puts each commit's position in the history, in place of its transaction's id. */
    public void findPositions(Run run, History history, Workload workload) {
        Parallel.map(workload.sources(), pairs.size(), (_, source) -> {
            Long2LongMap positions = new Long2LongOpenHashMap();
            try (Connection connection = endpoint(source).connect();
                    Statement sql = connection.createStatement()) {
                try (ResultSet commit = sql.executeQuery(COMMITS)) {
                    while (commit.next()) {
                        positions.put(commit.getLong(1), commit.getLong(2));
                    }
                }
                sql.execute("SELECT pg_drop_replication_slot('" + NAME + "')");
            }
            if (positions.size() != run.acks(source).highest()) {
                run.findings()
                        .wrong(source.sqlName() + " logged " + positions.size() + " commits and acknowledged "
                                + run.acks(source).highest());
            }
            for (Table table : workload.tables()) {
                if (table.source() == source) {
                    history.renumber(table, positions::get);
                }
            }
            return true;
        });
    }

    @Override
    public void close() {
        markers.forEach(Thread::interrupt);
    }

    Endpoint endpoint(Source source) {
        return Objects.requireNonNull(pairs.get(source)).endpoint();
    }

    void createTables(Workload workload) throws SQLException {
        for (Source source : pairs.keySet()) {
            execute(
                    endpoint(source),
                    Stream.concat(
                                    Stream.of(
                                            "CREATE SCHEMA " + source.sqlName(),
                                            "CREATE PUBLICATION " + NAME + " FOR TABLES IN SCHEMA " + source.sqlName()),
                                    workload.createTables().stream()
                                            .filter(table -> table.contains("TABLE " + source.sqlName() + ".")))
                            .toList());
        }
    }

    /** Makes sources of the loaded clusters, and gives their positions. */
    Frontier follow(Endpoint gateway) throws SQLException {
        Parallel.map(List.copyOf(pairs.keySet()), pairs.size(), (_, source) -> {
            execute(
                    endpoint(source),
                    List.of(
                            "VACUUM (FREEZE, ANALYZE)",
                            "CHECKPOINT",
                            "SELECT pg_create_logical_replication_slot('" + NAME + "', 'pgoutput')"));
            return true;
        });
        Map<String, Long> loaded = new TreeMap<>();
        for (Map.Entry<Source, Pair> each : pairs.entrySet()) {
            String name = each.getKey().sqlName();
            execute(
                    gateway,
                    List.of("CREATE SOURCE %s FROM POSTGRES (primary '%s', standby '%s', publication '%s')"
                            .formatted(
                                    name,
                                    each.getValue().primary().replace("'", "''"),
                                    each.getValue().standby().replace("'", "''"),
                                    NAME)));
            execute(gateway, withHold ? List.of("ALTER SOURCE " + name + " INSTALL HOLD") : List.of());
            try (Connection primary = endpoint(each.getKey()).connect();
                    Statement sql = primary.createStatement()) {
                loaded.put(name, flushed(sql));
            }
        }
        return Frontier.of(loaded);
    }

    private void mark(Source source, Acks acks) {
        try (Connection connection = endpoint(source).connect();
                Statement sql = connection.createStatement()) {
            while (true) {
                long acknowledged = acks.highest();
                acks.marks().add(acknowledged, flushed(sql));
                Thread.sleep(MARK_PERIOD);
            }
        } catch (SQLException e) {
            throw BenchException.of(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static long flushed(Statement sql) throws SQLException {
        try (ResultSet row = sql.executeQuery(FLUSHED)) {
            row.next();
            return row.getLong(1);
        }
    }

    private static void execute(Endpoint server, List<String> statements) throws SQLException {
        try (Connection connection = server.connect();
                Statement sql = connection.createStatement()) {
            for (String statement : statements) {
                sql.execute(statement);
            }
        }
    }
}
