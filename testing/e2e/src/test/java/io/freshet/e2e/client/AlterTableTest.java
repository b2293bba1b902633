package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

class AlterTableTest {
    private Client admin;
    private Client other;
    private String name;
    private String table;

    @BeforeEach
    void createTable(TestInfo test) throws SQLException {
        admin = Client.of(1);
        other = Client.of(2);
        name = "alt_" + Integer.toHexString(test.getDisplayName().hashCode());
        table = "orders." + name;
        admin.run("CREATE TABLE " + table + " (id int PRIMARY KEY, note text NOT NULL, n int)");
        admin.write("INSERT INTO " + table + " VALUES (1, 'a', 10), (2, 'b', 20)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        admin.close();
        other.close();
    }

    /** Each statement gives the same rows or the same SQLSTATE, though they alternate between the gateways. */
    @Test
    void agreesWithPostgres() throws Exception {
        List<String> script = """
                ALTER TABLE @t ADD COLUMN tier text NOT NULL DEFAULT 'basic', ADD price numeric(6, 2) DEFAULT 1.5
                SELECT * FROM @t ORDER BY id
                ALTER TABLE @t ADD COLUMN must int NOT NULL
                ALTER TABLE @t ADD COLUMN tier int
                ALTER TABLE @t ADD COLUMN IF NOT EXISTS tier int
                ALTER TABLE @t ADD COLUMN broken int DEFAULT 1 / 0
                ALTER TABLE @t ADD COLUMN second int PRIMARY KEY
                ALTER TABLE IF EXISTS @t_nothing ADD COLUMN x int
                INSERT INTO @t VALUES (3, 'c', 30, 'gold', 2)
                INSERT INTO @t (id, note) VALUES (4, 'd')
                INSERT INTO @t (id, note, tier) VALUES (5, 'e', NULL)
                UPDATE @t SET n = n + 1 WHERE tier = 'basic' AND id = 1 RETURNING *
                INSERT INTO @t AS t (id, note) VALUES (2, 'z') ON CONFLICT (id) DO UPDATE SET note = t.tier || excluded.note RETURNING *
                CREATE MATERIALIZED VIEW @v AS SELECT tier, sum(n) FROM @t GROUP BY tier
                CREATE MATERIALIZED VIEW @v_up AS SELECT tier FROM @v
                SELECT * FROM @v ORDER BY tier
                ALTER TABLE @v ADD COLUMN x int
                ALTER TABLE @t DROP COLUMN n
                ALTER TABLE @t DROP COLUMN nothing
                ALTER TABLE @t DROP COLUMN IF EXISTS nothing
                ALTER TABLE @t DROP COLUMN note
                SELECT note FROM @t
                INSERT INTO @t VALUES (6, 60, 'gold', 3) RETURNING *
                ALTER TABLE @t ADD COLUMN note boolean
                SELECT * FROM @t a NATURAL JOIN (SELECT id FROM @t) b ORDER BY id
                SELECT * FROM @t x (a, b, c) ORDER BY a
                ALTER TABLE @t DROP COLUMN n CASCADE
                SELECT * FROM @v_up
                DELETE FROM @t WHERE price = 1.5 AND id = 4 RETURNING *
                TRUNCATE @t
                ALTER TABLE @t ADD COLUMN must int NOT NULL
                INSERT INTO @t (id) VALUES (1)
                SELECT attname FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE relname = '@v' AND attnum > 0
                SELECT column_name FROM information_schema.columns WHERE table_name = '@n' ORDER BY ordinal_position
                """.replace("@t", table)
                .replace("@v", name + "_v")
                .replace("@n", name)
                .lines()
                .toList();
        try (Client postgres = new Client(PostgresServer.shared().newDatabase())) {
            postgres.run(
                    "CREATE SCHEMA IF NOT EXISTS orders",
                    "CREATE TABLE " + table + " (id int PRIMARY KEY, note text NOT NULL, n int)",
                    "INSERT INTO " + table + " VALUES (1, 'a', 10), (2, 'b', 20)");
            for (int line = 0; line < script.size(); line++) {
                String sql = script.get(line);
                assertThat((line % 2 == 0 ? admin : other).outcome(sql)).as(sql).isEqualTo(postgres.outcome(sql));
            }
        }
    }

    @Test
    void viewsAndPreparedWritersGoOnWhileColumnsComeAndGo() throws Exception {
        admin.run("CREATE MATERIALIZED VIEW " + name + " AS SELECT count(*) AS c, sum(n) AS s FROM " + table);
        AtomicBoolean altering = new AtomicBoolean(true);
        CompletableFuture<Integer> written = CompletableFuture.supplyAsync(() -> insertWhile(altering));
        for (int round = 0; round < 5; round++) {
            admin.run("ALTER TABLE " + table + " ADD COLUMN extra int NOT NULL DEFAULT " + round);
            admin.run("UPDATE " + table + " SET extra = 7 WHERE id = 1");
            assertThat(admin.rows("SELECT id FROM " + table + " WHERE extra <> " + round))
                    .containsExactly("1");
            admin.run("ALTER TABLE " + table + " DROP COLUMN extra");
        }
        admin.run("ALTER TABLE " + table + " ADD COLUMN seen timestamptz DEFAULT now(), ADD weight int DEFAULT 2");
        altering.set(false);
        int rows = 2 + written.join();

        admin.write("UPDATE " + table + " SET weight = 3 WHERE id = 2");
        admin.run("CREATE MATERIALIZED VIEW " + name
                + "_w AS SELECT sum(weight), count(seen), min(seen) > now() - interval '1 hour' AS recent FROM "
                + table);
        assertThat(admin.value("SELECT * FROM " + name)).isEqualTo(rows + "|" + (rows + 28));
        assertThat(admin.value("SELECT * FROM " + name + "_w")).isEqualTo((2 * rows + 1) + "|" + rows + "|t");
    }

    @Test
    void statementsThatAlterOneTableAtOnceAllSucceed() {
        List<String> outcomes = Stream.of(admin, other)
                .parallel()
                .flatMap(client -> IntStream.range(0, 10)
                        .mapToObj(i -> client.outcome(
                                "ALTER TABLE " + table + " ADD " + (client.equals(admin) ? "a" : "b") + i + " int")))
                .flatMap(List::stream)
                .toList();

        assertThat(outcomes).isEmpty();
        assertThat(admin.outcome("SELECT a9, b9 FROM " + table)).hasSize(2);
    }

    private int insertWhile(AtomicBoolean altering) {
        try (PreparedStatement insert =
                other.jdbc().prepareStatement("INSERT INTO " + table + " (id, note, n) VALUES (?, 'w', 1)")) {
            int count = 0;
            while (altering.get() || count < 10) {
                insert.setInt(1, 100 + count++);
                insert.executeUpdate();
            }
            return count;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void theChangeLogAndCopyShowTheColumnsThatTheTableHasNow() throws Exception {
        admin.run("ALTER TABLE " + table + " DROP COLUMN note, ADD COLUMN tier text DEFAULT 'basic'");
        other.driver()
                .getCopyAPI()
                .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader("3,30,gold\n"));
        long position = Frontier.parse(admin.write("UPDATE " + table + " SET tier = 'gold' WHERE id = 1"))
                .position("orders");

        assertThat(other.value("SELECT old_row, new_row FROM freshet.changes('orders', " + (position - 1) + ", "
                        + position + ")"))
                .isEqualTo("{'id':'1','n':'10','tier':'basic'}|{'id':'1','n':'10','tier':'gold'}".replace('\'', '"'));
        other.run("BEGIN READ ONLY");
        assertThat(other.rows("SELECT * FROM " + table))
                .containsExactlyInAnyOrder("1|10|gold", "2|20|basic", "3|30|gold");
    }

    @Test
    void aTransactionThatInsertedEarlierCannotCommitANullIntoANewRequiredColumn() throws SQLException {
        admin.run("TRUNCATE " + table);
        other.run("BEGIN", "INSERT INTO " + table + " VALUES (1, 'a', 1)");
        admin.run("ALTER TABLE " + table + " ADD COLUMN must int NOT NULL");

        assertThat(other.error("COMMIT")).isIn("23502", "40001");
        assertThat(admin.rows("SELECT * FROM " + table)).isEmpty();
    }

    @Test
    void aWholeRowGainsAnAddedColumnButAStarDoesNot() throws SQLException {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE orders.growing (id int PRIMARY KEY)",
                    "INSERT INTO orders.growing VALUES (1)",
                    "CREATE MATERIALIZED VIEW grown AS SELECT to_jsonb(g)::text || to_jsonb(s)::text AS j"
                            + " FROM orders.growing g, (SELECT * FROM orders.growing) s",
                    "ALTER TABLE orders.growing ADD COLUMN n int DEFAULT 7");
            TestCluster.await(
                    "the view has the column",
                    () -> TestCluster.shared()
                            .psql("TABLE grown")
                            .succeeded()
                            .equals("{\"n\": 7, \"id\": 1}{\"id\": 1}"));
        }
    }
}
