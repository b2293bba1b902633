package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that decide what to write by what a view says. {@link Registrars} generates more of them. */
class SerializableSimulationTest {
    private static final String BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE; ";
    private static final String NOTE = "INSERT INTO a.notes VALUES (1)";
    private static final String BOOK = "INSERT INTO a.seats SELECT count + 1 FROM taken";

    private final Scenario scenario = new Scenario(1);
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient client = SqlClient.patient(scenario.sim, gateways, "gateway-1");
    private final SqlClient other = SqlClient.patient(scenario.sim, gateways, "gateway-2");
    private int lastSeat;

    @BeforeEach
    void define() {
        scenario.loaded = false;
        for (String table : new String[] {"a.seats", "a.notes", "a.busy", "b.far"}) {
            succeed(other, "CREATE TABLE " + table + " (id int PRIMARY KEY)");
        }
        succeed(other, "CREATE MATERIALIZED VIEW taken AS SELECT count(*) FROM a.seats");
        succeed(other, "CREATE MATERIALIZED VIEW distant AS TABLE b.far");
        succeed(other, "SELECT FROM taken, distant");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO a.seats VALUES (1)",
                "INSERT INTO a.seats SELECT generate_series(1, 9000)",
                "DROP TABLE a.seats CASCADE"
            })
    void aChangeBehindAViewIsAConflictUpToTheCommit(String change) {
        for (String more : new String[] {"", "; DELETE FROM a.notes WHERE id = 2".repeat(9)}) {
            succeed(client, BEGIN + "TABLE taken; " + NOTE + more);
            succeed(other, change);
            assertThat(client.run("COMMIT").state()).isEqualTo("40001");
            succeed(other, "DROP TABLE IF EXISTS a.seats CASCADE; CREATE TABLE a.seats (id int PRIMARY KEY)");
            succeed(other, "CREATE MATERIALIZED VIEW taken AS SELECT count(*) FROM a.seats");
            succeed(other, "TABLE taken");
        }
    }

    @Test
    void soItIsForABigTransactionAndForOneWithDdl() {
        for (String write : new String[] {
            "INSERT INTO a.notes SELECT generate_series(1, 9000)",
            "CREATE TABLE a.fresh (id int PRIMARY KEY); " + NOTE,
            "CREATE TABLE a.fresh (id int PRIMARY KEY); INSERT INTO a.fresh VALUES (1)",
            "DROP TABLE a.seats CASCADE"
        }) {
            succeed(client, BEGIN + "TABLE taken; " + write);
            succeed(other, "INSERT INTO a.seats VALUES (" + ++lastSeat + ")");
            assertThat(client.run("COMMIT").state()).as(write).isEqualTo("40001");
        }
    }

    @Test
    void aViewsErrorCountsAsARead() {
        succeed(client, BEGIN + "SAVEPOINT s");
        assertThat(client.run("SELECT FROM taken WHERE 1 / count = 1").state()).isEqualTo("22012");
        succeed(other, "INSERT INTO a.seats VALUES (1)");

        for (int tries = 0; tries < 2; tries++) {
            assertThat(client.run("ROLLBACK TO s; " + NOTE).state()).isEqualTo("40001");
        }
    }

    @Test
    void changesOfOtherTablesAreNoConflict() {
        succeed(client, BEGIN + "TABLE taken");
        succeed(other, "INSERT INTO a.busy SELECT generate_series(1, 9000)");
        for (int first = 10_000; first < 200_000; first += 2000) {
            succeed(other, "INSERT INTO a.busy SELECT generate_series(%d, %d)".formatted(first, first + 1999));
        }
        succeed(client, BOOK + "; TABLE taken");
        succeed(client, "COMMIT");
    }

    @Test
    void aTransactionThatOnlyReadsIsNeitherRefusedNorInConflict() {
        succeed(client, BEGIN + "TABLE taken; TABLE distant; TABLE b.far");
        succeed(other, "INSERT INTO a.seats VALUES (1)");
        succeed(client, "TABLE taken; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE b.far; " + NOTE,
                "TABLE distant; " + NOTE,
                NOTE + "; TABLE b.far",
                NOTE + "; TABLE distant",
                "INSERT INTO a.notes TABLE distant",
                "SAVEPOINT s; DELETE FROM b.far; ROLLBACK TO s; " + NOTE,
                "DECLARE c CURSOR FOR SUBSCRIBE taken; FETCH 1 FROM c; " + NOTE,
                NOTE + "; DECLARE c CURSOR FOR SUBSCRIBE taken",
                "SELECT count(*) FROM freshet.changes('a', 0, 99); " + NOTE,
                "INSERT INTO a.notes SELECT count(*) FROM freshet.changes('a', 0, 99)"
            })
    void aWriterMayNotUseAnotherSourceOrAStream(String statements) {
        assertThat(client.run(BEGIN + statements).state()).isEqualTo("0A000");
        succeed(client, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + statements + "; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO a.notes TABLE taken", BEGIN + "TABLE taken; " + NOTE + "; COMMIT"})
    void whatArrivesWithItsCommitGetsThroughThoughTheViewsTableIsBusy(String statements) {
        succeed(client, "SET default_transaction_isolation = serializable");
        keepBooking();
        succeed(client, statements);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN; %s; COMMIT", "%s; SELECT 1", "%s"})
    void aWriterSeesItsSessionsCommitsInViews(String frame) {
        for (int note = 1; note <= 20; note++) {
            succeed(client, "INSERT INTO a.seats VALUES (" + note + ")");
            succeed(client, frame.formatted("INSERT INTO a.notes TABLE taken"));
        }
        assertThat(succeed(client, "SELECT sum(id) FROM a.notes")).isEqualTo("210");
    }

    @Test
    void aViewWaitsOnlyInATransactionAndForCommitsThatCanChangeIt() {
        scenario.sim.network().isolate(scenario.sim.config().names(Role.WORKER));
        client.waiting(Duration.ofSeconds(1));
        succeed(client, NOTE);
        succeed(client, "BEGIN; TABLE taken; COMMIT");
        succeed(client, "INSERT INTO a.seats VALUES (1)");
        assertThat(succeed(client, "TABLE taken")).isEqualTo("0");

        assertThat(client.run("SET statement_timeout = 500; BEGIN; TABLE taken").state())
                .isEqualTo("57014");
    }

    private void keepBooking() {
        other.query("INSERT INTO a.seats VALUES (" + ++lastSeat + ")", answer -> {
            assertThat(answer.state()).isNull();
            keepBooking();
        });
    }

    private static String succeed(SqlClient who, String sql) {
        SqlClient.Answer answer = who.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
