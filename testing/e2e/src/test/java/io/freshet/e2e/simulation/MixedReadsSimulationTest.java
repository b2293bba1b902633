package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Node;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A block reads a table alone, which its primary answers, and in a join, which its replicas answer at the block's moment. */
class MixedReadsSimulationTest {
    private static final String ALONE = "SELECT v FROM a.kept WHERE id = ";
    private static final String JOINED = "SELECT v FROM a.kept, b.one WHERE id = ";
    private static final String BUMP = "UPDATE a.kept SET v = v + 1 WHERE id = ";
    private static final String NAP = "SELECT pg_sleep(0.1); ";
    private static final String TAKE_MOMENT = "SELECT * FROM b.one, a.notes";

    private final Scenario scenario = new Scenario(1);
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient block = SqlClient.patient(scenario.sim, gateways, "gateway-1");
    private final SqlClient other = SqlClient.patient(scenario.sim, gateways, "gateway-2");

    @BeforeEach
    void begin() {
        scenario.loaded = false;
        succeed("CREATE TABLE a.kept (id int PRIMARY KEY, v int, gap int); INSERT INTO a.kept VALUES (1, 0), (2, 0)");
        succeed("CREATE TABLE a.notes (n int PRIMARY KEY)");
        succeed("CREATE TABLE b.one (k int PRIMARY KEY); INSERT INTO b.one VALUES (1)");
        succeed("CREATE MATERIALIZED VIEW ones AS TABLE b.one");
        succeed("TABLE ones");
        succeed("BEGIN ISOLATION LEVEL REPEATABLE READ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; SET TRANSACTION READ ONLY"})
    void aJoinDoesNotShowAChangeOfWhatWasReadAlone(String then) {
        succeed(ALONE + 1 + then);
        change(BUMP + 1);
        conflict(JOINED + 1);
    }

    @Test
    void aReadAloneDoesNotShowAChangeSinceAJoin() {
        succeed(JOINED + 1 + "; SAVEPOINT s");
        change("UPDATE a.kept SET v = v + 1");
        conflict(ALONE + 2);
        succeed("ROLLBACK TO s");
        conflict(ALONE + 1);
    }

    @Test
    void aJoinDoesNotGoBackBehindAReadAlone() {
        succeed(TAKE_MOMENT);
        change(BUMP + 1);
        assertThat(succeed(ALONE + 1)).isEqualTo("1");
        conflict(JOINED + 1);
    }

    @Test
    void aRowThatHasChangedBackIsNotShownInBetween() {
        succeed(ALONE + "1");
        change(BUMP + 1);
        List<String> workers = scenario.sim.config().names(Role.WORKER);
        scenario.sim.network().isolate(workers);
        change("INSERT INTO b.one VALUES (2)");
        List<SqlClient.Answer> answers = new ArrayList<>();
        block.query("TABLE ones; " + JOINED + "1", answers::add);
        scenario.sim.runFor(Duration.ofMillis(300));
        change("UPDATE a.kept SET v = 0");
        assertThat(answers).isEmpty();
        scenario.sim.network().heal();
        scenario.sim.runUntil(() -> !answers.isEmpty());

        assertThat(answers.getFirst().state()).isEqualTo("40001");
    }

    @Test
    void aTableThatWasMadeAgainIsNotShownEmpty() {
        succeed(JOINED + 1);
        change("DROP TABLE a.kept; CREATE TABLE a.kept (id int PRIMARY KEY, v int)");
        conflict(ALONE + 1);
    }

    @Test
    void whatAnUndoneWriteWasToldCounts() {
        succeed("SAVEPOINT s; " + BUMP + "1 RETURNING v; ROLLBACK TO s; INSERT INTO b.one VALUES (2)");
        change(BUMP + 1);
        conflict(JOINED + 1);
    }

    @Test
    void readsThatAreTooManyToListCount() {
        succeed(String.join(" UNION ALL ", Collections.nCopies(50, ALONE + 2))
                .concat(";")
                .repeat(90));
        succeed(ALONE + 1);
        change(BUMP + 1);
        conflict(JOINED + 1);
    }

    @Test
    void answersThatAllHeldAtTheMomentAreNoConflict() {
        succeed(ALONE + 2);
        succeed(JOINED + 1);
        change(BUMP + 1);
        assertThat(succeed(ALONE + 2)).isEqualTo("0");
        assertThat(succeed(JOINED + 1)).isEqualTo("0");
        succeed("INSERT INTO b.one VALUES (2); COMMIT");
    }

    @Test
    void answersThatAllHoldStillAreNoConflict() {
        succeed(JOINED + 1);
        change(BUMP + 2);
        assertThat(succeed(ALONE + 2)).isEqualTo("1");
        assertThat(succeed(JOINED + 1)).isEqualTo("0");
        succeed(BUMP + "1; COMMIT");
    }

    @Test
    void aReadThatThePrimaryHasCheckedStillGuardsAWrite() {
        succeed(JOINED + 1);
        change(BUMP + 2);
        succeed("SAVEPOINT s; " + ALONE + "2; ROLLBACK TO s");
        change(BUMP + 1);
        conflict("INSERT INTO a.notes VALUES (1); COMMIT");
    }

    @Test
    void aBlockWhoseAnswersHaveChangedReadsOnWhereTheyLastHeld() {
        succeed(ALONE + 1);
        change("INSERT INTO a.kept VALUES (3, 0), (4, 0)");
        succeed(ALONE + "4; SAVEPOINT s");
        change("UPDATE a.kept SET v = 1 WHERE id <> 2");

        assertThat(succeed(ALONE + 2)).isEqualTo("0");
        assertThat(succeed("SELECT count(*) FROM a.notes")).isEqualTo("0");
        assertThat(succeed(ALONE + 1)).isEqualTo("0");
        assertThat(succeed(ALONE + 3)).isEqualTo("0");
        assertThat(succeed("SELECT count(*) FROM a.kept x JOIN a.kept y USING (v)"))
                .isEqualTo("16");
        for (String later : List.of("TABLE b.one", JOINED + 3, "TABLE ones", BUMP + 2)) {
            conflict(later);
            succeed("ROLLBACK TO s");
        }
        succeed("COMMIT");
    }

    @Test
    void suchABlockSeesNeitherErrorsOfLaterRowsNorLaterTables() {
        succeed(ALONE + "1; SAVEPOINT s");
        change("UPDATE a.kept SET v = 1");
        assertThat(succeed("SELECT count(*) FROM a.kept WHERE 1 / (1 - v) > 0")).isEqualTo("2");
        change("DROP TABLE a.notes; CREATE TABLE a.notes (n int PRIMARY KEY)");
        conflict("TABLE a.notes");
    }

    @Test
    void norDoesItGoBackBehindALimitsError() {
        succeed(ALONE + "1; SAVEPOINT s");
        change("UPDATE a.kept SET v = 2000000000 WHERE id = 2");
        assertThat(block.run("SELECT FROM a.kept WHERE repeat('x', v) <> ''").state())
                .isEqualTo("54000");
        change(BUMP + 1);
        conflict("ROLLBACK TO s; " + ALONE + 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT FROM a.kept WHERE repeat('x', v * 100) <> ''", "UPDATE a.kept SET body = repeat('x', v)"
            })
    void aLimitsErrorHoldsForAsLongAsItsRowDoes(String failing) {
        change("ALTER TABLE a.kept ADD body text");
        change("UPDATE a.kept SET v = 17000000 WHERE id = 2");
        succeed("INSERT INTO a.notes VALUES (1); SAVEPOINT s");
        assertThat(block.run(failing).state()).isEqualTo("54000");
        succeed("ROLLBACK TO s; INSERT INTO a.notes VALUES (2)");
        change("UPDATE a.kept SET v = 5 WHERE id = 2");
        conflict(failing);
    }

    @Test
    void norDoesItGoBackBehindAnErrorThatItWasGiven() {
        succeed(ALONE + "1; SAVEPOINT s");
        change(BUMP + 2);
        assertThat(block.run("SELECT FROM a.kept WHERE 1 / (1 - v) > 0").state())
                .isEqualTo("22012");
        change(BUMP + 1);
        conflict("ROLLBACK TO s; " + ALONE + 2);
    }

    @Test
    void anErrorOfAnotherSourceMustFitOneStateToo() {
        String divide = "SELECT FROM b.one WHERE 1 / (k - 1) > 0";
        succeed(ALONE + "1; SAVEPOINT s");
        assertThat(block.run(divide).state()).isEqualTo("22012");
        change(BUMP + 1);
        conflict("ROLLBACK TO s; " + divide);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        TABLE shown                                 | a.kept
        TABLE a.kept                                | shown
        TABLE a.kept                                | shown, b.one
        TABLE shown; INSERT INTO a.notes VALUES (1) | a.kept
        TABLE shown; INSERT INTO a.notes VALUES (1) | a.kept, ones
        SELECT v FROM a.kept, b.one                 | a.kept
        """)
    void soMustOneOfAViewOrOfItsTable(String first, String from) {
        change(BUMP + 1);
        change("CREATE MATERIALIZED VIEW shown AS TABLE a.kept");
        change("TABLE shown");
        succeed(first + "; SAVEPOINT s");
        String divide = "SELECT FROM " + from + " WHERE id = %d AND 1 / v = 1";
        assertThat(block.run(divide.formatted(2)).state()).isEqualTo("22012");
        succeed("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + first);
        change("UPDATE a.kept SET v = 0");
        conflict(divide.formatted(1));
    }

    @ParameterizedTest
    @CsvSource({"READ COMMITTED, 2", "READ COMMITTED, 1", "REPEATABLE READ, 2", "REPEATABLE READ, 1"})
    void aJoinThatFailedStopsALaterWriteOnlyIfItsRowHasChanged(String level, int changed) {
        succeed("SET TRANSACTION ISOLATION LEVEL " + level + "; SAVEPOINT s");
        assertThat(block.run("SELECT FROM (SELECT id FROM a.kept WHERE id = 1 AND 1 / v = 1) k, b.one")
                        .state())
                .isEqualTo("22012");
        change(BUMP + changed);

        assertThat(block.run("ROLLBACK TO s; " + BUMP + "1; COMMIT").state()).isEqualTo(changed == 1 ? "40001" : null);
    }

    @Test
    void soMustOneOfAnyOtherClass() {
        succeed(ALONE + 1);
        change(BUMP + 1);
        change("INSERT INTO b.one VALUES (2000000000)");
        conflict("SELECT FROM b.one WHERE repeat('x', k) <> ''");
    }

    @Test
    void aQueryStringReadsAViewAndThenManyBusyRows() {
        succeed("ROLLBACK; INSERT INTO a.kept SELECT generate_series(3, 24), 0");
        for (int id = 1; id <= 24; id++) {
            repeatSlowly(SqlClient.patient(scenario.sim, gateways, "gateway-2"), BUMP + id);
        }
        String reads =
                IntStream.rangeClosed(1, 24).mapToObj(id -> ALONE + id + "; ").collect(Collectors.joining());

        succeed("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE ones; " + NAP + reads
                + "INSERT INTO a.notes VALUES (1); COMMIT");
    }

    /** A history that has outgrown memory can't be rolled back in part. */
    @Test
    void anUpsertOfManyRowsRemembersItsStatementsOnce() {
        succeed("SAVEPOINT s; INSERT INTO a.kept SELECT generate_series(k, 90000) FROM ones ON CONFLICT DO NOTHING");
        succeed("ROLLBACK TO s");
    }

    @Test
    void aPlainBlockSeesTheLatest() {
        succeed("ROLLBACK; BEGIN; " + JOINED + 1);
        change(BUMP + 1);
        assertThat(succeed(ALONE + 1)).isEqualTo("1");
        change(BUMP + 1);
        assertThat(succeed(JOINED + 1)).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                JOINED + "1; " + NAP + ALONE + "1; INSERT INTO a.notes VALUES (1)",
                JOINED + "1; " + NAP + ALONE + "1; INSERT INTO b.one VALUES (2)",
                "TABLE ones; " + NAP + JOINED + "1; INSERT INTO a.notes VALUES (1)",
                "TABLE ones; " + NAP + "UPDATE a.kept SET v = v + k FROM b.one WHERE id = k"
            })
    void aQueryStringCommitsThoughItsRowsKeepChanging(String statements) {
        succeed("ROLLBACK");
        change(BUMP + 1);
        keepBumping();
        succeed("BEGIN ISOLATION LEVEL REPEATABLE READ; " + statements + "; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO a.notes SELECT v - sum FROM a.kept, total WHERE id = 1 RETURNING n",
                "INSERT INTO a.kept SELECT 1, sum FROM total ON CONFLICT (id) DO UPDATE SET v = kept.v - excluded.v RETURNING v",
                "UPDATE a.kept SET gap = sum FROM total WHERE id = 1 RETURNING v - gap",
                "INSERT INTO a.kept SELECT 1, 0, sum FROM total ON CONFLICT (id) DO UPDATE SET gap = excluded.gap RETURNING v - gap"
            })
    void aWriteNeverJoinsATableWithAnOlderViewOfItsSource(String gap) {
        change("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM a.kept");
        succeed("TABLE total");
        change(BUMP + 1);
        conflict(gap);
        succeed("ROLLBACK");

        succeed(BUMP + 1);
        assertThat(succeed(gap)).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "INSERT INTO a.notes VALUES (1); "})
    void aTableIsNotShownAheadOfAView(String write) {
        succeed(write + "TABLE ones");
        change(BUMP + 1);

        assertThat(succeed(ALONE + "2")).isEqualTo("0");
        conflict(ALONE + "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE ones", "TABLE b.one"})
    void neitherAViewNorAnotherSourceIsShownAheadOfATable(String later) {
        succeed(ALONE + "1");
        change(BUMP + 1);
        change("INSERT INTO b.one VALUES (2)");

        conflict(later);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ones", "b.one"})
    void anUpsertConflictsOnlyOverItsOwnKeys(String from) {
        String upsert = "INSERT INTO a.kept SELECT id, k FROM " + from
                + ", generate_series(%d, %d) id ON CONFLICT (id) DO UPDATE SET v = kept.v + excluded.v";
        succeed("ROLLBACK");
        change(BUMP + 1);
        keepBumping();
        for (int last : List.of(2, 9000)) {
            succeed("BEGIN; TABLE a.notes");
            succeed(upsert.formatted(2, last));
            succeed("COMMIT");
        }
        succeed(upsert.formatted(1, 2));

        assertThat(succeed("SELECT sum(v) FROM a.kept WHERE id > 1")).isEqualTo("9001");
    }

    @Test
    void aDeletedRowDoesNotComeBackFromAView() {
        succeed("ROLLBACK");
        change("CREATE MATERIALIZED VIEW whole AS TABLE a.kept");
        for (String clause : List.of(
                "", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO UPDATE SET v = excluded.v, gap = excluded.gap")) {
            String revive = "INSERT INTO a.kept SELECT * FROM whole WHERE id = 3 " + clause;
            succeed("INSERT INTO a.kept VALUES (3, 0)");
            succeed("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE whole");
            change("DELETE FROM a.kept WHERE id = 3");
            conflict(revive);

            succeed("ROLLBACK; INSERT INTO a.kept VALUES (3, 0)");
            succeed("REFRESH MATERIALIZED VIEW whole");
            succeed("DELETE FROM a.kept WHERE id = 3");
            succeed(revive);
            assertThat(succeed("SELECT count(*) FROM a.kept")).isEqualTo("2");
        }
    }

    @Test
    void theCommitValidatesWhatAnUpsertFound() {
        String upsert = "INSERT INTO a.kept SELECT k, 0, k FROM ones ON CONFLICT (id) DO UPDATE SET gap = excluded.gap";
        succeed(upsert);
        change(BUMP + 1);
        succeed("COMMIT; BEGIN");
        succeed(upsert);
        change("DELETE FROM a.kept");

        conflict("COMMIT");
    }

    @Test
    void aNewTableTakesAnUpsertFromAView() {
        succeed("CREATE TABLE a.fresh (id serial PRIMARY KEY, v int)");
        succeed("INSERT INTO a.fresh (v) TABLE ones ON CONFLICT DO NOTHING");
        change(BUMP + 1);
        succeed("INSERT INTO a.fresh SELECT k + 1 FROM ones ON CONFLICT DO NOTHING; COMMIT");

        assertThat(succeed("SELECT count(*) FROM a.fresh")).isEqualTo("2");
    }

    @Test
    void anUpsertFromWhatHasNotChangedNeedsNeitherControllerNorReplicas() {
        succeed("ROLLBACK");
        Runnable upserts = () -> Stream.of("ones", "b.one", "ones")
                .forEach(from -> succeed("INSERT INTO a.kept SELECT k, 0 FROM " + from
                        + " ON CONFLICT (id) DO UPDATE SET v = kept.v + 1"));
        Stream.of("a-r1", "a-r2", "b-r1", "b-r2")
                .forEach(name -> scenario.sim.node(name).kill());
        upserts.run();
        scenario.sim
                .config()
                .names(Role.CONTROLLER)
                .forEach(name -> scenario.sim.node(name).kill());
        scenario.sim.runFor(Duration.ofSeconds(2));
        upserts.run();

        assertThat(succeed(ALONE + 1)).isEqualTo("6");
    }

    @Test
    void anUpsertGoesByEveryPartOfItsKeys() {
        change(
                "CREATE TABLE a.pairs (v int, x numeric, y text, PRIMARY KEY (y, x)); INSERT INTO a.pairs VALUES (0, 1.0, 'a'), (0, 1.0, 'b')");
        String upsert =
                "INSERT INTO a.pairs SELECT 5, k, '%s' FROM ones ON CONFLICT (x, y) DO UPDATE SET v = pairs.v + 1";
        succeed("TABLE ones");
        change("UPDATE a.pairs SET v = 1 WHERE y = 'a'");

        succeed(upsert.formatted("b"));
        conflict(upsert.formatted("a"));
    }

    @Test
    void aQueryStringOutlastsTheLagOfAnotherSourcesReplicas() {
        succeed("ROLLBACK");
        List<Node> replicas = Stream.of("b-r1", "b-r2")
                .map(name -> scenario.sim.node(name).instance(Node.class))
                .toList();
        replicas.forEach(replica -> replica.injectReplayLag(Duration.ofMillis(900)));
        repeatSlowly(other, BUMP + 1);
        repeatSlowly(SqlClient.patient(scenario.sim, gateways, "gateway-2"), "UPDATE b.one SET k = k + 1");
        scenario.sim.after(
                Duration.ofSeconds(30), () -> replicas.forEach(replica -> replica.injectReplayLag(Duration.ZERO)));
        block.waiting(Duration.ofSeconds(40));

        succeed("BEGIN; INSERT INTO a.notes " + JOINED + "1; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO a.notes SELECT v - sum FROM a.kept, total WHERE id = 1 RETURNING n",
                "INSERT INTO a.kept SELECT 1, sum FROM total ON CONFLICT (id) DO UPDATE SET v = kept.v - excluded.v RETURNING v"
            })
    void withoutTheControllerAWriteJoinsAViewWithRowsThatHaveNotChanged(String gap) {
        succeed("ROLLBACK");
        change("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM a.kept");
        succeed("TABLE total");
        scenario.sim
                .config()
                .names(Role.CONTROLLER)
                .forEach(name -> scenario.sim.node(name).kill());
        scenario.sim.runFor(Duration.ofSeconds(2));
        change("INSERT INTO a.notes VALUES (7)");

        assertThat(succeed(gap)).isEqualTo("0");
        change(BUMP + 1);
        assertThat(block.run(gap).state()).isEqualTo("57P03");
    }

    private void repeatSlowly(SqlClient client, String sql) {
        client.query(sql, _ -> scenario.sim.after(Duration.ofMillis(50), () -> repeatSlowly(client, sql)));
    }

    private void keepBumping() {
        other.query(BUMP + 1, answer -> {
            assertThat(answer.state()).isNull();
            keepBumping();
        });
    }

    private void change(String sql) {
        assertThat(other.run(sql).state()).isNull();
    }

    private void conflict(String sql) {
        SqlClient.Answer answer = block.run(sql);
        assertThat(answer.state()).as("%s gave %s", sql, answer).isEqualTo("40001");
    }

    private String succeed(String sql) {
        SqlClient.Answer answer = block.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
