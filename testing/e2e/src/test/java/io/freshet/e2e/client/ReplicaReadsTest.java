package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is read beside a view or another source comes from a replica. It still takes part in conflicts. */
class ReplicaReadsTest {
    private static final String DEPOSIT = "UPDATE orders.balances SET balance = balance + 50 WHERE id = ";

    @BeforeAll
    static void create() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE orders.balances (id int PRIMARY KEY, balance int, note text)",
                    "CREATE TABLE shipments.fees (id int PRIMARY KEY, fee int)",
                    "INSERT INTO orders.balances VALUES (1, 100, 'a'), (2, 100, 'b')",
                    "INSERT INTO shipments.fees VALUES (1, 10)",
                    "CREATE MATERIALIZED VIEW fees AS SELECT * FROM shipments.fees");
        }
    }

    private static String read(String other) {
        return "SELECT balance - fee FROM orders.balances b, " + other + " WHERE b.id = 1";
    }

    @ParameterizedTest
    @ValueSource(strings = {"fees", "shipments.fees"})
    void aChangeBeforeTheFirstWriteConflictsEvenAfterARollbackToASavepoint(String other) throws SQLException {
        try (Client teller = Client.of(1);
                Client rival = Client.of(2)) {
            teller.run("BEGIN ISOLATION LEVEL REPEATABLE READ", read(other), "SAVEPOINT s");
            rival.run(DEPOSIT + 1);
            assertThat(teller.error("UPDATE orders.balances SET balance = 0 WHERE id = 1"))
                    .isEqualTo("40001");
            teller.run("ROLLBACK TO s");
            assertThat(teller.error("INSERT INTO orders.balances SELECT 3, 0")).isEqualTo("40001");
        }
    }

    @Test
    void aChangeAfterTheFirstWriteConflicts() throws SQLException {
        try (Client teller = Client.of(1);
                Client rival = Client.of(2)) {
            teller.run("BEGIN", read("fees"), "UPDATE orders.balances SET balance = 0 WHERE id = 2");
            rival.run(DEPOSIT + 1);
            assertThat(teller.error("COMMIT")).isEqualTo("40001");
        }
    }

    @Test
    void aChangeToWhatWasNotReadDoesNot() throws SQLException {
        try (Client teller = Client.of(1);
                Client rival = Client.of(2)) {
            teller.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            String balance = teller.value(read("shipments.fees"));
            rival.run(DEPOSIT + 2, "UPDATE orders.balances SET note = note || 'x'");
            teller.run("UPDATE orders.balances SET balance = " + balance + " WHERE id = 1", "COMMIT");
            assertThat(rival.value("SELECT balance FROM orders.balances WHERE id = 1"))
                    .isEqualTo(balance);
        }
    }
}
