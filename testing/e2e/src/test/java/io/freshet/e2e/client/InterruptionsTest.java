package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What errors, timeouts and cancels reach, and what they leave behind. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InterruptionsTest {
    /** Takes minutes, and can't be computed while it is planned. */
    private static final String HEAVY = "(repeat(current_setting('app.a'), 20000000) ~ '(a{1,200}){1,20}b')";

    @Test
    void aFetchThatTimesOutWhileItIsSentLeavesNoGap() throws Exception {
        try (Wire wire = WireScripts.toGateway()) {
            wire.query("DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 1000) || n FROM generate_series(1, 21000) n")
                    .query("FETCH 1 FROM c; SET statement_timeout = '2s'")
                    .await("ZZ")
                    .query("FETCH 20000 FROM c")
                    .await("");
            Thread.sleep(3000);
            assertThat(wire.await("Z").transcript()).endsWith("E 57014", "Z I");
            wire.query("RESET statement_timeout").query("MOVE ALL FROM c").await("ZZ");
            assertThat(wire.transcript().reversed().get(1)).isIn("E 34000", "C MOVE 20999 ");
        }
    }

    @Test
    void aCursorDoesNotSkipTheBatchThatFailed() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE orders.divisors (n int PRIMARY KEY)",
                    "INSERT INTO orders.divisors VALUES (0), (1)",
                    "DECLARE c CURSOR WITH HOLD FOR SELECT 1 / n FROM orders.divisors");
            assertThat(client.error("FETCH 1 FROM c")).isEqualTo("22012");
            assertThat(client.error("FETCH 1 FROM c")).isEqualTo("22012");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 LIMIT %s::int",
                "SELECT set_config('app.b', %s::text, false)",
                "SELECT * FROM freshet.changes('orders', %s::int, 1)",
                "DECLARE c CURSOR FOR SUBSCRIBE interrupted WHERE %s",
                "DECLARE c CURSOR FOR SUBSCRIBE interrupted AFTER %s::text",
                "EXPLAIN SELECT * FROM interrupted WHERE %s"
            })
    void aHeavyExpressionIsStoppedWhereverItStands(String form) throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE IF NOT EXISTS orders.interrupted (id int PRIMARY KEY)",
                    "CREATE MATERIALIZED VIEW IF NOT EXISTS interrupted AS TABLE orders.interrupted",
                    "SET app.a = 'a'",
                    "SET statement_timeout = 300");
            client.jdbc().setNetworkTimeout(Runnable::run, 20_000);
            assertThat(client.error(form.formatted(HEAVY))).isEqualTo("57014");
        }
    }

    @Test
    void aCancelThatHasBeenAnsweredSparesTheNextStatement() throws Exception {
        String busy = "SELECT length(repeat(md5(g::text), 20)) FROM generate_series(1, 200) g WHERE g < 0;".repeat(20);
        try (Client client = Client.of(2);
                Rivals _ = new Rivals(busy, Integer.MAX_VALUE)) {
            for (int round = 0; round < 400; round++) {
                client.driver().cancelQuery();
                client.run("SELECT pg_sleep(0.002)");
            }
        }
    }
}
