package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.SQLException;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Indexes on views, EXPLAIN, and the rows that a view fails on. */
class InsightTest {
    private Client admin;
    private String name;

    @BeforeEach
    void createView(TestInfo test) throws SQLException {
        admin = Client.of(1);
        name = "ins_" + Integer.toHexString(test.getDisplayName().hashCode());
        run("CREATE TABLE @t (id int PRIMARY KEY, region text, n int)");
        admin.write(sql("INSERT INTO @t SELECT g, 'r' || g % 5, g * 37 % 1000 + 1 FROM generate_series(1, 5000) g"));
        run("CREATE MATERIALIZED VIEW @v AS SELECT id, region, n, 1000 / n AS share FROM @t");
    }

    @AfterEach
    void disconnect() throws SQLException {
        admin.close();
    }

    private String sql(String text) {
        return text.replace("@t", "orders." + name).replace("@v", name);
    }

    private void run(String text) throws SQLException {
        admin.run(sql(text));
    }

    private String value(String query) {
        return String.join("\n", admin.outcome(sql(query)));
    }

    private String failure(Client client, String query) {
        return Assertions.catchThrowableOfType(SQLException.class, () -> client.run(sql(query)))
                .getMessage();
    }

    @Test
    void anIndexServesRangesListsAndTheFirstRows() throws SQLException {
        run("CREATE INDEX @v_by_n ON @v (region, n DESC); CREATE INDEX ON @v (id)");
        Map<String, String> indexByClauses = Map.of(
                "WHERE region = 'r1' ORDER BY n DESC, id LIMIT 7", "@v_by_n, stopping after 7 rows",
                "WHERE region = 'r1' AND n < 500 ORDER BY n, id LIMIT 5 OFFSET 5",
                        "@v_by_n, backwards, stopping after 10 rows",
                "WHERE id BETWEEN 100 AND 140 ORDER BY n, id", "@v_id_idx where",
                "WHERE id IN (1, 77, 4000) ORDER BY id", "@v_id_idx where");
        for (int round = 0; round < 3; round++) {
            admin.write(sql("UPDATE @t SET n = n * 7 % 1000 + 1 WHERE id % 3 = " + round));
            indexByClauses.forEach((clauses, index) -> {
                assertThat(value("SELECT id, n FROM @v " + clauses))
                        .isNotEmpty()
                        .isEqualTo(value("SELECT id, n FROM @t " + clauses));
                assertThat(value("EXPLAIN SELECT id, n FROM @v " + clauses))
                        .contains(sql("Read @v using index " + index));
            });
        }
        assertThat(value("EXPLAIN ANALYZE SELECT * FROM @v v JOIN @t t USING (id) WHERE t.id = 9"))
                .contains(sql("Read @v using index @v_id_idx where (id = 9)"), "Inner join on", "Rows: 1");
    }

    @Test
    void anIndexIsInTheCatalogUntilItIsDropped() throws SQLException {
        run("CREATE INDEX ON @v (region, n DESC NULLS LAST)");

        assertThat(value("SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' AND tablename = '@v'"))
                .isEqualTo(sql("CREATE INDEX @v_region_n_idx ON public.@v USING btree (region, n DESC NULLS LAST)"));
        assertThat(TestCluster.shared()
                        .psql("\\pset tuples_only off", sql("\\d @v"))
                        .succeeded())
                .contains(sql("\"@v_region_n_idx\" btree (region, n DESC NULLS LAST)"));
        assertThat(value("CREATE INDEX @v ON @v (n)")).isEqualTo("ERROR 42P07");
        assertThat(value("CREATE INDEX ON @v (nothing)")).isEqualTo("ERROR 42703");
        assertThat(value("CREATE INDEX ON @t (nothing)")).isEqualTo("ERROR 42703");
        run("CREATE INDEX @v_listed ON @t (n)");
        assertThat(value("SELECT count(*) FROM pg_indexes WHERE indexname = '@v_listed'"))
                .isEqualTo("1");

        run("DROP INDEX @v_region_n_idx");
        assertThat(value("SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' AND tablename = '@v'"))
                .isEmpty();
        assertThat(value("EXPLAIN SELECT * FROM @v ORDER BY region LIMIT 1")).contains(sql("Read @v by a scan"));
    }

    @Test
    void explainShowsTheRunningPlanWithItsStateAndWhoSharesIt() throws SQLException {
        String query = " AS SELECT a.region, count(*) FROM @t a JOIN @t b ON a.n = b.id GROUP BY a.region";
        run("CREATE MATERIALIZED VIEW @v_a" + query + "; CREATE MATERIALIZED VIEW @v_b" + query
                + " HAVING count(*) > 3");

        TestCluster.await(
                "the state to be measured",
                () -> value("EXPLAIN @v_a").matches("(?s).*Index by [^\n]*\\(state \\d\\d+ kB.*")
                        && value("SELECT state_bytes > 10000 AND cpu_cores > 0 FROM freshet.views WHERE name = '@v_a'")
                                .equals("t"));

        assertThat(value("EXPLAIN MATERIALIZED VIEW @v_a"))
                .contains(
                        "Its share: ",
                        sql("Inner join on @v.n = @v.id"),
                        sql("Scan @t"),
                        "shared with ",
                        sql("Shares operators with @v_b"));
        assertThat(value("EXPLAIN CREATE MATERIALIZED VIEW @v_c" + query)).contains(sql("Shares operators with @v_a"));
        assertThat(value("SELECT * FROM @v_c")).isEqualTo("ERROR 42P01");
    }

    @Test
    void aFailingViewNamesItsRowsAndRecoversWhenTheyAreMended() throws SQLException {
        run(
                "CREATE TABLE shipments.@v (code text PRIMARY KEY, item int, boxes int); INSERT INTO shipments.@v VALUES ('x', 8, 1)");
        run("CREATE MATERIALIZED VIEW @v_above AS SELECT max(share) FROM @v");
        run("CREATE MATERIALIZED VIEW @v_sums AS SELECT region, sum(5 / n) FROM @t GROUP BY region");
        run("CREATE MATERIALIZED VIEW @v_groups AS SELECT region, 5 / min(n) AS ratio FROM @t GROUP BY region");
        run(
                "CREATE MATERIALIZED VIEW @v_joined AS SELECT code FROM @t JOIN shipments.@v ON item = id WHERE boxes / n >= 0");
        run("CREATE MATERIALIZED VIEW @v_series AS SELECT g FROM @t, generate_series(1, 1 / n) g");
        admin.write(sql("UPDATE @t SET n = 0 WHERE id = 8"));

        Map.of(
                        "@v_series",
                        "fails on @t (id)=(8)",
                        "@v",
                        "View \"@v\" fails on @t (id)=(8).",
                        "@v_above",
                        "View \"@v\" fails on @t (id)=(8).",
                        "@v_sums",
                        "fails on @t (id)=(8).",
                        "@v_groups",
                        "fails on the group (r3).",
                        "@v_joined",
                        "fails on @t (id)=(8) with shipments.@v (code)=(x).")
                .forEach((view, detail) -> {
                    TestCluster.await(
                            "the search",
                            () -> !failure(admin, "SELECT * FROM " + view).contains("being searched"));
                    assertThat(failure(admin, "SELECT * FROM " + view)).contains("division by zero", sql(detail));
                });

        admin.write(sql("UPDATE @t SET n = 1 WHERE id = 8"));
        assertThat(value("SELECT * FROM @v_above")).isEqualTo("1000");
    }

    @Test
    void aRoleThatMayReadOnlyTheViewSeesNeitherRowsNorPlanOfWhatIsBelowIt() throws SQLException {
        run("CREATE ROLE @v LOGIN PASSWORD 'secret'; GRANT SELECT ON @v TO @v");
        String position = admin.write(sql("UPDATE @t SET n = 0 WHERE id = 8"));
        try (Client dispatcher = Client.as(name, "secret")) {
            dispatcher.run("SET freshet.min_frontier = '" + position + "'");

            assertThat(failure(dispatcher, "SELECT * FROM @v"))
                    .contains("division by zero")
                    .doesNotContain("(id)");
            assertThat(dispatcher.value(sql("EXPLAIN @v"))).doesNotContain("Scan");
            assertThat(dispatcher.error(sql("EXPLAIN SELECT * FROM @t"))).isEqualTo("42501");
        }
    }
}
