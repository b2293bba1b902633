package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A serial number is given once, whatever becomes of its row. */
class SerialKeysSimulationTest {
    private static final String TAKE = "INSERT INTO a.ticket DEFAULT VALUES RETURNING id";

    /** Enough statements for the primary to keep a workspace. */
    private static final String LONG = "UPDATE a.other SET id = 0 WHERE id = 0;".repeat(10);

    private Simulation sim;
    private SqlGateways gateways;
    private SqlClient one;
    private SqlClient two;

    private void start(long seed, String type) {
        Scenario scenario = new Scenario(seed);
        scenario.loaded = false;
        sim = scenario.sim;
        gateways = new SqlGateways(scenario);
        one = SqlClient.patient(sim, gateways, "gateway-1");
        two = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(one, "CREATE TABLE a.ticket (id " + type + " PRIMARY KEY); CREATE TABLE a.other (id int PRIMARY KEY)");
    }

    @Test
    void theViewsOfSequencesListAKeysSequence() {
        start(1, "smallserial");

        assertThat(one.run("""
                SELECT concat_ws(' ', schemaname, sequencename, p.data_type, max_value, s.data_type, numeric_precision)
                FROM pg_sequences p JOIN information_schema.sequences s ON sequence_name = sequencename""").value()).isEqualTo("a ticket_id_seq smallint 32767 smallint 16");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("ddl.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noTwoCommitsHaveOneNumber(long seed) {
        start(seed, "serial");
        List<SqlClient> clients = List.of(one, two);
        List<String> committed = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            List<SqlClient.Answer> taken = new ArrayList<>();
            for (SqlClient client : clients) {
                taken.add(client.run("BEGIN; " + (sim.random().nextBoolean() ? LONG : "") + TAKE));
                if (sim.random().nextInt(4) > 0) {
                    client.run(
                            "DELETE FROM a.ticket WHERE id = " + taken.getLast().value());
                }
            }
            for (int i = 0, first = sim.random().nextInt(2); i < 2; i++) {
                SqlClient.Answer commit = clients.get(i ^ first).run("COMMIT; SELECT 1");
                assertThat(commit.state()).isIn(null, "40001");
                if (commit.succeeded()) {
                    committed.add(taken.get(i ^ first).value());
                }
            }
            if (sim.random().nextInt(10) == 0) {
                restartSource();
            }
        }

        assertThat(committed).hasSizeGreaterThanOrEqualTo(30).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        smallserial | generate_series(1, 20000)                                    | 20001
        smallserial | generate_series(1, 32767) n WHERE n <> 31000                 | 31000
        serial      | generate_series(1, 40000)                                    | 40001
        """)
    void theNextNumberIsTheFirstThatIsFree(String type, String keys, String next) {
        start(1, type);
        succeed(one, "INSERT INTO a.ticket SELECT * FROM " + keys);

        assertThat(succeed(two, TAKE)).isEqualTo(next);
    }

    @Test
    void restartIdentityCommitsOrRollsBackWithItsTransaction() {
        start(1, "serial");
        String restart = "TRUNCATE a.other, a.ticket RESTART IDENTITY; ";
        succeed(one, "INSERT INTO a.ticket VALUES (DEFAULT), (DEFAULT); TRUNCATE a.ticket CONTINUE IDENTITY");
        assertThat(succeed(one, "BEGIN; " + restart + TAKE + "; ROLLBACK")).isEqualTo("1");
        succeed(one, "BEGIN; SAVEPOINT s; " + restart + TAKE + "; ROLLBACK TO s");
        assertThat(succeed(one, TAKE + "; COMMIT")).isEqualTo("3");

        assertThat(succeed(one, restart + TAKE)).isEqualTo("1");
        assertThat(succeed(two, TAKE)).isEqualTo("2");
        succeed(one, "DELETE FROM a.ticket");
        succeed(one, restart);
        restartSource();
        assertThat(succeed(two, TAKE)).isEqualTo("1");
    }

    @Test
    void aBigTableRestartsWithItsRowsWheneverItsPrimaryDies() {
        start(1, "serial");
        for (int millis = 0; millis < 40; millis += 8) {
            succeed(one, "INSERT INTO a.ticket SELECT FROM generate_series(1, 3000)");
            List<SqlClient.Answer> answers = new ArrayList<>();
            one.query("TRUNCATE a.ticket RESTART IDENTITY", answers::add);
            sim.runFor(ofMillis(millis));
            restartSource();
            sim.runUntil(() -> !answers.isEmpty());

            assertThat(succeed(two, "BEGIN; " + TAKE + " = 1; ROLLBACK"))
                    .isEqualTo(succeed(two, "SELECT count(*) = 0 FROM a.ticket"));
        }
    }

    @Test
    void onlyTheOwnerMayRestartTheNumbers() {
        start(1, "serial");
        succeed(one, "CREATE ROLE cleaner; GRANT TRUNCATE ON a.ticket TO cleaner");
        succeed(one, "SET ROLE cleaner");
        succeed(one, "TRUNCATE a.ticket");

        assertThat(one.run("TRUNCATE a.ticket RESTART IDENTITY").state()).isEqualTo("42501");
    }

    private void restartSource() {
        List.of("a-1", "a-2", "a-3").forEach(voter -> sim.node(voter).restart());
        sim.runFor(ofSeconds(3));
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
