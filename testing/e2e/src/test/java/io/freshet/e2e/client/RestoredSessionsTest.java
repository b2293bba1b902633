package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session keeps, and what it loses, when something fails in the middle. */
class RestoredSessionsTest {
    @Test
    void aRollbackToThatFailsEndsTheTransaction() throws SQLException {
        try (Client client = Client.of(1);
                Client other = Client.of(1)) {
            client.run(
                    "BEGIN",
                    "CREATE TABLE orders.half_x (id int PRIMARY KEY)",
                    "CREATE TABLE orders.half_y (id int PRIMARY KEY)",
                    "INSERT INTO orders.half_y VALUES (1)",
                    "SAVEPOINT outer_one",
                    "SAVEPOINT inner_one",
                    "CREATE TABLE orders.half_z (id int PRIMARY KEY)");
            other.run("CREATE TABLE orders.half_x (id int PRIMARY KEY)");
            assertThat(client.error("ROLLBACK TO inner_one")).isEqualTo("42P07");
            assertThat(client.error("ROLLBACK TO outer_one")).isEqualTo("3B001");
            assertThat(client.error("SELECT 1")).isEqualTo("25P02");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK AND CHAIN", "COMMIT AND CHAIN"})
    void aChainKeepsTheModesOfABlockThatFailed(String end) throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            assertThat(client.error("SELECT 1 / 0")).isEqualTo("22012");
            assertThat(client.error("ROLLBACK TO nothing")).isEqualTo("3B001");
            client.run(end);
            assertThat(client.value("SHOW transaction_isolation")).isEqualTo("repeatable read");
            assertThat(client.value("SHOW transaction_read_only")).isEqualTo("on");
        }
    }

    @ParameterizedTest
    @CsvSource({"SAVEPOINT a, false", "SAVEPOINT a, true", "SELECT 1, true"})
    void aChainLosesTheModesThatWereUndone(String first, boolean fails) throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("BEGIN; " + first + "; SET TRANSACTION READ ONLY");
            if (fails) {
                assertThat(client.error("SELECT 1 / 0")).isEqualTo("22012");
            }
            client.run("ROLLBACK AND CHAIN");
            assertThat(client.value("SHOW transaction_read_only")).isEqualTo("off");
        }
    }

    @Test
    void readOnlyEndsWithTheSavepointThatItWasSetIn() throws SQLException {
        try (Client client = Client.of(1)) {
            for (String end : List.of("RELEASE s", "ROLLBACK TO s")) {
                client.run("BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", end);
                assertThat(client.value("SHOW transaction_read_only")).isEqualTo("off");
                client.run("ROLLBACK");
            }
        }
    }

    @Test
    void aStatementThatIsRunAgainKeepsTheSettingsBeforeIt() throws Exception {
        try (Client client = Client.simple(1)) {
            client.run(
                    "CREATE TABLE orders.again (id int PRIMARY KEY, n int)",
                    "CREATE TABLE orders.again_audit (id int PRIMARY KEY, who text, n int)",
                    "INSERT INTO orders.again VALUES (1, 0)");
            for (int turn = 0; turn < 3; turn++) {
                client.run("SET app.who = 'alice'");
                try (Rivals _ = new Rivals("UPDATE orders.again SET n = n + 1", 200)) {
                    client.run("SET app.who = 'bob'; INSERT INTO orders.again_audit SELECT " + turn
                            + ", current_setting('app.who'), n FROM orders.again");
                }
                assertThat(client.value("SHOW app.who")).isEqualTo("bob");
            }
            assertThat(client.rows("SELECT who FROM orders.again_audit")).containsExactly("bob", "bob", "bob");
        }
    }
}
