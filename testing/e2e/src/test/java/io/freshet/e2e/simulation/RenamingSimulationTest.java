package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Replacements;
import io.freshet.gateway.cluster.ViewRenewal;
import io.freshet.gateway.statement.Statements;
import io.freshet.sim.Simulation;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that passes to another view does so at one moment, for every reader and subscriber. */
class RenamingSimulationTest {
    private static final String RENAME = "ALTER MATERIALIZED VIEW %s RENAME TO %s; ";
    private static final String SWAP =
            RENAME.formatted("live", "spare") + RENAME.formatted("next", "live") + RENAME.formatted("spare", "next");

    private static final String TIMES = "CREATE OR REPLACE FUNCTION times(n int) RETURNS int RETURN n * %d";

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways;
    private final SqlClient one;
    private final SqlClient two;

    RenamingSimulationTest() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        one = SqlClient.patient(sim, gateways, "gateway-1");
        two = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(one, """
                CREATE TABLE a.item (n int PRIMARY KEY); INSERT INTO a.item VALUES (1);
                CREATE MATERIALIZED VIEW live AS SELECT sum(n) AS n FROM a.item;
                CREATE MATERIALIZED VIEW next AS SELECT -sum(n) AS n FROM a.item;
                CREATE MATERIALIZED VIEW above AS TABLE live; CREATE VIEW plain AS TABLE live""");
        succeed(two, "SELECT * FROM live, next, above");
    }

    @Test
    void aSwapComputesNothingAgainAndDependentsKeepTheirInputs() {
        long next = gateways.catalog().view("next").orElseThrow().id();
        succeed(one, SWAP);
        succeed(one, "INSERT INTO a.item VALUES (2)");

        assertThat(gateways.catalog().view("live").orElseThrow().id()).isEqualTo(next);
        assertThat(succeed(two, "SELECT concat_ws(' ', live.n, above.n, plain.n) FROM live, above, plain"))
                .isEqualTo("-3 3 3");
        succeed(one, "CREATE OR REPLACE MATERIALIZED VIEW next AS SELECT count(*) AS n FROM a.item");
        assertThat(succeed(two, "TABLE above")).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        live  | ALTER TABLE live RENAME TO old; ALTER TABLE next RENAME TO live
        live  | DROP MATERIALIZED VIEW live CASCADE; ALTER TABLE next RENAME TO live
        live  | ALTER TABLE live RENAME TO old; CREATE MATERIALIZED VIEW live AS TABLE next
        live  | DROP MATERIALIZED VIEW live CASCADE; CREATE VIEW live AS TABLE next
        plain | CREATE OR REPLACE VIEW plain AS TABLE next
        plain | DROP VIEW plain; CREATE VIEW plain AS TABLE next
        """)
    void aFrontierOfWhatTheNameMeantBeforeIsNotResumed(String name, String change) {
        String before = succeed(two, "TABLE " + name + "; SHOW freshet.frontier");
        assertThat(resume(name, before)).isNull();
        succeed(one, change);
        assertThat(succeed(two, "TABLE " + name)).isEqualTo("-1");
        assertThat(resume(name, before)).isEqualTo("72000");

        succeed(one, "INSERT INTO a.item VALUES (2)");
        String commit = succeed(one, "SHOW freshet.last_commit");
        String after =
                succeed(two, "SET freshet.min_frontier = '" + commit + "'; TABLE " + name + "; SHOW freshet.frontier");
        assertThat(resume(name, after)).isNull();
    }

    @Test
    void aGatewayThatHasMissedTheSwapShowsNothingLaterUnderTheOldName() {
        SqlClient subscriber = SqlClient.patient(sim, gateways, "gateway-2");
        String before = succeed(subscriber, "DECLARE c CURSOR FOR SUBSCRIBE live; FETCH 2 FROM c");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, SWAP);
        succeed(one, "INSERT INTO a.item VALUES (2)");
        succeed(one, "REFRESH MATERIALIZED VIEW next");

        assertThat(two.run("TABLE live").state()).isEqualTo("57P03");
        sim.after(Duration.ofSeconds(3), sim.network()::heal);
        SqlClient.Answer answer = subscriber.run("FETCH 100 FROM c");
        for (int repeats = 0; answer.succeeded() && repeats < 10; repeats++) {
            assertThat(answer.value()).isEqualTo(before);
            answer = subscriber.run("FETCH 100 FROM c");
        }
        assertThat(answer.state()).isEqualTo("72000");
        assertThat(succeed(two, "TABLE live")).isEqualTo("-3");
    }

    @ParameterizedTest
    @CsvSource({
        "live, ALTER TABLE live RENAME TO old; ALTER TABLE next RENAME TO live",
        "plain, CREATE OR REPLACE VIEW plain AS TABLE next"
    })
    void aTransactionNeverReadsTwoMeaningsOfOneName(String name, String change) {
        assertThat(succeed(two, "BEGIN READ ONLY; TABLE " + name)).isEqualTo("1");
        succeed(one, change);

        assertThat(two.run("TABLE " + name).state()).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE live_rows                                | -2 | ALTER VIEW live_rows RENAME TO old; ALTER VIEW next_rows RENAME TO live_rows
            TABLE live_rows                                | -2 | CREATE OR REPLACE VIEW live_rows AS TABLE next_rows
            SELECT max(f(n)) FROM a.item                   | 20 | CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN 10 * n
            INSERT INTO a.item VALUES (f(7)) RETURNING n   | 70 | CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN 10 * n
            INSERT INTO a.item SELECT 2 * n FROM live_rows RETURNING n | -4 | CREATE OR REPLACE VIEW live_rows AS TABLE next_rows
            """)
    void aGatewayThatHasMissedANewMeaningUsesNoOldOneAtAPrimary(String statement, String answer, String change) {
        succeed(one, """
                CREATE VIEW live_rows AS SELECT max(n) AS n FROM a.item; CREATE VIEW next_rows AS SELECT -max(n) AS n FROM a.item;
                CREATE FUNCTION f(n int) RETURNS int RETURN n""");
        assertThat(succeed(two, "TABLE live_rows")).isEqualTo("1");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, change);
        succeed(one, "INSERT INTO a.item VALUES (2)");

        assertThat(two.run(statement).state()).isEqualTo("57P03");
        assertThat(succeed(two, "SELECT sum(n) FROM a.item")).isEqualTo("3");

        sim.after(Duration.ofSeconds(1), sim.network()::heal);
        assertThat(succeed(two, statement)).isEqualTo(answer);
    }

    @ParameterizedTest
    @CsvSource({"MATERIALIZED VIEW, live, SELECT sum(n) AS n FROM a.item", "VIEW, plain, TABLE live"})
    void aViewThatIsSwappedForItsTwinKeepsItsReadersButNotItsGrants(String kind, String name, String query) {
        succeed(
                one,
                "CREATE MATERIALIZED VIEW top AS TABLE plain; CREATE ROLE before; CREATE ROLE after; GRANT SELECT ON "
                        + name + " TO before");
        String frontier = succeed(two, "TABLE " + name + "; SHOW freshet.frontier");
        SqlClient subscriber = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(subscriber, "DECLARE open CURSOR FOR SUBSCRIBE " + name + "; FETCH 2 FROM open");

        succeed(one, """
                CREATE %1$s twin AS %3$s; GRANT SELECT ON twin TO after;
                ALTER TABLE %2$s RENAME TO backup; ALTER TABLE twin RENAME TO %2$s""".formatted(kind, name, query));
        succeed(one, "DROP " + kind + " backup CASCADE");
        assertThat(two.run("TABLE top").state()).isEqualTo("42P01");
        if (name.equals("live")) {
            succeed(one, "CREATE MATERIALIZED VIEW above AS TABLE live; CREATE VIEW plain AS TABLE live");
        }
        succeed(one, "CREATE MATERIALIZED VIEW top AS TABLE plain");
        succeed(one, "INSERT INTO a.item VALUES (2)");

        assertThat(succeed(two, "SELECT concat_ws(' ', top.n, above.n) FROM top, above"))
                .isEqualTo("3 3");
        assertThat(succeed(subscriber, "FETCH 5 FROM open")).isNotNull();
        assertThat(resume(name, frontier)).isNull();
        assertThat(succeed(two, "SELECT relacl FROM pg_class WHERE relname = '" + name + "'"))
                .contains("after=r")
                .doesNotContain("before");
    }

    @Test
    void aPlainViewMayNotReadAViewThatIsComingToReadIt() {
        sim.network().cut((from, to) -> from.startsWith("worker-") && to.startsWith("store-"));
        two.query("CREATE OR REPLACE MATERIALIZED VIEW next AS TABLE plain", _ -> {});
        sim.runUntil(() -> !gateways.catalog().replacements().drafts().isEmpty());

        assertThat(one.run("CREATE OR REPLACE VIEW plain AS TABLE next").state())
                .isEqualTo("42P17");
    }

    @Test
    void norMayTheTwoBeReplacedAtOneInstant() {
        succeed(one, "BEGIN; CREATE OR REPLACE VIEW plain AS TABLE next");
        succeed(two, "CREATE OR REPLACE MATERIALIZED VIEW next AS TABLE plain");

        assertThat(one.run("COMMIT").state()).isEqualTo("42P17");
        assertThat(succeed(one, "SELECT concat_ws(' ', plain.n, next.n) FROM plain, next"))
                .isEqualTo("1 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE live", "DECLARE c CURSOR FOR SUBSCRIBE live; FETCH 1 FROM c"})
    void aGatewayThatHasMissedTheSwapDoesNotShowAnOldViewThatIsBehind(String read) {
        sim.network()
                .cut((from, to) -> (from.startsWith("controller-") && to.equals("gateway-2"))
                        || (from.startsWith("worker-") && to.startsWith("store-")));
        succeed(one, SWAP);
        sim.after(Duration.ofSeconds(15), sim.network()::heal);

        assertThat(two.run(read).state()).isIn("57P03", "72000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(n)", "extract(epoch FROM now()) + count(*)"})
    void aNameWaitsForAViewThatStandsStillBehindIt(String value) {
        succeed(one, """
                CREATE TABLE b.item (n int PRIMARY KEY);
                CREATE MATERIALIZED VIEW shown AS SELECT %1$s FROM a.item;
                CREATE MATERIALIZED VIEW wider AS SELECT %1$s FROM (TABLE a.item UNION TABLE b.item) u""".formatted(value));
        succeed(one, "SELECT 1 FROM shown, wider");
        sim.network().cut((from, to) -> from.matches("b-.*") != to.matches("b-.*"));
        sim.runFor(Duration.ofSeconds(2));
        if (value.equals("sum(n)")) {
            succeed(one, "INSERT INTO a.item VALUES (2)");
        }
        succeed(one, "REFRESH MATERIALIZED VIEW shown");
        BigDecimal before = new BigDecimal(succeed(one, "TABLE shown"));
        succeed(one, RENAME.formatted("shown", "old") + RENAME.formatted("wider", "shown"));
        sim.after(Duration.ofSeconds(1), sim.network()::heal);

        assertThat(new BigDecimal(succeed(one, "TABLE shown"))).isGreaterThanOrEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource({"72000, ; CREATE MATERIALIZED VIEW next AS TABLE a.item", "42P01, ''"})
    void aSubscriberThatCameToAGatewayWhichMissedADropIsToldWhetherToComeBack(String state, String remaking) {
        sim.network().cut((from, to) -> from.equals("gateway-2") != to.equals("gateway-2"));
        succeed(one, "DROP MATERIALIZED VIEW next" + remaking);
        succeed(two, "DECLARE c CURSOR FOR SUBSCRIBE next");
        sim.network().heal();
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        sim.after(Duration.ofSeconds(5), sim.network()::heal);

        assertThat(two.run("FETCH 1 FROM c").state()).isEqualTo(state);
    }

    @Test
    void aViewMayBeRenamedWhileItIsReplaced() {
        sim.network().cut((from, to) -> from.startsWith("worker-") && to.startsWith("store-"));
        List<SqlClient.Answer> replaced = new ArrayList<>();
        two.query("CREATE OR REPLACE MATERIALIZED VIEW live AS SELECT 7 * sum(n) AS n FROM a.item", replaced::add);
        sim.runUntil(() -> !gateways.catalog().replacements().drafts().isEmpty());
        succeed(one, SWAP);
        sim.network().heal();
        sim.runUntil(() -> !replaced.isEmpty());

        assertThat(replaced.getFirst().state()).isNull();
        assertThat(succeed(one, "SELECT concat_ws(' ', live.n, next.n, above.n) FROM live, next, above"))
                .isEqualTo("-1 7 7");
    }

    @Test
    void aPlainViewWhoseReplacementTimedOutStaysAsItWasWithItsReaders() {
        Clients gateway = sim.node("gateway-1").instance(Clients.class);
        ViewRenewal.start(gateway.env, gateway.controller(), () -> Statements.newId(sim.random()));
        succeed(one, "CREATE MATERIALIZED VIEW kept AS TABLE plain");
        String before = succeed(one, "TABLE kept");
        sim.network().cut((from, to) -> from.startsWith("worker-") && to.startsWith("store-"));
        assertThat(two.run("SET statement_timeout = 1000; CREATE OR REPLACE VIEW plain AS TABLE next")
                        .state())
                .isEqualTo("57014");
        sim.network().heal();
        sim.runFor(Duration.ofSeconds(10));

        assertThat(succeed(one, "TABLE kept"))
                .isEqualTo(succeed(one, "TABLE plain"))
                .isEqualTo(before);
        succeed(one, "CREATE OR REPLACE VIEW plain AS TABLE next");
        assertThat(succeed(one, "TABLE kept")).isEqualTo("-1");
    }

    @Test
    void twoReplacementsOfOneFunctionBothEnd() {
        defineViewOverFunction();
        sim.network().cut((from, to) -> from.startsWith("worker-") && to.startsWith("store-"));
        List<SqlClient.Answer> answers = new ArrayList<>();
        one.query(TIMES.formatted(2), answers::add);
        two.query(TIMES.formatted(3), answers::add);
        sim.runFor(Duration.ofSeconds(1));
        long version = gateways.catalog().version();
        sim.runFor(Duration.ofSeconds(1));
        assertThat(gateways.catalog().version()).as("neither starts again").isEqualTo(version);
        sim.network().heal();
        sim.runUntil(() -> answers.size() == 2);

        assertThat(answers).allMatch(SqlClient.Answer::succeeded);
        assertThat(succeed(one, "TABLE scaled")).isEqualTo(succeed(one, "SELECT times(1)"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aSecondReplacementOfAFunctionWaitsForTheSwitchOfTheFirst(int factor) {
        defineViewOverFunction();
        one.query(TIMES.formatted(2), _ -> {});
        sim.runUntil(() -> !gateways.catalog()
                .replacements()
                .requestedAt(Replacements.Stage.PREPARED)
                .isEmpty());
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.startsWith("store-"));
        sim.runFor(Duration.ofSeconds(1));
        assertThat(gateways.catalog().replacements().committed()).isNotEmpty();
        sim.after(Duration.ofSeconds(2), sim.network()::heal);
        succeed(two, TIMES.formatted(factor));

        assertThat(succeed(two, "TABLE scaled")).isEqualTo(Integer.toString(factor));
    }

    @Test
    void aSubscriberWhoseGatewayMissedASwapAndADropIsToldToComeBack() {
        succeed(two, "DECLARE c CURSOR FOR SUBSCRIBE live; FETCH 2 FROM c");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, SWAP + "DROP MATERIALIZED VIEW next CASCADE");
        sim.after(Duration.ofSeconds(3), sim.network()::heal);

        SqlClient.Answer answer = two.run("FETCH 100 FROM c");
        for (int repeats = 0; answer.succeeded() && repeats < 10; repeats++) {
            answer = two.run("FETCH 100 FROM c");
        }
        assertThat(answer.state()).isEqualTo("72000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE VIEW shown AS SELECT n, 2 AS more FROM joined",
                "DROP VIEW shown; ALTER TABLE joined RENAME TO shown"
            })
    void aNameThatReadsNoNewSourceDoesNotWaitForOneThatIsAway(String change) {
        succeed(one, """
                CREATE TABLE b.item (n int PRIMARY KEY);
                CREATE MATERIALIZED VIEW joined AS TABLE a.item UNION TABLE b.item; CREATE VIEW shown AS TABLE joined""");
        succeed(one, "TABLE shown");
        sim.network().cut((from, to) -> from.matches("b-.*") != to.matches("b-.*"));
        sim.runFor(Duration.ofSeconds(2));
        succeed(one, "INSERT INTO a.item VALUES (2)");
        succeed(one, "REFRESH MATERIALIZED VIEW live");
        succeed(one, change);

        assertThat(succeed(one, "TABLE shown")).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        live  | ALTER TABLE live RENAME TO old; ALTER TABLE next RENAME TO live
        plain | CREATE OR REPLACE VIEW plain AS TABLE next
        live  | DROP MATERIALIZED VIEW live CASCADE; CREATE MATERIALIZED VIEW live AS TABLE next
        """)
    void aNameDoesNotPassWhileAGatewayAndAShardHaveBothMissedIt(String name, String change) {
        sim.network()
                .cut((from, to) -> (from.startsWith("controller-") && to.matches("gateway-2|store-.*"))
                        || (from.startsWith("worker-") && to.startsWith("store-")));

        assertThat(one.run(change)).matches(SqlClient.Answer::isUnknown);
        assertThat(one.run("TABLE " + name).state()).isEqualTo("57P03");
        succeed(one, "CREATE VIEW unrelated AS TABLE a.item");
        assertThat(succeed(one, "TABLE unrelated")).isEqualTo("1");

        sim.network().heal();
        assertThat(succeed(one, "TABLE " + name)).isEqualTo("-1");
        assertThat(succeed(two, "TABLE " + name)).isEqualTo("-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway-2", "store-.*"})
    void eitherAloneHoldsUpNoSwap(String cutOff) {
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.matches(cutOff));
        succeed(one, SWAP);

        assertThat(succeed(one, "TABLE live")).isEqualTo("-1");
        assertThat(two.run("TABLE live").value()).isNotEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        top  | CREATE OR REPLACE VIEW plain AS TABLE joined | CREATE OR REPLACE VIEW top AS TABLE joined
        next | DROP MATERIALIZED VIEW next; CREATE MATERIALIZED VIEW next AS TABLE joined | ALTER TABLE next RENAME TO old; ALTER TABLE joined RENAME TO next
        next | CREATE TABLE a.more (n int PRIMARY KEY); CREATE OR REPLACE MATERIALIZED VIEW next AS TABLE joined UNION TABLE a.more | ALTER TABLE next RENAME TO old; ALTER TABLE joined RENAME TO next
        next | DROP MATERIALIZED VIEW next | CREATE MATERIALIZED VIEW next AS TABLE joined
        """)
    void aSecondChangeDoesNotEndTheWaitForAViewThatStandsStill(String name, String first, String second) {
        succeed(one, """
                CREATE TABLE b.item (n int PRIMARY KEY); CREATE VIEW top AS TABLE plain;
                CREATE MATERIALIZED VIEW joined AS SELECT sum(n) AS n FROM (TABLE a.item UNION TABLE b.item) u""");
        succeed(one, "TABLE joined");
        sim.network().cut((from, to) -> from.matches("b-.*") != to.matches("b-.*"));
        sim.runFor(Duration.ofSeconds(1));
        succeed(one, "INSERT INTO a.item VALUES (2)");
        succeed(one, "REFRESH MATERIALIZED VIEW live; REFRESH MATERIALIZED VIEW next");
        assertThat(succeed(one, "SELECT abs(n) FROM " + name)).isEqualTo("3");
        succeed(one, first);
        succeed(one, second);
        sim.after(Duration.ofSeconds(5), sim.network()::heal);

        assertThat(succeed(one, "SELECT abs(n) FROM " + name)).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE MATERIALIZED VIEW late", "CREATE OR REPLACE MATERIALIZED VIEW next"})
    void aFunctionIsNotReplacedBehindAViewThatHasComeToUseIt(String define) {
        defineViewOverFunction();
        succeed(one, "BEGIN; " + TIMES.formatted(2));
        succeed(two, define + " AS SELECT times(n) AS n FROM a.item");

        assertThat(one.run("COMMIT").state()).isEqualTo("40001");
    }

    @Test
    void aTransactionsOwnUsersOfAFunctionAreNoConflict() {
        defineViewOverFunction();
        succeed(one, "BEGIN; " + TIMES.formatted(2) + "; CREATE MATERIALIZED VIEW late AS SELECT times(n) FROM a.item");
        succeed(one, TIMES.formatted(3) + "; CREATE OR REPLACE MATERIALIZED VIEW scaled AS TABLE late");
        succeed(one, "CREATE OR REPLACE MATERIALIZED VIEW next AS SELECT times(times) FROM scaled");
        succeed(one, TIMES.formatted(4));
        succeed(one, "COMMIT");

        assertThat(succeed(two, "TABLE next")).isEqualTo("16");
    }

    @ParameterizedTest
    @CsvSource({"MATERIALIZED VIEW, live, SELECT sum(n) AS n FROM a.item", "VIEW, plain, TABLE live"})
    void aTwinMayComeToReadADependentOfTheOldView(String kind, String name, String query) {
        succeed(one, "CREATE %s report AS SELECT 2 * n AS n FROM %s".formatted(kind, name));
        succeed(
                one,
                "CREATE %s twin AS %s; ALTER TABLE %s RENAME TO old; ALTER TABLE twin RENAME TO %3$s"
                        .formatted(kind, query, name));
        succeed(one, "CREATE OR REPLACE %s %s AS TABLE report".formatted(kind, name));

        assertThat(succeed(two, "TABLE " + name)).isEqualTo("2");
    }

    @Test
    void aFilterThatMissesATableIsNotTakenForADrop() {
        succeed(
                two,
                "DECLARE c CURSOR FOR SUBSCRIBE live WHERE has_table_privilege(rpad('a.item', 5 + n::int, 's'), 'SELECT'); FETCH 2 FROM c");
        succeed(one, "INSERT INTO a.item VALUES (2)");

        SqlClient.Answer answer = two.run("FETCH 100 FROM c");
        for (int repeats = 0; answer.succeeded() && repeats < 10; repeats++) {
            answer = two.run("FETCH 100 FROM c");
        }
        assertThat(answer.state()).isEqualTo("42P01");
    }

    @Test
    void aFunctionsReplacementDoesNotOvertakeThatOfItsUser() {
        defineViewOverFunction();
        sim.network().cut((from, to) -> from.startsWith("worker-") && to.startsWith("store-"));
        List<SqlClient.Answer> replaced = new ArrayList<>();
        two.query("CREATE OR REPLACE MATERIALIZED VIEW scaled AS SELECT -times(n) AS times FROM a.item", replaced::add);
        sim.runUntil(() -> !gateways.catalog().replacements().drafts().isEmpty());
        sim.after(Duration.ofSeconds(3), sim.network()::heal);
        assertThat(one.run(TIMES.formatted(2)).state()).isIn(null, "40001");
        sim.runUntil(() -> !replaced.isEmpty());

        assertThat(replaced.getFirst().state()).isNull();
        succeed(one, TIMES.formatted(2));
        assertThat(succeed(one, "TABLE scaled")).isEqualTo("-2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP FUNCTION times; CREATE FUNCTION times(n int) RETURNS int RETURN 0",
                "ALTER FUNCTION times RENAME TO old; CREATE FUNCTION times(n int) RETURNS int RETURN 0",
                "CREATE FUNCTION early.times(n int) RETURNS int RETURN 0",
                "CREATE VIEW early.live AS TABLE next"
            })
    void aGatewayThatHasMissedANamesakeDoesNotGoByTheOldOne(String change) {
        succeed(one, TIMES.formatted(1) + "; CREATE SCHEMA early");
        succeed(two, "SET search_path = early, public");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, change);

        assertThat(two.run("SELECT times(n::int) FROM live").state()).isEqualTo("57P03");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        TABLE next               | CREATE VIEW early.next AS TABLE live | DROP VIEW early.next
        TABLE next               | CREATE VIEW early.next AS TABLE live | ALTER VIEW early.next RENAME TO aside
        TABLE next               | CREATE VIEW early.next AS TABLE live | ALTER SCHEMA early RENAME TO late
        TABLE item               | CREATE VIEW early.item AS TABLE live | DROP VIEW early.item
        TABLE x                  | CREATE VIEW a.x AS TABLE live        | CREATE VIEW early.x AS TABLE next
        TABLE x                  | CREATE VIEW early.x AS TABLE live    | DROP SCHEMA early CASCADE; COMMIT; CREATE VIEW x AS TABLE next
        TABLE x                  | CREATE VIEW b.x AS TABLE live        | CREATE TABLE a.x (n int PRIMARY KEY)
        SELECT f(1) FROM live    | CREATE FUNCTION f(int) RETURNS int RETURN 1; CREATE FUNCTION f(int8) RETURNS int RETURN 2 | DROP FUNCTION f(int)
        SELECT sqrt(4) FROM live | CREATE FUNCTION sqrt(int) RETURNS int RETURN 1 | DROP FUNCTION early.sqrt(int)
        SELECT sqrt(4) FROM live | SELECT 1                             | CREATE FUNCTION sqrt(int) RETURNS int RETURN 1
        """)
    void norByOneThatHidAnotherOrIsHiddenNow(String query, String before, String change) {
        List.of(one, two).forEach(client -> succeed(client, "SET search_path = early, public, a, b"));
        succeed(one, "CREATE SCHEMA early; " + before);
        succeed(two, query);
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));

        succeed(one, change);
        succeed(one, "INSERT INTO a.item VALUES (2)");
        succeed(one, "REFRESH MATERIALIZED VIEW live");
        assertThat(two.run(query).state()).isEqualTo("57P03");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        gateway-2            | item | SELECT 1                       | CREATE VIEW public.item AS TABLE next
        gateway-2            | item | SELECT 1                       | ALTER TABLE next RENAME TO item
        gateway-2            | item | SELECT 1                       | CREATE TABLE b.item (n int PRIMARY KEY)
        'gateway-2|store-.*' | x    | CREATE VIEW a.x AS TABLE live  | CREATE TABLE b.x (n int PRIMARY KEY)
        'gateway-2|store-.*' | item | CREATE VIEW item AS TABLE live | DROP VIEW public.item
        """)
    void aSearchWaitsWhileAGatewayMayEndItElsewhere(String unreached, String name, String before, String change) {
        succeed(one, "SET search_path = public, b, a; " + before);
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.matches(unreached));

        assertThat(one.run(change).state()).isEqualTo("40003");
        assertThat(one.run("TABLE " + name).state()).isEqualTo("57P03");
        assertThat(one.run("INSERT INTO " + name + " VALUES (7)").succeeded()).isFalse();
        succeed(one, "INSERT INTO a.item VALUES (2)");
        sim.network().heal();
        succeed(one, "TABLE " + name);
    }

    @Test
    void aSearchThatFindsWhatItDidDoesNotWait() {
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        assertThat(one.run("CREATE TABLE b.item (n int PRIMARY KEY)").state()).isEqualTo("40003");

        succeed(one, "SET search_path = a, b; TABLE item");
        succeed(one, "SET search_path = public, b; TABLE item");
        succeed(one, "SET search_path = public, b, a; TABLE b.item");
        succeed(one, SWAP);
        assertThat(succeed(one, "TABLE live")).isEqualTo("-1");
    }

    @Test
    void aGatewayThatHasEndedMissesNoNamesake() {
        sim.runFor(Duration.ofSeconds(1));
        sim.node("gateway-2").kill();
        assertThat(one.run("CREATE TABLE b.item (n int PRIMARY KEY)").state()).isEqualTo("40003");

        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        sim.node("gateway-2").restart();
        sim.runFor(Duration.ofSeconds(1));
        SqlClient first = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(first, "SET search_path = b, a");

        assertThat(first.run("INSERT INTO item VALUES (2)").state()).isEqualTo("57P03");
        succeed(first, "SET search_path = a, b; INSERT INTO item VALUES (2)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        VIEW %s.m AS TABLE a.item            | VIEW dev.m     | TABLE %sm
        FUNCTION %s.m() RETURNS int RETURN 1 | FUNCTION dev.m | SELECT %sm()
        """)
    void aDropHoldsUpOnlyThoseWhoSearchItsSchema(String definition, String dropped, String read) {
        Stream.of("dev", "prod")
                .forEach(
                        schema -> succeed(one, "CREATE SCHEMA " + schema + "; CREATE " + definition.formatted(schema)));
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.matches("gateway-2|store-.*"));
        assertThat(one.run("DROP " + dropped).state()).isEqualTo("40003");

        assertThat(succeed(one, "SET search_path = public, prod; " + read.formatted("")))
                .isEqualTo("1");
        assertThat(succeed(one, "SET search_path = dev, prod; " + read.formatted("prod.")))
                .isEqualTo("1");
        assertThat(one.run(read.formatted("")).state()).isEqualTo("57P03");
    }

    @Test
    void aSecondTryDoesNotSucceedBeforeItsNameHasPassed() {
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.matches("gateway-2|store-.*"));
        String change = "CREATE OR REPLACE VIEW plain AS TABLE next";

        assertThat(one.run(change).state()).isEqualTo("40003");
        assertThat(one.run(change).state()).isEqualTo("57P03");
        sim.network().heal();
        succeed(one, change);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE VIEW b.live AS TABLE next",
                "CREATE TABLE IF NOT EXISTS b.item (n int PRIMARY KEY)",
                "DROP VIEW IF EXISTS b.plain"
            })
    void norBeforeItsNamesakesHave(String change) {
        succeed(one, "CREATE VIEW b.plain AS TABLE next");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.matches("gateway-2|store-.*"));

        assertThat(one.run(change).state()).isEqualTo("40003");
        assertThat(one.run(change).state()).isEqualTo("57P03");
        sim.network().heal();
        succeed(one, change);
    }

    @Test
    void aGatewayThatRestartsWithAnOlderCatalogDoesNotShowTheOldView() {
        sim.runFor(Duration.ofSeconds(1));
        sim.network().cut((from, to) -> from.matches("(controller|worker)-.*") && to.startsWith("store-"));
        succeed(one, SWAP);

        sim.node("gateway-2").kill();
        sim.network().cut((from, to) -> from.matches("(controller|worker)-.*") && to.matches("gateway-2|store-.*"));
        sim.node("gateway-2").restart();
        sim.runFor(Duration.ofSeconds(1));
        SqlClient first = SqlClient.patient(sim, gateways, "gateway-2");

        assertThat(first.run("TABLE live").state()).isEqualTo("57P03");
        succeed(first, "INSERT INTO a.item VALUES (2)");
        sim.network().heal();
        assertThat(succeed(first, "SELECT sign(n) FROM live")).isEqualTo("-1");
    }

    @Test
    void aWriteDoesNotShowAMeaningThatIsStillPassing() {
        succeed(one, TIMES.formatted(1));
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.matches("gateway-2|store-.*"));

        assertThat(one.run(TIMES.formatted(2)).state()).isEqualTo("40003");
        assertThat(one.run("INSERT INTO a.item VALUES (times(7)) RETURNING n").state())
                .isEqualTo("57P03");
    }

    private void defineViewOverFunction() {
        succeed(one, TIMES.formatted(1) + "; CREATE MATERIALIZED VIEW scaled AS SELECT times(n) FROM a.item");
        succeed(two, "TABLE scaled");
    }

    private @Nullable String resume(String view, @Nullable String frontier) {
        return two.run("DECLARE c CURSOR FOR SUBSCRIBE " + view + " AFTER '" + frontier + "'; FETCH 1 FROM c; CLOSE c")
                .state();
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }
}
