package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which source a transaction writes to, and how much it may read there. A request may return a megabyte. */
class TransactionsSimulationTest {
    /** Each of its scans returns 0.6 MB. It gives 0 if they all saw one state. */
    private static final String THREE_SCANS = """
            SELECT sum(x.n - y.n) + sum(y.n - z.n) FROM a.wide x JOIN a.wide y USING (id, pad) JOIN a.wide z USING (id, pad)
            WHERE y.n > -1 AND z.n > -2""";

    private final Scenario scenario =
            new Scenario(1, 1, config -> config.withSetting("source.transaction_bytes", 1 << 20));
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient one = SqlClient.patient(scenario.sim, gateways, "gateway-1");
    private final SqlClient two = SqlClient.patient(scenario.sim, gateways, "gateway-2");

    @BeforeEach
    void define() {
        scenario.loaded = false;
        gateways.run(
                "CREATE TABLE a.wide (id int PRIMARY KEY, n int, pad text); CREATE TABLE b.notes (id int PRIMARY KEY)");
    }

    private static String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }

    @Test
    void aWriteThatWasRolledBackTiesTheTransactionToNoSource() {
        succeed(one, "BEGIN; SAVEPOINT s; INSERT INTO a.wide VALUES (1); ROLLBACK TO s");
        succeed(one, "INSERT INTO b.notes VALUES (1); SAVEPOINT t; ROLLBACK TO t");
        assertThat(one.run("INSERT INTO a.wide VALUES (2)").state()).isEqualTo("0A000");
        succeed(one, "ROLLBACK TO s; INSERT INTO a.wide VALUES (3); ROLLBACK TO s; INSERT INTO b.notes VALUES (4)");
        assertThat(succeed(one, "SELECT count(*) FROM a.wide")).isEqualTo("0");
        assertThat(succeed(one, "COMMIT; SHOW freshet.last_commit")).startsWith("b:");
        assertThat(succeed(two, "SELECT count(*) FROM a.wide")).isEqualTo("0");
        assertThat(succeed(two, "SELECT sum(id) FROM b.notes")).isEqualTo("4");
    }

    @Test
    void whatWasReadOfTheNextSourceMeanwhileMustStillHold() {
        succeed(one, "BEGIN; SAVEPOINT s; INSERT INTO a.wide VALUES (1)");
        succeed(one, "SELECT count(*) FROM a.wide JOIN b.notes USING (id); ROLLBACK TO s");
        succeed(two, "INSERT INTO b.notes VALUES (1)");
        assertThat(one.run("INSERT INTO b.notes VALUES (2); COMMIT").state()).isEqualTo("40001");
    }

    private void fill() {
        succeed(one, "INSERT INTO a.wide SELECT id, 0, repeat('x', 200) FROM generate_series(1, 3000) id");
    }

    @ParameterizedTest
    @CsvSource({"BEGIN", "BEGIN; UPDATE a.wide SET n = 1 WHERE id = 1"})
    void eachScanOfAQueryInABlockMayReturnTheMost(String before) {
        fill();
        succeed(one, before);
        assertThat(succeed(one, THREE_SCANS)).isEqualTo("0");
        succeed(one, "UPDATE a.wide SET n = 2 WHERE id = 2; COMMIT");
        assertThat(succeed(two, "SELECT max(n) FROM a.wide")).isEqualTo("2");
    }

    @Test
    void aLoneQueryOfBigScansSeesOneStateAndNeverConflicts() {
        fill();
        keepWriting();
        for (int round = 0; round < 3; round++) {
            assertThat(succeed(one, THREE_SCANS)).isEqualTo("0");
        }
        long before = Long.parseLong(succeed(one, "SELECT sum(n) FROM a.wide"));
        scenario.sim.runFor(Duration.ofSeconds(1));
        assertThat(Long.parseLong(succeed(one, "SELECT sum(n) FROM a.wide")))
                .as("writers go on")
                .isGreaterThan(before + 10);
    }

    private void keepWriting() {
        two.query("UPDATE a.wide SET n = n + 1 WHERE id = 1", answer -> {
            assertThat(answer.state()).isNull();
            keepWriting();
        });
    }
}
