package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class TimeTest {
    private static final String MICROS = "(extract(epoch FROM %s) * 1000000)::bigint";

    @Test
    void aRowBecomesLateWithNoWriteAndTheFrontierSaysWhen() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE shipments.due (id int PRIMARY KEY, at timestamptz)",
                    "CREATE MATERIALIZED VIEW overdue AS SELECT id FROM shipments.due WHERE at < now()",
                    "CREATE MATERIALIZED VIEW overdue_count AS SELECT count(*) AS n FROM overdue",
                    "CREATE MATERIALIZED VIEW clock AS SELECT " + MICROS.formatted("now()") + " AS micros",
                    "INSERT INTO shipments.due VALUES (1, now() + interval '2 s'), (2, now() + interval '1 day')");
            String commit = client.reported("freshet.last_commit");
            long due = Long.parseLong(
                    client.value("SELECT " + MICROS.formatted("at") + " FROM shipments.due WHERE id = 1"));

            client.run("SET freshet.min_frontier = '" + commit + "'");
            String count = client.value("SELECT n FROM overdue_count");
            Frontier frontier = Frontier.parse(client.reported("freshet.frontier"));
            assertThat(frontier.sources()).containsExactly("shipments", "time");
            assertThat(count).isEqualTo(frontier.position("time") > due ? "1" : "0");

            client.run("SET freshet.min_frontier = '" + commit + ",time:" + (due + 1) + "'");
            assertThat(client.rows("SELECT id FROM overdue")).containsExactly("1");
            assertThat("time:" + client.value("SELECT micros FROM clock"))
                    .isEqualTo(client.reported("freshet.frontier"));
        }
    }

    @Test
    void aStatementsTimeMovesOnWhileItsTransactionsStays() throws SQLException {
        try (Client client = Client.of(1)) {
            assertThat(client.value("SELECT statement_timestamp() >= now()")).isEqualTo("t");
            client.run("BEGIN", "SELECT pg_sleep(0.01)");
            assertThat(
                            client.value(
                                    "SELECT statement_timestamp() >= now() + '10 ms' AND statement_timestamp() = statement_timestamp()"))
                    .isEqualTo("t");
        }
    }
}
