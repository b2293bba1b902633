package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JdbcTest {
    /** The driver switches to a named statement and binary values on the fifth execution. */
    private static final int PAST_THE_THRESHOLD = 8;

    private Client client;

    @BeforeEach
    void connect() throws SQLException {
        client = Client.of(1);
    }

    @AfterEach
    void disconnect() throws SQLException {
        client.close();
    }

    private static String loginError(String database, String user, String password) {
        String url = "jdbc:postgresql://" + TestCluster.shared().gateway(1) + "/" + database;
        try (var _ = DriverManager.getConnection(url, user, password)) {
            return "none";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    @Test
    void logsInOnlyWithTheRightNames() {
        String password = TestCluster.shared().gateway(1).password();
        assertThat(loginError("freshet", "freshet", password)).isEqualTo("none");
        assertThat(loginError("freshet", "freshet", "wrong")).isEqualTo("28P01");
        assertThat(loginError("freshet", "nobody", password)).isEqualTo("28P01");
        assertThat(loginError("other", "freshet", password)).isEqualTo("3D000");
    }

    @Test
    void valuesSurviveInTextAndInBinary() throws SQLException {
        client.run(
                "CREATE TABLE orders.kinds (id integer PRIMARY KEY, a bigint, b numeric(8, 3), c text, d boolean, e date,"
                        + " f timestamp, g timestamptz, h float8, i uuid)",
                "CREATE MATERIALIZED VIEW kinds AS SELECT * FROM orders.kinds");
        List<Object> values = List.of(
                Long.MIN_VALUE,
                new BigDecimal("-12.340"),
                "naïve 'x'",
                true,
                LocalDate.parse("1999-12-31"),
                LocalDateTime.parse("2024-02-29T01:02:03.000004"),
                OffsetDateTime.parse("1969-07-20T20:17Z"),
                0.1,
                new UUID(1, 2));
        try (PreparedStatement insert =
                        client.jdbc().prepareStatement("INSERT INTO orders.kinds VALUES (?,?,?,?,?,?,?,?,?,?)");
                PreparedStatement select = client.jdbc().prepareStatement("SELECT * FROM kinds WHERE id = ?")) {
            for (int id = 0; id < PAST_THE_THRESHOLD; id++) {
                insert.setInt(1, id);
                for (int i = 0; i < values.size(); i++) {
                    insert.setObject(i + 2, values.get(i));
                }
                assertThat(insert.executeUpdate()).isOne();
                client.run("SET freshet.min_frontier = '" + client.reported("freshet.last_commit") + "'");
                select.setLong(1, id);
                ResultSet row = select.executeQuery();
                assertThat(row.next()).isTrue();
                for (int i = 0; i < values.size(); i++) {
                    assertThat((Object) row.getObject(i + 2, values.get(i).getClass()))
                            .isEqualTo(values.get(i));
                }
            }
        }
    }

    @Test
    void batchesAndFetchSizesWork() throws SQLException {
        client.run("CREATE TABLE orders.batched (id integer PRIMARY KEY)");
        client.jdbc().setAutoCommit(false);
        try (PreparedStatement insert = client.jdbc().prepareStatement("INSERT INTO orders.batched VALUES (?)");
                Statement select = client.jdbc().createStatement()) {
            for (int id = 0; id < 5000; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(5000).containsOnly(1);
            client.jdbc().commit();
            select.setFetchSize(700);
            assertThat(Client.rows(select.executeQuery("SELECT id FROM orders.batched ORDER BY id")))
                    .isEqualTo(
                            IntStream.range(0, 5000).mapToObj(Integer::toString).toList());
        }
    }

    @Test
    void aPreparedStatementFollowsAViewThatIsMadeAgain() throws SQLException {
        client.run("CREATE MATERIALIZED VIEW reshaped AS SELECT 1 AS a");
        try (PreparedStatement select = client.jdbc().prepareStatement("SELECT * FROM reshaped")) {
            for (int i = 0; i < PAST_THE_THRESHOLD; i++) {
                assertThat(Client.rows(select.executeQuery())).containsExactly("1");
            }
            client.run(
                    "DROP MATERIALIZED VIEW reshaped", "CREATE MATERIALIZED VIEW reshaped AS SELECT 'x' AS a, 2 AS b");
            assertThat(Client.rows(select.executeQuery())).containsExactly("x|2");
        }
    }

    @Test
    void aQueryTimeoutCancels() throws SQLException {
        try (Statement statement = client.jdbc().createStatement()) {
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.execute("SELECT pg_sleep(100)")).hasMessageContaining("user request");
        }
        assertThat(client.jdbc().isValid(10)).isTrue();
    }

    @Test
    void aBigCopyIsAllOrNothing() throws Exception {
        client.run("CREATE TABLE orders.bulk (id integer PRIMARY KEY, note text, n integer DEFAULT 2)");
        String copy = "COPY orders.bulk (id, note) FROM STDIN (FORMAT csv)";
        String rows = IntStream.range(0, 200_000)
                .mapToObj(id -> id + ",\"a note, number " + id + "\"\n")
                .collect(Collectors.joining());

        assertThatThrownBy(() -> client.driver().getCopyAPI().copyIn(copy, new StringReader(rows + "x,y\n" + rows)))
                .hasMessageContaining("COPY bulk, line 200001, column id: \"x\"");
        assertThatThrownBy(() -> client.driver().getCopyAPI().copyIn(copy, new StringReader(rows + rows)))
                .hasMessageContaining("duplicate key");
        assertThat(client.value("SELECT count(*) FROM orders.bulk")).isEqualTo("0");

        assertThat(client.driver().getCopyAPI().copyIn(copy, new StringReader(rows)))
                .isEqualTo(200_000);
        assertThat(client.value("SELECT count(*), sum(n) FROM orders.bulk")).isEqualTo("200000|400000");
    }

    @Test
    void inputPastALimitIsRefusedAndTheSessionGoesOn() throws SQLException {
        assertThat(client.error("SELECT '" + "x".repeat(17 << 20) + "'")).isEqualTo("54000");
        assertThat(client.error("SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000)))
                .isEqualTo("54001");
        assertThat(client.value("SELECT length('" + "x".repeat(1 << 20) + "')")).isEqualTo("1048576");
    }
}
