package io.freshet.e2e.live;

import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Every state that {@link Freight}'s sources have had, in PostgreSQL, which answers queries at any of them. */
public final class PastStates implements AutoCloseable {
    private static final Map<String, List<String>> TABLES =
            Map.of("a", List.of("loads", "desks"), "b", List.of("seats", "teams"));

    private final Connection postgres;

    /** @param transactions each source's, in the order of their commits */
    public PastStates(Map<String, List<String>> transactions) throws SQLException {
        postgres = PostgresServer.shared().newDatabase();
        try (Statement sql = postgres.createStatement()) {
            sql.execute("SET synchronous_commit = off; SET jit = off; CREATE SCHEMA a; CREATE SCHEMA b; "
                    + String.join("; ", Freight.TABLES));
            for (String source : Freight.SOURCES) {
                keep(sql, source, transactions.get(source));
            }
            for (String view : Freight.VIEWS) {
                sql.execute("CREATE " + view.replace("MATERIALIZED ", ""));
            }
            sql.execute("ANALYZE");
        }
    }

    /** Replaces each table with a view of its rows after so many transactions. */
    private static void keep(Statement sql, String source, List<String> transactions) throws SQLException {
        for (String table : TABLES.get(source)) {
            sql.execute(
                    "CREATE TABLE past_%2$s AS SELECT 0 AS at, t AS whole FROM %1$s.%2$s t; CREATE INDEX ON past_%2$s (at)"
                            .formatted(source, table));
        }
        for (int done = 1; done <= transactions.size(); done++) {
            sql.execute(transactions.get(done - 1));
            for (String table : TABLES.get(source)) {
                sql.execute("INSERT INTO past_%2$s SELECT %3$d, t FROM %1$s.%2$s t".formatted(source, table, done));
            }
        }
        for (String table : TABLES.get(source)) {
            sql.execute("""
                    ALTER TABLE %1$s.%2$s RENAME TO last_%2$s;
                    CREATE VIEW %1$s.%2$s AS SELECT (whole).* FROM past_%2$s WHERE at = (SELECT current_setting('at.%1$s')::int)""".formatted(source, table));
        }
    }

    /** The rows, with bars between their values and nothing for NULL. A source that is not named must not matter. */
    public List<String> rowsOf(String query, Map<String, Long> transactionsDone) throws SQLException {
        try (Statement sql = postgres.createStatement()) {
            sql.execute(Freight.SOURCES.stream()
                    .map(source -> "SET at." + source + " = '"
                            + Objects.toString(transactionsDone.get(source), "unknown") + "'")
                    .collect(Collectors.joining("; ")));
            List<String> rows = new ArrayList<>();
            try (ResultSet result = sql.executeQuery(query)) {
                while (result.next()) {
                    StringJoiner row = new StringJoiner("|");
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(Objects.toString(result.getString(column), ""));
                    }
                    rows.add(row.toString());
                }
            }
            return rows;
        }
    }

    @Override
    public void close() throws SQLException {
        postgres.close();
    }
}
