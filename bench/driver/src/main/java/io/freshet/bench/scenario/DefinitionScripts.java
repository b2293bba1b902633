package io.freshet.bench.scenario;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.measure.Clock;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The steps of the scenarios that change the catalog, or run big queries, under load. */
final class DefinitionScripts {
    private static final int CALM = 5;
    private static final int PATIENCE_SECONDS = 120;
    private static final int MERGED_VIEWS = 60;
    private static final int RIVALRY_SECONDS = 40;
    private static final int QUERY_SECONDS = 20;
    private static final int FUSE_SECONDS = 20;
    private static final int EXPLOSION_SECONDS = 15;

    private final Stage stage;
    private final Statement sql;

    /** One scenario. */
    interface Script {
        void play(DefinitionScripts with) throws SQLException;
    }

    private DefinitionScripts(Stage stage, Statement sql) {
        this.stage = stage;
        this.sql = sql;
    }

    static void play(Stage stage, Script script) throws SQLException {
        try (Connection connection =
                        stage.cluster().gateways().firstEntry().getValue().connect();
                Statement sql = connection.createStatement()) {
            stage.waitSeconds(CALM);
            script.play(new DefinitionScripts(stage, sql));
            stage.waitSeconds(CALM);
        }
    }

    /** The view has a row for every shipment, so the view store has a big fill too. */
    void newJoin() throws SQLException {
        stage.note("a join of all shipments and orders is created");
        sql.execute("""
                CREATE MATERIALIZED VIEW shipped_orders AS
                SELECT s.id, s.status, s.weight_kg, o.customer_id, o.priority, o.amount
                FROM shipments.shipments s JOIN orders.orders o ON o.id = s.order_id""");
        long start = Clock.now();
        await("shipped_orders", "lag_ms < 1000");
        stage.note("it is filled and fresh, after " + Clock.secondsSince(start) + " s");
        await("shipped_orders", "settled");
        stage.note("its standby is built too");
    }

    /**
     * The second join is harmless until a set time. A write would do too, but every position must belong to one of the
     * load's commits. It is created with a neighbour, which reports its own lag.
     */
    void explodingJoin() throws SQLException {
        stage.note("every shipment is joined to every other of its carrier");
        sql.execute("""
                CREATE MATERIALIZED VIEW rivals AS SELECT a.id, b.id AS rival
                FROM shipments.shipments a JOIN shipments.shipments b USING (carrier_id)""");
        // It spills, and so may take minutes to reach its limit.
        Instant enough = Instant.now().plusSeconds(RIVALRY_SECONDS);
        await("rivals", "waiting_for LIKE '%limit%' OR now() > '" + enough + "'");
        sql.execute("DROP MATERIALIZED VIEW rivals");
        Instant fuse = Instant.now().plusSeconds(FUSE_SECONDS);
        sql.execute("""
                CREATE MATERIALIZED VIEW recalled AS SELECT r.id, s.id AS shipment
                FROM (SELECT id, min(1) AS carrier_id FROM generate_series(1, 1000) id WHERE now() > '%s' GROUP BY id) r
                JOIN shipments.shipments s USING (carrier_id);
                CREATE MATERIALIZED VIEW neighbour AS SELECT carrier_id, max(eta) < now() AS overdue
                FROM shipments.shipments GROUP BY carrier_id""".formatted(fuse));
        await("recalled", "settled");
        if (Instant.now().isAfter(fuse)) {
            throw new BenchException("the second join was not filled within " + FUSE_SECONDS + " s");
        }
        stage.supervisor().sleep(Duration.between(Instant.now(), fuse));
        stage.note("a thousand rows come to match every shipment of the biggest carrier");
        stage.note("the view in the same group was at most " + worstLag("neighbour") + " ms behind");
        stage.note("recalled waits for " + describe("recalled", "waiting_for"));
    }

    void heavyQueries() throws SQLException {
        stage.note("one-off queries begin to join all shipments and orders");
        for (Instant enough = Instant.now().plusSeconds(QUERY_SECONDS);
                Instant.now().isBefore(enough); ) {
            timed("""
                    SELECT o.customer_id, count(*), sum(s.weight_kg)
                    FROM shipments.shipments s JOIN orders.orders o ON o.id = s.order_id
                    GROUP BY 1 ORDER BY 2 DESC LIMIT 10""", "one is answered");
        }
    }

    /** Each new definition gives the same rows as the old, so the subscribers' sums are still checked. */
    void liveChanges() throws SQLException {
        timed("ALTER TABLE shipments.shipments ADD COLUMN insured boolean NOT NULL DEFAULT false", "a column is added");
        for (String view : List.of("late_by_carrier_and_region", "customer_spend")) {
            timed(
                    "CREATE OR REPLACE MATERIALIZED VIEW " + view + " AS SELECT * FROM (" + describe(view, "definition")
                            + ") same",
                    view + " is replaced");
        }
        timed("ALTER TABLE shipments.shipments DROP COLUMN insured", "the column is dropped");
    }

    /** A group is merged with another of at most four times its views, once both are settled. */
    void merge() throws SQLException {
        timed(
                IntStream.range(0, MERGED_VIEWS)
                        .mapToObj(i ->
                                "CREATE MATERIALIZED VIEW weights_%d AS SELECT status, sum(weight_kg) FROM shipments.shipments WHERE carrier_id = %<d GROUP BY status"
                                        .formatted(i))
                        .collect(Collectors.joining(";")),
                MERGED_VIEWS + " views of shipments are created");
        await("weights_0", "lag_ms < 1000");
        stage.note("they are filled");
        stage.waitSeconds(CALM);
        await("weights_0", "settled");
        stage.note("the merged group has taken over");
    }

    private void timed(String statement, String event) throws SQLException {
        long start = Clock.now();
        sql.execute(statement);
        stage.note(event + ", in " + Clock.secondsSince(start) + " s");
    }

    /** Waits until a view's row in {@code freshet.views} meets a condition, and notes what it waits for meanwhile. */
    private void await(String view, String condition) throws SQLException {
        String noted = "";
        for (int second = 0; second < PATIENCE_SECONDS; second++) {
            boolean met = describe(view, condition).equals("t");
            String waitingFor = describe(view, "waiting_for");
            if (!waitingFor.equals(noted) && !waitingFor.isEmpty()) {
                stage.note(view + " waits for " + waitingFor);
            }
            if (met) {
                return;
            }
            noted = waitingFor;
            stage.waitSeconds(1);
        }
        throw new BenchException("after " + PATIENCE_SECONDS + " s, view " + view + " still lacks " + condition);
    }

    private long worstLag(String view) throws SQLException {
        long worst = 0;
        for (long start = Clock.now(); Clock.secondsSince(start) < EXPLOSION_SECONDS; ) {
            String lag = describe(view, "lag_ms");
            worst = Math.max(worst, lag.isEmpty() ? 0 : Long.parseLong(lag));
            stage.supervisor().sleep(Duration.ofMillis(100));
        }
        return worst;
    }

    private String describe(String view, String column) throws SQLException {
        try (ResultSet row = sql.executeQuery("SELECT " + column + " FROM freshet.views WHERE name = '" + view + "'")) {
            return row.next() ? Objects.toString(row.getString(1), "") : "";
        }
    }
}
