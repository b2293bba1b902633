package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps of several passes, on real threads in one worker and in several. */
class WideRunsTest {
    private static final String QUERY =
            "SELECT c.region, count(*), sum(o.cents), min(o.cents), count(DISTINCT c.id) AS buyers"
                    + " FROM shop.orders o LEFT JOIN shop.customers c ON c.id = o.customer GROUP BY c.region";

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void bigStepsStayExactThroughTheLossOfAWorker(int ranges) throws SQLException {
        try (TestCluster cluster = TestCluster.start(
                        List.of("shop"), "--set", "placement.min_ranges=" + ranges, "--set", "placement.slices=5");
                Connection connection = cluster.connect(1);
                Statement sql = connection.createStatement()) {
            cluster.freshet("apply", "--workers", 4).succeeded();
            sql.execute("CREATE TABLE shop.customers (id int PRIMARY KEY, region int)");
            sql.execute("CREATE TABLE shop.orders (id int PRIMARY KEY, customer int, cents bigint)");
            sql.execute("INSERT INTO shop.customers SELECT g, g % 37 FROM generate_series(1, 30000) g");
            sql.execute(
                    "INSERT INTO shop.orders SELECT g, g % 31000, g * 1000003::bigint FROM generate_series(1, 150000) g");
            sql.execute("CREATE MATERIALIZED VIEW sales AS " + QUERY);
            TestCluster.await(
                    "its standby",
                    () -> cluster.psql("SELECT settled FROM freshet.views")
                            .succeeded()
                            .startsWith("t"));

            changeAndCompare(sql, "UPDATE shop.orders SET customer = (customer * 7) % 32000, cents = cents + 1");
            List<String> holders = rows(sql, "SELECT unnest(workers) FROM freshet.views");
            assertThat(holders).hasSize(ranges);

            cluster.kill(holders.getLast());
            changeAndCompare(sql, "DELETE FROM shop.orders WHERE id % 3 > 0");
        }
    }

    /** The narrower output is taken after each pass, and the wider is too much for that. */
    @ParameterizedTest
    @ValueSource(ints = {50, 1000})
    void aRowThatAnEarlyPassGaveOutCanComeBack(int width) throws SQLException {
        try (TestCluster cluster = TestCluster.start(List.of("shop"), "--set", "placement.slices=3");
                Connection connection = cluster.connect(1);
                Statement sql = connection.createStatement()) {
            String insert = "INSERT INTO shop.notes SELECT g, g %% %d FROM generate_series(1, 100000) g";
            sql.execute("CREATE TABLE shop.notes (id int PRIMARY KEY, v int)");
            sql.execute(insert.formatted(9000));
            sql.execute("CREATE MATERIALIZED VIEW wide AS SELECT v, repeat('n', " + width + ") FROM shop.notes");
            sql.execute("SELECT count(*) FROM wide");

            sql.execute("TRUNCATE shop.notes; " + insert.formatted(50000));
            awaitLastCommit(sql);
            assertThat(rows(sql, "SELECT count(*) || ' ' || sum(v) FROM wide"))
                    .isEqualTo(rows(sql, "SELECT count(*) || ' ' || sum(v) FROM shop.notes"));
        }
    }

    private static void awaitLastCommit(Statement sql) throws SQLException {
        sql.execute("SET freshet.min_frontier = '"
                + rows(sql, "SHOW freshet.last_commit").getFirst() + "'");
    }

    private static void changeAndCompare(Statement sql, String change) throws SQLException {
        sql.execute(change);
        awaitLastCommit(sql);
        assertThat(rows(sql, "SELECT row_to_json(v) FROM sales v"))
                .hasSize(38)
                .containsExactlyInAnyOrderElementsOf(rows(sql, "SELECT row_to_json(v) FROM (" + QUERY + ") v"));
    }

    private static List<String> rows(Statement sql, String query) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet row = sql.executeQuery(query)) {
            while (row.next()) {
                values.add(row.getString(1));
            }
        }
        return values;
    }
}
