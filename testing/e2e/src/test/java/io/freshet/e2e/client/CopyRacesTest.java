package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Another transaction stores a key that a block has copied in. */
class CopyRacesTest {
    private static final String INSERT = "INSERT INTO orders.raced VALUES (%d)";

    @BeforeAll
    static void create() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("CREATE TABLE orders.raced (id int PRIMARY KEY)");
        }
    }

    @BeforeEach
    void empty() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run("DELETE FROM orders.raced");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO orders.raced VALUES (2)", "SELECT * FROM orders.raced WHERE id = 2", "COMMIT"})
    void whatFollowsTheCopyGetsAConflict(String statement) throws SQLException, IOException {
        try (Client block = Client.of(1);
                Client rival = Client.of(2)) {
            block.run("BEGIN");
            copy(block, 1);
            rival.run(INSERT.formatted(1));
            assertThat(block.error(statement)).isEqualTo("40001");
        }
    }

    @Test
    void soDoesAnotherCopy() throws SQLException, IOException {
        try (Client block = Client.of(1);
                Client rival = Client.of(2)) {
            block.run("BEGIN");
            copy(block, 1);
            rival.run(INSERT.formatted(1));
            assertThat(errorOfCopy(block, 2)).isEqualTo("40001");
        }
    }

    @Test
    void soDoesWhatFollowsItsRollback() throws SQLException, IOException {
        try (Client block = Client.of(1);
                Client rival = Client.of(2)) {
            block.run("BEGIN", "SAVEPOINT s");
            copy(block, 1);
            block.run("ROLLBACK TO s");
            rival.run(INSERT.formatted(1));
            assertThat(block.error(INSERT.formatted(2))).isEqualTo("40001");
        }
    }

    @Test
    void aKeyThatWasTakenBeforeTheCopyIsADuplicate() throws SQLException, IOException {
        try (Client block = Client.of(1)) {
            block.run(INSERT.formatted(2), "BEGIN");
            copy(block, 1);
            block.run("SAVEPOINT s");
            assertThat(errorOfCopy(block, 2)).isEqualTo("23505");
            block.run("ROLLBACK TO s", "COMMIT");
            assertThat(block.value("SELECT count(*) FROM orders.raced")).isEqualTo("2");
        }
    }

    private static String errorOfCopy(Client client, int key) {
        return catchThrowableOfType(SQLException.class, () -> copy(client, key)).getSQLState();
    }

    private static void copy(Client client, int key) throws SQLException, IOException {
        client.jdbc()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY orders.raced FROM STDIN", new StringReader(key + "\n"));
    }
}
