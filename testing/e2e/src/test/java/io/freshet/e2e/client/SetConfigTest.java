package io.freshet.e2e.client;

import static io.freshet.e2e.client.WireScripts.script;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function of the session takes effect, or fails, only where a row or a branch needs it. */
class SetConfigTest {
    private static final String SET = "set_config('app.role', 'admin', false)";

    @TestFactory
    Stream<DynamicTest> asInPostgres() {
        return Stream.of(
                        "SELECT %s WHERE false",
                        "SELECT %s LIMIT 0",
                        "SELECT %s WHERE EXISTS (SELECT FROM orders.wire WHERE id = 9)",
                        "SELECT %s WHERE EXISTS (SELECT FROM orders.wire WHERE id = 1)",
                        "SELECT %s FROM orders.wire WHERE id = 9",
                        "SELECT %s, current_setting('app.role') FROM orders.wire ORDER BY id",
                        "SELECT CASE WHEN count(*) > 9 THEN %s END AS c FROM orders.wire",
                        "SELECT CASE WHEN count(*) > 1 THEN %s END AS c FROM orders.wire",
                        "SELECT coalesce('given', %s)",
                        "SELECT current_setting('app.role'), %s, set_config('app.other', current_setting('app.role'), true)",
                        "SELECT count(*) FROM orders.wire WHERE note <> %s",
                        "WITH s AS (SELECT %s) SELECT count(*) FROM s, orders.wire",
                        "INSERT INTO orders.wire VALUES (4, %s)",
                        "INSERT INTO orders.wire SELECT id + 10, %s FROM orders.wire WHERE id = 9",
                        "SELECT set_config('app.role', NULL, false)",
                        "SELECT set_config('app.role', 'admin', NULL)",
                        "SELECT set_config(NULL, 'admin', false)",
                        "SELECT coalesce('given', current_setting('app.never'))",
                        "SELECT CASE WHEN id = 9 THEN current_setting('app.never') END AS c FROM orders.wire",
                        "SELECT id FROM orders.wire WHERE note = current_setting('app.never')",
                        "SELECT id FROM orders.wire WHERE id = 9 AND note = %s",
                        "SELECT id FROM orders.wire WHERE id = 1 AND (id < 2 OR note = %s)",
                        "SELECT id FROM orders.wire WHERE CASE WHEN id = 9 THEN %s END = note",
                        "SELECT id FROM orders.wire WHERE CASE WHEN id = 1 THEN %s END = note",
                        "SELECT id FROM orders.wire WHERE id = length(%s)",
                        "SELECT 'first' UNION ALL SELECT %s LIMIT 1",
                        "SELECT current_setting('app.never') FROM orders.wire WHERE id = 9",
                        "UPDATE orders.wire SET note = current_setting('app.never') WHERE id = 9",
                        "UPDATE orders.wire SET note = current_setting('app.never') WHERE id = 1")
                .map(form -> form.formatted(SET))
                .map(sql -> script(
                        sql,
                        w -> w.query("SET app.role = 'guest'")
                                .query(sql)
                                .query("SHOW app.role")
                                .await("ZZZ")));
    }

    @Test
    void aCursorMakesItsCallAtTheFirstFetch() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("SET app.role = 'guest'", "BEGIN", "DECLARE later CURSOR FOR SELECT " + SET);
            assertThat(client.value("SHOW app.role")).isEqualTo("guest");
            assertThat(client.value("FETCH later")).isEqualTo("admin");
            assertThat(client.value("SHOW app.role")).isEqualTo("admin");

            client.run("DECLARE stale CURSOR FOR SELECT current_setting('app.role')", "SET app.role = 'other'");
            assertThat(client.error("FETCH stale")).isEqualTo("0A000");
        }
    }

    @Test
    void explainChangesNothing() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("SET app.role = 'guest'", "EXPLAIN SELECT " + SET);
            assertThat(client.value("SHOW app.role")).isEqualTo("guest");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH unused AS (SELECT %s) SELECT 1",
                "UPDATE orders.configured SET note = %s",
                "SELECT now()::date, set_config('TimeZone', 'Asia/Tokyo', true) FROM generate_series(1, 2)"
            })
    void aCallThatNoTrialCanDecideIsRefused(String form) throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("CREATE TABLE IF NOT EXISTS orders.configured (id int PRIMARY KEY, note text)");
            assertThat(client.error(form.formatted(SET))).isEqualTo("0A000");
        }
    }
}
