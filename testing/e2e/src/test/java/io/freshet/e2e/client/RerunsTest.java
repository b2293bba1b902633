package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that arrive together with their commit never conflict, land once, and are answered once. */
class RerunsTest {
    private static final int ROUNDS = 8;
    private static final String BUMP = "UPDATE orders.contested SET n = n + 1 WHERE id = 1";
    private static final String READ = "SELECT n FROM orders.contested WHERE id = 1";
    private static final String LONG_READ =
            "SELECT n, repeat('x', 1000) FROM orders.contested, generate_series(1, 400) WHERE id = 1";
    private static final String NAP = "SELECT pg_sleep(0.02)";

    private Client client;

    @BeforeEach
    void create() throws SQLException {
        client = Client.simple(1);
        client.run(
                "CREATE TABLE IF NOT EXISTS orders.contested (id int PRIMARY KEY, n bigint)",
                "CREATE TABLE IF NOT EXISTS shipments.contestants (id int PRIMARY KEY)",
                "TRUNCATE orders.contested",
                "INSERT INTO orders.contested SELECT n, 0 FROM generate_series(1, 1000) n",
                "SET statement_timeout = '30s'");
    }

    @AfterEach
    void close() throws SQLException {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; " + BUMP + " RETURNING n; COMMIT",
                "BEGIN ISOLATION LEVEL SERIALIZABLE; " + READ + "; " + NAP + "; " + READ + "; " + BUMP + "; COMMIT",
                LONG_READ + "; " + NAP + "; " + BUMP,
                "SELECT n FROM orders.contested c JOIN shipments.contestants USING (id) WHERE c.id = 1; " + NAP + "; "
                        + BUMP,
                "PREPARE p AS " + BUMP + " RETURNING n; EXECUTE p; DEALLOCATE p; SELECT pg_sleep(0.02)",
                "UPDATE orders.contested SET n = 1 WHERE id = 2; COMMIT; " + BUMP
                        + " RETURNING n; SELECT pg_sleep(0.02)",
                "UPDATE orders.contested c SET n = c.n + v.more FROM (VALUES (1, 1)) v (id, more) WHERE c.id = v.id",
                "UPDATE orders.contested SET n = (SELECT max(n) + 1 FROM orders.contested) WHERE id = 1"
            })
    void aQueryString(String text) throws Exception {
        int others;
        try (Rivals rivals = new Rivals(BUMP, Integer.MAX_VALUE)) {
            for (int round = 0; round < ROUNDS; round++) {
                client.run(text);
            }
            others = rivals.stop();
        }
        assertThat(client.value("SELECT n FROM orders.contested WHERE id = 1")).isEqualTo("" + (others + ROUNDS));
    }

    @Test
    void aPipeline() throws Exception {
        int others;
        try (Wire wire = WireScripts.toGateway();
                Rivals rivals = new Rivals(BUMP, Integer.MAX_VALUE)) {
            for (int round = 0; round < ROUNDS; round++) {
                wire.transcript().clear();
                wire.parse("bump" + round, BUMP + " RETURNING n")
                        .bind("", "bump" + round)
                        .execute("", 0)
                        .run("SELECT pg_sleep(0.02)")
                        .sync()
                        .await("Z");
                assertThat(wire.transcript().stream().map(line -> line.substring(0, 1)))
                        .containsExactly("1", "2", "D", "C", "1", "2", "T", "D", "C", "Z");
            }
            others = rivals.stop();
        }
        assertThat(client.value("SELECT n FROM orders.contested WHERE id = 1")).isEqualTo("" + (others + ROUNDS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT n FROM orders.contested WHERE id = 1", BUMP + " RETURNING n"})
    void aPipelineWithAFlush(String first) throws Exception {
        try (Wire wire = WireScripts.toGateway();
                Rivals _ = new Rivals(BUMP, Integer.MAX_VALUE)) {
            for (int round = 0; round < ROUNDS; round++) {
                wire.transcript().clear();
                wire.run(first)
                        .add('H')
                        .run("SELECT pg_sleep(0.02)")
                        .run(BUMP)
                        .sync()
                        .await("Z");
                assertThat(wire.transcript()).endsWith("C UPDATE 1 ", "Z I");
            }
        }
    }

    @Test
    void aPipelineThatReadsMuchFirst() throws Exception {
        try (Wire wire = WireScripts.toGateway();
                Rivals _ = new Rivals(BUMP, Integer.MAX_VALUE)) {
            for (int round = 0; round < ROUNDS; round++) {
                wire.transcript().clear();
                wire.run(LONG_READ).run(NAP).run(READ).run(BUMP).sync().await("Z");
                assertThat(wire.transcript()).endsWith("C UPDATE 1 ", "Z I");
            }
        }
    }

    @Test
    void aBlocksReadsConflictOnlyOnceItWritesToTheirSource() throws SQLException {
        try (Client other = Client.simple(1)) {
            client.run("BEGIN", READ, "SAVEPOINT s");
            for (int round = 1; round <= 2; round++) {
                other.run(BUMP);
                assertThat(client.value(READ)).isEqualTo("" + round);
            }
            client.run("ROLLBACK TO s");
            assertThatThrownBy(() -> client.run(BUMP, "COMMIT"))
                    .extracting("SQLState")
                    .isEqualTo("40001");
            assertThat(other.value(READ)).isEqualTo("2");
        }
    }

    @Test
    void aFlushAmongQueriesIsNotPutOff() throws Exception {
        try (Wire wire = WireScripts.toGateway()) {
            long start = System.nanoTime();
            wire.run("SELECT 1").add('H').run("SELECT pg_sleep(20)").sync().await("C");
            assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(10));
        }
    }

    @Test
    void aBlockWhoseBeginCameOnItsOwn() throws Exception {
        int others;
        try (Rivals rivals = new Rivals(BUMP, Integer.MAX_VALUE)) {
            for (int round = 0; round < ROUNDS; round++) {
                client.run("BEGIN ISOLATION LEVEL SERIALIZABLE", "SET application_name = 'round" + round + "'");
                client.run(BUMP + " RETURNING n; SELECT pg_sleep(0.02); COMMIT AND CHAIN");
                assertThat(client.value("SHOW transaction_isolation")).isEqualTo("serializable");
                client.run("ROLLBACK");
                assertThat(client.value("SHOW application_name")).isEqualTo("round" + round);
            }
            others = rivals.stop();
        }
        assertThat(client.value("SELECT n FROM orders.contested WHERE id = 1")).isEqualTo("" + (others + ROUNDS));
    }

    @Test
    void aPipelineWhoseBeginHadAPortal() throws Exception {
        try (Wire wire = WireScripts.toGateway();
                Rivals _ = new Rivals(BUMP, Integer.MAX_VALUE)) {
            for (int round = 0; round < ROUNDS; round++) {
                wire.run("BEGIN").sync().await("Z");
                wire.run(BUMP + " RETURNING n")
                        .run("SELECT pg_sleep(0.02)")
                        .run("COMMIT")
                        .sync();
                assertThat(wire.await("Z").transcript()).endsWith("C COMMIT ", "Z I");
            }
        }
    }

    @Test
    void aWriteIsPlannedAgainForATableThatWasMadeAgain() throws Exception {
        client.run("CREATE TABLE orders.remade (id int PRIMARY KEY)");
        try (Wire wire = WireScripts.toGateway()) {
            // The write is planned now, and waits in the gateway for its Sync.
            wire.run("INSERT INTO orders.remade VALUES (1)").await("");
            client.run(
                    "SELECT pg_sleep(0.3)",
                    "DROP TABLE orders.remade; CREATE TABLE orders.remade (id int PRIMARY KEY)");
            assertThat(wire.sync().await("Z").transcript()).endsWith("C INSERT 0 1 ", "Z I");
        }
        assertThat(client.value("TABLE orders.remade")).isEqualTo("1");
    }

    @Test
    void whatAClientHasSeenIsNeverTakenBack() throws Exception {
        try (Wire wire = WireScripts.toGateway()) {
            wire.run(BUMP + " RETURNING n").add('H').await("C");
            client.run(BUMP);
            assertThat(wire.sync().await("Z").transcript()).endsWith("E 40001", "Z I");
        }
    }
}
