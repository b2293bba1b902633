package io.freshet.bench.drive;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.wire.Endpoint;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/**
 * Each commit's position comes afterwards from a slot of the benchmark's own, so the oracle owes nothing to Freshet.
 *
 * @param primary a superuser's URL for an empty database, like {@code standby}
 */
public record PostgresPrimary(Source source, String primary, String standby, boolean withHold) implements Primary {
    /** Makes a write say which transaction it is. */
    static final String RETURNING_XID = " RETURNING pg_current_xact_id()::xid";

    private static final String NAME = "freshet_bench";
    private static final String FLUSHED = "SELECT pg_current_wal_flush_lsn() - '0/0'";
    private static final String COMMITS = """
            SELECT xid, lsn - '0/0' FROM pg_logical_slot_get_binary_changes('%1$s', NULL, NULL,
                'proto_version', '1', 'publication_names', '%1$s') WHERE get_byte(data, 0) = ascii('C')""".formatted(NAME);

    @Override
    public void createTables(List<String> statements) throws SQLException {
        execute(
                endpoint(),
                List.of(
                        "CREATE SCHEMA " + source.sqlName(),
                        "CREATE PUBLICATION " + NAME + " FOR TABLES IN SCHEMA " + source.sqlName()));
        execute(endpoint(), statements);
    }

    @Override
    public void load(Table table, String lines) throws SQLException, IOException {
        try (Connection connection = endpoint().connect()) {
            Setup.copy(connection, table.qualifiedName(), lines);
        }
    }

    @Override
    public long follow(Endpoint gateway) throws SQLException {
        execute(
                endpoint(),
                List.of(
                        "VACUUM (FREEZE, ANALYZE)",
                        "CHECKPOINT",
                        "SELECT pg_create_logical_replication_slot('" + NAME + "', 'pgoutput')"));
        execute(
                gateway,
                List.of("CREATE SOURCE %s FROM POSTGRES (primary '%s', standby '%s', publication '%s')"
                        .formatted(source.sqlName(), primary.replace("'", "''"), standby.replace("'", "''"), NAME)));
        execute(gateway, withHold ? List.of("ALTER SOURCE " + source.sqlName() + " INSTALL HOLD") : List.of());
        try (Connection connection = endpoint().connect();
                Statement sql = connection.createStatement()) {
            return flushed(sql);
        }
    }

    @Override
    public void mark(Acks acks, Duration period) throws SQLException, InterruptedException {
        try (Connection connection = endpoint().connect();
                Statement sql = connection.createStatement()) {
            while (true) {
                long acknowledged = acks.highest();
                acks.marks().add(acknowledged, flushed(sql));
                Thread.sleep(period);
            }
        }
    }

    @Override
    public Commits commits() throws SQLException {
        Long2LongMap positions = new Long2LongOpenHashMap();
        try (Connection connection = endpoint().connect();
                Statement sql = connection.createStatement()) {
            try (ResultSet commit = sql.executeQuery(COMMITS)) {
                while (commit.next()) {
                    positions.put(commit.getLong(1), commit.getLong(2));
                }
            }
            sql.execute("SELECT pg_drop_replication_slot('" + NAME + "')");
        }
        return new Commits(positions.size(), positions::get);
    }

    Endpoint endpoint() {
        return Endpoint.of(primary);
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
