package io.freshet.e2e.client;

import static io.freshet.e2e.client.WireScripts.script;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** A cursor's rows are computed in the time zone in which they are fetched. */
class CursorZoneTest {
    private static final String TOKYO = "SET TimeZone = 'Asia/Tokyo'";
    private static final String LIMA = "SET TimeZone = 'America/Lima'";
    private static final String DECLARE = "DECLARE c CURSOR FOR %s";
    private static final String HOLD = "DECLARE c CURSOR WITH HOLD FOR %s";
    private static final String FETCH = "FETCH 1 FROM c";

    private static final List<String> QUERIES = List.of(
            "SELECT to_timestamp(id)::text, note, to_timestamp(id) FROM orders.wire WHERE id = 2",
            "SELECT extract(hour FROM to_timestamp(id)) FROM orders.wire",
            "SELECT id, to_timestamp(id)::date FROM orders.wire ORDER BY note DESC",
            "SELECT timestamptz '2020-01-01 20:00'::text FROM orders.wire",
            "SELECT g, to_timestamp(g)::date FROM generate_series(1, 3) g",
            "SELECT row_number() OVER (ORDER BY id), to_timestamp(id)::date FROM orders.wire",
            "SELECT 1 FROM orders.wire WHERE extract(epoch FROM to_timestamp(id)) > 0",
            "SELECT 1 FROM orders.wire WHERE (to_timestamp(id) AT TIME ZONE 'UTC')::date > '1960-01-01'",
            "SELECT to_timestamp(id)::date FROM (SELECT * FROM orders.wire ORDER BY -id) s",
            "SELECT * FROM (SELECT -id FROM orders.wire ORDER BY -id) s",
            "SELECT to_timestamp(id)::date, sum(id) OVER (ORDER BY -id) FROM orders.wire ORDER BY -id",
            "SELECT to_timestamp(id)::date, sum(id) OVER (ORDER BY -id) FROM orders.wire ORDER BY -id DESC",
            "SELECT to_timestamp(id)::date FROM (SELECT * FROM orders.wire ORDER BY note LIMIT 5) s ORDER BY note",
            "SELECT * FROM (SELECT to_timestamp(id)::date, note FROM orders.wire ORDER BY note) s ORDER BY note",
            "SELECT to_timestamp(g)::date FROM generate_series(1, 3) WITH ORDINALITY s (g, n) ORDER BY n",
            "SELECT to_timestamp(g)::date FROM generate_series(1, 3) g ORDER BY g",
            "SELECT to_timestamp(g)::date FROM (VALUES (1, 1), (2, 1), (3, 1)) v (g, k) WHERE k = 1 ORDER BY k",
            "SELECT to_timestamp(id)::date FROM orders.wire ORDER BY id",
            "SELECT note FROM orders.wire ORDER BY id");

    @TestFactory
    Stream<DynamicTest> asInPostgres() {
        return Stream.of(
                        List.of("BEGIN", DECLARE, TOKYO, FETCH, LIMA, FETCH, "RESET TimeZone", FETCH, "COMMIT"),
                        List.of("BEGIN", LIMA, DECLARE, "SET TimeZone = 'UTC'", "FETCH ALL c", "COMMIT"),
                        List.of("BEGIN", HOLD, "SET LOCAL TimeZone = 'Asia/Tokyo'", "COMMIT", FETCH, LIMA, FETCH),
                        List.of(HOLD, TOKYO, FETCH))
                .flatMap(steps -> QUERIES.stream()
                        .map(query -> script(String.join("; ", steps).formatted(query), wire -> {
                            wire.query("SET TimeZone = 'Europe/Paris'").await("Z");
                            for (String step : steps) {
                                wire.query(step.formatted(query)).await("Z");
                            }
                        })));
    }

    @Test
    void aHeldCursorIsRefusedOnlyIfItsSettingChangesBeforeTheCommit() throws SQLException {
        String hold = HOLD.formatted("SELECT current_setting('TimeZone')");
        try (Client client = Client.of(1)) {
            client.run("BEGIN", "SET LOCAL TimeZone = 'America/Lima'", hold, "COMMIT");
            assertThat(client.value(FETCH)).isEqualTo("America/Lima");

            client.run("CLOSE c", "BEGIN", hold, TOKYO, "COMMIT");
            assertThat(client.error(FETCH)).isEqualTo("0A000");
        }
    }

    @Test
    void rowsThatPostgresMayHaveComputedAheadAreRefusedOnlyAfterAFetch() throws SQLException {
        String days = "to_timestamp(g)::date FROM generate_series(1, 3) g";
        try (Client client = Client.of(1)) {
            for (String query : List.of(
                    "SELECT * FROM (SELECT %s ORDER BY -g) s",
                    "WITH w AS (SELECT %s ORDER BY -g) SELECT * FROM w",
                    "SELECT DISTINCT ON (-g) %s",
                    "SELECT %s WINDOW w AS (ORDER BY -g) ORDER BY -g, rank() OVER w",
                    "SELECT to_timestamp(g)::date, generate_series(1, 2), %s")) {
                client.run("BEGIN", LIMA, DECLARE.formatted(query.formatted(days)), TOKYO);
                assertThat(client.value(FETCH))
                        .as(query)
                        .isEqualTo(query.contains("generate_series") ? "1970-01-01|1|1970-01-01" : "1970-01-01");
                client.run(LIMA);
                assertThat(client.error(FETCH)).as(query).isEqualTo("0A000");
                client.run("ROLLBACK");
            }
        }
    }

    @Test
    void resultsThatPostgresComputesAfterItsSortAreRefused() throws SQLException {
        try (Client client = Client.of(1)) {
            for (String result : List.of(
                    "(SELECT to_timestamp(h)::date FROM generate_series(g, g) h)",
                    "unnest(ARRAY[to_timestamp(g)::date])",
                    "to_timestamp(g)::date" + " + g".repeat(10))) {
                String query = "SELECT " + result + " FROM generate_series(1, 3) g ORDER BY -g";
                client.run("BEGIN", LIMA, DECLARE.formatted(query), FETCH, TOKYO);
                assertThat(client.error(FETCH)).as(query).isEqualTo("0A000");
                client.run("ROLLBACK");
            }
        }
    }

    @Test
    void anOrderThatPostgresMayTakeFromTheKeysIndexOrFromASortIsRefused() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE orders.paged (id int PRIMARY KEY, k int)",
                    "INSERT INTO orders.paged VALUES (1, 2), (2, 2)");
            for (String rest : List.of(", count(*) OVER () FROM orders.paged", " FROM orders.paged WHERE k = 2")) {
                String query = "SELECT to_timestamp(id)::date" + rest + " ORDER BY id";
                client.run("BEGIN", LIMA, DECLARE.formatted(query), FETCH, TOKYO);
                assertThat(client.error(FETCH)).as(query).isEqualTo("0A000");
                client.run("ROLLBACK");
            }
        }
    }

    @Test
    void rowsThatWereChosenInAnotherZoneAreRefused() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "BEGIN",
                    LIMA,
                    DECLARE.formatted(
                            "SELECT g FROM generate_series(1, 3) g WHERE to_timestamp(g)::date < '1970-01-01'"),
                    TOKYO);
            assertThat(client.error(FETCH)).isEqualTo("0A000");
        }
    }
}
