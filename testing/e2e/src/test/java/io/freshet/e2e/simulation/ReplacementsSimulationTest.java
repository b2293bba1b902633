package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.cluster.ViewRenewal;
import io.freshet.gateway.statement.Statements;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements of views beside other DDL, of their own transaction and of other sessions. */
class ReplacementsSimulationTest {
    private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW ";
    private static final String DOUBLE_ITEMS = REPLACE + "items AS SELECT amount * 2 AS amount, code FROM a.item";
    private static final String NEGATE_TOTAL = REPLACE + "total AS SELECT -sum(amount) AS sum FROM items";
    private static final String ADD_TAXES = "BEGIN; " + REPLACE
            + "items AS SELECT amount, code, amount / 5 AS tax FROM a.item;"
            + " CREATE MATERIALIZED VIEW taxes AS SELECT sum(tax) FROM items";
    private static final String WIDEN_ITEMS = REPLACE + "items AS SELECT amount, code, 1 AS tax FROM a.item";
    private static final String FEED = REPLACE + "feed AS SELECT to_jsonb(i) ->> 'tax' AS tax FROM items i";
    private static final String TRIPLE_AT_ONCE =
            "ALTER TABLE a.item ADD n int DEFAULT 3; " + DOUBLE_ITEMS.replace("2", "n");
    private static final String SCHEMAS = "SELECT count(*) FROM pg_namespace WHERE nspname = 'm'";
    private static final String UNDONE_DDL = "SAVEPOINT s; CREATE MATERIALIZED VIEW junk AS SELECT 1";

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways;
    private final SqlClient one;
    private final SqlClient two;

    ReplacementsSimulationTest() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        one = SqlClient.patient(sim, gateways, "gateway-1");
        two = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(one, """
                CREATE TABLE a.item (amount int PRIMARY KEY, code int); INSERT INTO a.item VALUES (100, 42);
                CREATE MATERIALIZED VIEW items AS TABLE a.item; CREATE MATERIALIZED VIEW other AS SELECT 0;
                CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM items""");
        succeed(two, "SELECT * FROM total, other");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        code, amount / 5 AS tax | sum(tax)          | 22
        code::text              | sum(length(code)) | 3
        """)
    void aViewOfANewColumnLeavesSubscribersConnected(String columns, String result, String expected) {
        succeed(two, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE total; FETCH 2 FROM c");
        succeed(one, "BEGIN; " + REPLACE + "items AS SELECT amount, " + columns + " FROM a.item");
        succeed(one, "CREATE MATERIALIZED VIEW added AS SELECT " + result + " AS n FROM items");
        succeed(one, "CREATE INDEX by_n ON added (n); CREATE MATERIALIZED VIEW above AS TABLE added; COMMIT");
        succeed(one, "INSERT INTO a.item VALUES (10, 7)");
        sim.runFor(ofSeconds(2));

        assertThat(succeed(one, "TABLE above")).isEqualTo(expected);
        assertThat(Stream.generate(() -> two.run("FETCH 1 FROM c").state()).limit(4))
                .containsOnlyNulls();
        succeed(one, "DROP INDEX by_n");
    }

    @Test
    void aViewOfANewColumnShowsNoRowsBeforeTheSwitch() {
        succeed(one, "CREATE TABLE b.rate (parts int PRIMARY KEY); INSERT INTO b.rate VALUES (5)");
        String byRate = ADD_TAXES.replace("5 AS tax FROM a.item", "parts AS tax FROM a.item, b.rate");
        assertThat(succeed(one, byRate + "; TABLE taxes")).isEqualTo("20");
        List<String> workers = sim.config().names(Role.WORKER);
        sim.network().cut((from, to) -> workers.contains(from) && to.startsWith("b-"));
        List<SqlClient.Answer> commit = send(one, "COMMIT");
        assertThat(two.run("TABLE taxes").state()).isEqualTo("42P01");
        assertThat(commit).isEmpty();
        sim.network().heal();

        assertThat(await(commit).state()).isNull();
        assertThat(succeed(two, "TABLE taxes")).isEqualTo("20");
    }

    @Test
    void replacementsOfTwoPlainViewsUnderOneReportTakeTurns() {
        String define = "CREATE OR REPLACE VIEW %s AS SELECT amount * %d AS n FROM a.item";
        for (String name : List.of("north", "south")) {
            succeed(one, define.formatted(name, 1) + "; CREATE MATERIALIZED VIEW kept_" + name + " AS TABLE " + name);
        }
        succeed(one, "CREATE MATERIALIZED VIEW report AS SELECT x.n + y.n FROM kept_north x, kept_south y");

        for (int factor = 2; factor < 8; factor++) {
            succeed(one, "BEGIN; " + define.formatted("north", factor));
            succeed(two, "BEGIN; " + define.formatted("south", factor));
            List<SqlClient.Answer> first = new ArrayList<>();
            one.query("COMMIT", first::add);
            sim.runFor(Duration.ofMillis(40L * (factor - 2)));
            succeed(two, "COMMIT");

            assertThat(await(first).state()).isNull();
            assertThat(succeed(one, "TABLE report")).isEqualTo("" + 200 * factor);
        }
    }

    /** The second block's statements meet the first one's commit at each of its stages. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoThoseOfTwoThatOneViewReadsItself(boolean beginsLate) {
        String define = "CREATE OR REPLACE VIEW %s AS SELECT amount * %d AS n FROM a.item";
        succeed(one, define.formatted("north", 1) + "; " + define.formatted("south", 1));
        succeed(one, "CREATE MATERIALIZED VIEW report AS SELECT x.n + y.n FROM north x, south y");

        for (int factor = 2; factor < 10; factor++) {
            String second = "BEGIN; " + define.formatted("south", factor);
            succeed(one, "BEGIN; " + define.formatted("north", factor));
            succeed(two, beginsLate ? "SELECT 1" : second);
            List<SqlClient.Answer> first = new ArrayList<>();
            one.query("COMMIT", first::add);
            sim.runFor(Duration.ofMillis(70L * (factor - 2)));
            succeed(two, beginsLate ? second : "SAVEPOINT s; CREATE VIEW spare AS SELECT 1");
            succeed(two, beginsLate ? "COMMIT" : "ROLLBACK TO s; COMMIT");

            assertThat(await(first).state()).isNull();
            assertThat(succeed(one, "TABLE report")).isEqualTo("" + 200 * factor);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackToASavepointWaitsForTheOthersSwitchToo(boolean timesOutFirst) {
        String define = "CREATE OR REPLACE VIEW %s AS SELECT amount * %d AS n FROM a.item";
        succeed(one, define.formatted("north", 1) + "; " + define.formatted("south", 1));
        succeed(one, "CREATE MATERIALIZED VIEW report AS SELECT x.n + y.n FROM north x, south y");
        succeed(two, "BEGIN; " + define.formatted("south", 2) + "; SAVEPOINT s; CREATE SCHEMA m");
        List<SqlClient.Answer> first = new ArrayList<>();
        one.query(define.formatted("north", 3), first::add);
        sim.runUntil(() -> !gateways.named("gateway-2")
                .cluster()
                .catalog()
                .replacements()
                .committed()
                .isEmpty());
        sim.network().isolate("gateway-2");
        sim.after(ofMillis(500), sim.network()::heal);

        if (timesOutFirst) {
            assertThat(two.run("SET statement_timeout = 100; ROLLBACK TO s").state())
                    .isEqualTo("57014");
            assertThat(two.run("SELECT 1").state()).isEqualTo("25P02");
        }
        succeed(two, "ROLLBACK TO s; COMMIT");

        assertThat(await(first).state()).isNull();
        assertThat(succeed(one, "TABLE report")).isEqualTo("500");
        assertThat(succeed(two, SCHEMAS)).isEqualTo("0");
    }

    @Test
    void aViewOfAColumnThatNeverCameIsNotMade() {
        succeed(one, ADD_TAXES);
        holdFills();
        assertThat(one.run("SET statement_timeout = 2000; COMMIT").state()).isEqualTo("57014");
        sim.network().heal();
        succeed(one, "RESET statement_timeout");

        assertThat(two.run("SELECT count(*) FROM taxes").state()).isEqualTo("42P01");
        assertThat(succeed(two, "TABLE total")).isEqualTo("100");
        succeed(one, ADD_TAXES + "; COMMIT");
        assertThat(succeed(two, "TABLE taxes")).isEqualTo("20");
    }

    @Test
    void aViewOfANewColumnIsMadeAgainWithTheOthers() {
        succeed(one, "CREATE TABLE a.new (amount int PRIMARY KEY, code int); INSERT INTO a.new VALUES (50, 0)");
        succeed(one, ADD_TAXES.replace("a.item", "a.new") + "; DROP TABLE a.item; COMMIT");

        assertThat(succeed(two, "SELECT taxes.sum + total.sum FROM taxes, total"))
                .isEqualTo("60");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTimeoutGivesUpOnlyItsOwnReplacements(boolean isDependentHasty) {
        succeed(two, "SET statement_timeout = 2000");
        succeed(two, "BEGIN; " + REPLACE + "other AS SELECT 1; " + (isDependentHasty ? NEGATE_TOTAL : DOUBLE_ITEMS));
        holdFills();
        List<SqlClient.Answer> patient =
                send(one, "BEGIN; " + (isDependentHasty ? DOUBLE_ITEMS : NEGATE_TOTAL) + "; COMMIT");
        assertThat(two.run("COMMIT").state()).isEqualTo("57014");
        sim.network().heal();

        assertThat(await(patient).state()).isNull();
        assertThat(succeed(one, "TABLE total")).isEqualTo(isDependentHasty ? "200" : "-100");
        assertThat(succeed(one, "TABLE other")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "BEGIN; "})
    void aReplacementThatNeedsACancelledOneIsRefused(String begin) {
        List<SqlClient.Answer> hasty = sendInVain(REPLACE + "total AS SELECT sum(code) FROM items");
        List<SqlClient.Answer> patient = send(one, begin + REPLACE + "items AS SELECT code FROM a.item");
        assertThat(patient).isEmpty();

        assertThat(await(hasty).state()).isEqualTo("57014");
        assertThat(await(patient).state()).isEqualTo("2BP01");
        sim.network().heal();
        sim.runFor(ofSeconds(3));
        assertThat(succeed(one, "ROLLBACK; TABLE total")).isEqualTo("100");
    }

    @Test
    void aReplacementDoesNotUndoThatOfAReaderOfWholeRows() {
        succeed(one, FEED);
        succeed(one, "BEGIN; " + WIDEN_ITEMS);
        succeed(two, FEED + " WHERE code = 0");

        assertThat(one.run("COMMIT").state()).isEqualTo("40001");
        assertThat(succeed(one, "SELECT count(*) FROM feed")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEN_ITEMS, "CREATE OR REPLACE FUNCTION wanted(n int) RETURNS boolean RETURN n > 1"})
    void norDoesItsCommitOvertakeOneThatIsStillPending(String change) {
        succeed(one, "CREATE FUNCTION wanted(n int) RETURNS boolean RETURN n > 0; " + FEED + " WHERE wanted(code)");
        succeed(one, "TABLE feed");
        succeed(one, "BEGIN; " + change);
        holdFills();
        List<SqlClient.Answer> pending = send(two, FEED + " WHERE code = 0");

        List<SqlClient.Answer> commit = send(one, "COMMIT");
        sim.network().heal();
        assertThat(await(pending).state()).isNull();
        assertThat(await(commit).state()).isEqualTo("40001");
    }

    @Test
    void aCascadeThatReachesOneRequestLeavesTheOthersOfItsSwitch() {
        holdFills();
        List<SqlClient.Answer> reached = send(one, NEGATE_TOTAL + ", other");
        List<SqlClient.Answer> innocent = send(two, DOUBLE_ITEMS);

        succeed(SqlClient.patient(sim, gateways, "gateway-1"), "DROP MATERIALIZED VIEW other CASCADE");
        sim.network().heal();
        assertThat(await(reached).state()).isEqualTo("55000");
        assertThat(await(innocent).state()).isNull();
        assertThat(succeed(one, "TABLE total")).isEqualTo("200");
    }

    @ParameterizedTest
    @CsvSource({"items, -100", "total, 200"})
    void aDefinitionThatPassesALimitFailsAlone(String view, String expected) {
        holdFills();
        List<SqlClient.Answer> first = send(one, view.equals("items") ? DOUBLE_ITEMS : NEGATE_TOTAL);
        List<SqlClient.Answer> second = send(two, view.equals("items") ? NEGATE_TOTAL : DOUBLE_ITEMS);
        ViewDef draft = catalog()
                .replacements()
                .draftOf(catalog().view(view).orElseThrow())
                .orElseThrow();

        var _ = sim.node("gateway-1")
                .instance(Clients.class)
                .controller()
                .changeCatalog(List.of(new CatalogChange.AbandonDrafts(
                        draft.id(), new SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, "too big"))));
        assertThat(await(first).state()).isEqualTo("54000");
        sim.network().heal();
        assertThat(await(second).state()).isNull();
        assertThat(succeed(one, "TABLE total")).isEqualTo(expected);
    }

    @Test
    void aReplacementThatTakesAReaderAlongIsAbortedByATimeout() {
        succeed(one, FEED);
        String id = succeed(one, "BEGIN; " + WIDEN_ITEMS + "; SELECT pg_current_xact_id()");
        holdFills();

        assertThat(one.run("SET statement_timeout = 2000; COMMIT").state()).isEqualTo("57014");
        assertThat(succeed(two, "SELECT pg_xact_status('" + id + "')")).isEqualTo("aborted");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        DROP TABLE a.item CASCADE                   | SELECT 1
        ALTER TABLE a.item DROP COLUMN code CASCADE | SELECT 1
        SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; TABLE total | DROP TABLE a.item CASCADE
        """)
    void aCascadeSparesAViewThatNoLongerDependsOnIt(String before, String after) {
        succeed(one, "BEGIN; " + before);
        succeed(two, REPLACE + "items AS SELECT 7 AS amount");

        assertThat(one.run(after + "; COMMIT").state()).isEqualTo("40001");
        assertThat(succeed(two, "TABLE total")).isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        DROP TABLE a.x               | CREATE TABLE a.x (id int PRIMARY KEY)
        DROP MATERIALIZED VIEW x     | CREATE MATERIALIZED VIEW x AS SELECT 1
        DROP INDEX x                 | CREATE INDEX x ON total (sum)
        """)
    void aDropConflictsWithASuccessorAfterARollbackToASavepoint(String drop, String create) {
        succeed(one, create);
        succeed(one, "BEGIN; " + drop + "; " + UNDONE_DDL);
        succeed(two, drop + "; " + create);

        assertThat(one.run("ROLLBACK TO s; COMMIT").state()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE a.item ADD tax int DEFAULT 1", DOUBLE_ITEMS})
    void aCascadeDoesNotConflictWithPlanningAViewAgain(String cause) {
        Clients gateway = sim.node("gateway-1").instance(Clients.class);
        ViewRenewal.start(gateway.env, gateway.controller(), () -> Statements.newId(sim.random()));
        succeed(one, "CREATE MATERIALIZED VIEW wide AS SELECT to_jsonb(i), sum FROM a.item i, total, other");
        long before = gateway.controller().catalog().view("wide").orElseThrow().id();
        succeed(one, "BEGIN; DROP MATERIALIZED VIEW other CASCADE");
        succeed(two, cause);
        sim.runUntil(
                () -> gateway.controller().catalog().view("wide").orElseThrow().id() != before);

        succeed(one, "COMMIT");
        assertThat(two.run("TABLE wide").state()).isEqualTo("42P01");
    }

    @Test
    void aTransactionDoesNotConflictWithItsOwnDefinitions() {
        succeed(one, FEED + "; CREATE TABLE a.new (amount int PRIMARY KEY); INSERT INTO a.new VALUES (5)");
        succeed(one, "CREATE MATERIALIZED VIEW joined AS SELECT code FROM total, a.item");
        succeed(one, "BEGIN; " + REPLACE + "items AS SELECT amount, 0 AS code FROM a.new");
        succeed(one, REPLACE + "items AS SELECT amount, 0 AS code, 1 AS tax FROM a.new; DROP TABLE a.item CASCADE");
        succeed(one, REPLACE + "items AS SELECT amount, 0 AS code, 2 AS tax, 3 AS fee FROM a.new");
        succeed(one, UNDONE_DDL + "; ROLLBACK TO s; COMMIT");

        assertThat(succeed(two, "SELECT tax || sum FROM feed, total")).isEqualTo("25");
    }

    @Test
    void aMigrationDoesNotCopyAPendingReplacementOfItsInput() {
        succeed(one, "CREATE TABLE a.old (id int PRIMARY KEY)");
        succeed(one, REPLACE + "total AS SELECT sum(amount) FROM items WHERE code NOT IN (TABLE a.old)");
        List<SqlClient.Answer> hasty = sendInVain(DOUBLE_ITEMS);
        succeed(one, "BEGIN; " + NEGATE_TOTAL + "; DROP TABLE a.old");
        assertThat(await(hasty).state()).isEqualTo("57014");
        sim.network().heal();
        succeed(one, "COMMIT");

        assertThat(succeed(one, "TABLE total")).isEqualTo("-100");
    }

    @Test
    void aMigrationWaitsForAPendingReplacementThatWouldReadIt() {
        succeed(one, "CREATE TABLE a.new (amount int PRIMARY KEY, code int); INSERT INTO a.new VALUES (5, 6)");
        succeed(one, "BEGIN; " + REPLACE + "items AS TABLE a.new");
        holdFills();
        List<SqlClient.Answer> pending = send(two, REPLACE + "other AS SELECT code FROM items");
        List<SqlClient.Answer> migration = send(one, "DROP TABLE a.item; COMMIT");
        assertThat(migration).isEmpty();
        sim.network().heal();

        assertThat(await(pending).state()).isNull();
        assertThat(await(migration).state()).isNull();
        assertThat(succeed(two, "TABLE other")).isEqualTo("6");
    }

    @ParameterizedTest
    @CsvSource({"true, -100", "false, 200"})
    void aTransactionSeesOnlyItsOwnReplacements(boolean isDependentOwn, String expected) {
        var _ = sendInVain(isDependentOwn ? DOUBLE_ITEMS : NEGATE_TOTAL);
        succeed(one, "BEGIN; " + (isDependentOwn ? NEGATE_TOTAL : DOUBLE_ITEMS));

        assertThat(succeed(one, "TABLE total")).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        TABLE total                                                          | 42
        SELECT count(*) FROM pg_matviews WHERE definition LIKE '%sum(code)%' | 1
        SELECT strpos(pg_get_viewdef('total'), 'sum(code)') > 0              | t
        DROP MATERIALIZED VIEW items CASCADE; COMMIT; SELECT to_regclass('total') IS NULL | t
        """)
    void aTransactionThatNeedsAPendingReplacementUsesItOnlyOnceItHasSwitched(String use, String expected) {
        holdFills();
        List<SqlClient.Answer> pending = send(two, REPLACE + "total AS SELECT sum(code) FROM items");
        List<SqlClient.Answer> needy = send(one, "BEGIN; " + REPLACE + "items AS SELECT code FROM a.item");
        assertThat(needy).isEmpty();
        sim.network().heal();

        assertThat(await(needy).state()).isNull();
        assertThat(await(pending).state()).isNull();
        assertThat(succeed(one, use)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderOfWholeRowsConflictsWithAReplacementThatItRaces(boolean isReaderFirst) {
        succeed(one, "BEGIN; " + (isReaderFirst ? WIDEN_ITEMS : FEED));
        succeed(two, isReaderFirst ? FEED : WIDEN_ITEMS);
        assertThat(one.run("COMMIT").state()).isEqualTo("40001");
        succeed(one, isReaderFirst ? WIDEN_ITEMS : FEED);

        assertThat(succeed(two, "TABLE feed")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderOfWholeRowsWaitsWhileItsInputGainsAColumn(boolean isNew) {
        succeed(one, isNew ? "SELECT 1" : REPLACE + "feed AS SELECT '0' AS tax");
        holdFills();
        List<SqlClient.Answer> widening = send(two, WIDEN_ITEMS);
        List<SqlClient.Answer> reader = send(one, FEED);
        assertThat(reader).isEmpty();
        sim.network().heal();

        assertThat(await(widening).state()).isNull();
        assertThat(await(reader).state()).isNull();
        assertThat(succeed(one, "TABLE feed")).isEqualTo("1");
    }

    @Test
    void aFunctionWaitsForThePendingReplacementOfItsUser() {
        String times = "CREATE OR REPLACE FUNCTION times(n int) RETURNS int RETURN n * ";
        succeed(one, times + "1; " + REPLACE + "other AS SELECT times(amount) FROM a.item");
        holdFills();
        List<SqlClient.Answer> view = send(two, REPLACE + "other AS SELECT times(code) FROM a.item");
        List<SqlClient.Answer> function = send(one, times + "2");
        assertThat(function).isEmpty();
        sim.network().heal();

        assertThat(await(view).state()).isNull();
        assertThat(await(function).state()).isNull();
        assertThat(succeed(two, "TABLE other")).isEqualTo("84");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PREPARE p (int) AS SELECT $1",
                "LOCK TABLE a.item IN ACCESS SHARE MODE",
                "INSERT INTO a.done VALUES (0)",
                "TABLE pg_matviews"
            })
    void aBlockWaitsAtAnyStatementForAReplacementThatHasComeIntoItsWay(String statement) {
        succeed(one, "CREATE TABLE a.done (id int PRIMARY KEY)");
        succeed(one, "BEGIN; " + NEGATE_TOTAL);
        holdFills();
        List<SqlClient.Answer> pending = send(two, DOUBLE_ITEMS);
        List<SqlClient.Answer> waiting = send(one, statement);
        assertThat(waiting).isEmpty();
        sim.network().heal();

        assertThat(await(pending).state()).isNull();
        assertThat(await(waiting).state()).isNull();
        assertThat(succeed(one, "COMMIT; TABLE total")).isEqualTo("-200");
    }

    @Test
    void aViewOfTwoThatAreBeingReplacedApartWaitsForOne() {
        holdFills();
        List<SqlClient.Answer> items = send(one, DOUBLE_ITEMS);
        List<SqlClient.Answer> other = send(two, REPLACE + "other AS SELECT code FROM a.item");
        List<SqlClient.Answer> both = send(
                SqlClient.patient(sim, gateways, "gateway-1"),
                "CREATE MATERIALIZED VIEW joined AS SELECT amount FROM items, other");
        assertThat(both).isEmpty();
        assertThat(catalog().replacements().switches()).hasSize(2);
        sim.network().heal();

        assertThat(Stream.of(items, other, both).map(each -> await(each).state()))
                .containsOnlyNulls();
        assertThat(succeed(one, "TABLE joined")).isEqualTo("200");
    }

    @Test
    void aReaderOfWholeRowsMayBeMadeWithItsInputsReplacement() {
        succeed(
                one,
                "BEGIN; " + REPLACE + "items AS SELECT amount FROM a.item; " + REPLACE
                        + "feed AS SELECT to_jsonb(i) FROM items i; COMMIT");

        assertThat(succeed(two, "TABLE feed")).isEqualTo("{\"amount\": 100}");
    }

    @Test
    void theOldDefinitionServesWhileAMigrationFillsTheNewOneWhichItsCommitTakesOver() {
        holdFills();
        List<SqlClient.Answer> migration = send(one, DOUBLE_ITEMS + "; CREATE SCHEMA m");
        assertThat(succeed(two, "TABLE total")).isEqualTo("100");
        assertThat(succeed(two, SCHEMAS)).isEqualTo("0");
        List<Long> drafts =
                catalog().replacements().drafts().stream().map(ViewDef::id).toList();
        sim.network().heal();

        assertThat(await(migration).state()).isNull();
        assertThat(catalog().views()).extracting(ViewDef::id).containsAll(drafts);
        assertThat(drafts).hasSize(2);
        assertThat(succeed(two, "TABLE total")).isEqualTo("200");
    }

    @Test
    void theDraftsOfAMigrationWhoseGatewayDiedAreDropped() {
        holdFills();
        var _ = send(two, DOUBLE_ITEMS + "; CREATE SCHEMA m");
        sim.node("gateway-2").kill();
        sim.network().heal();
        assertThat(catalog().replacements().drafts()).isNotEmpty();
        sim.runFor(ofSeconds(40));

        assertThat(catalog().replacements().drafts()).isEmpty();
        assertThat(succeed(one, "TABLE total")).isEqualTo("100");
        assertThat(succeed(one, SCHEMAS)).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; CREATE SCHEMA other"})
    void aMigrationThatIsCancelledDoesNotSwitchWithAnother(String more) {
        List<SqlClient.Answer> hasty = sendInVain(DOUBLE_ITEMS + "; CREATE SCHEMA m");
        List<SqlClient.Answer> patient = send(one, NEGATE_TOTAL + more);
        assertThat(await(hasty).state()).isEqualTo("57014");
        sim.network().heal();

        assertThat(await(patient).state()).isNull();
        assertThat(succeed(one, "TABLE total")).isEqualTo("-100");
        assertThat(succeed(one, SCHEMAS)).isEqualTo("0");
    }

    @Test
    void aMigrationThatSwitchesAtOnceLeavesOutOneThatHasNotCommitted() {
        succeed(two, "BEGIN; " + NEGATE_TOTAL + "; CREATE SCHEMA m");
        holdFills();
        List<SqlClient.Answer> preparing = send(two, "SET statement_timeout = 4000; COMMIT");
        List<SqlClient.Answer> hasty = send(one, TRIPLE_AT_ONCE);
        assertThat(preparing).isEmpty();
        assertThat(await(preparing).state()).isEqualTo("57014");
        sim.network().heal();

        assertThat(await(hasty).state()).isNull();
        assertThat(succeed(one, "TABLE total")).isEqualTo("300");
        assertThat(succeed(one, SCHEMAS)).isEqualTo("0");
    }

    @Test
    void aMigrationThatWouldSwitchAtOnceWaitsForOneThatFills() {
        succeed(two, "BEGIN; " + NEGATE_TOTAL + "; CREATE SCHEMA m");
        holdFills();
        List<SqlClient.Answer> preparing = send(two, "COMMIT");
        List<SqlClient.Answer> hasty = send(one, TRIPLE_AT_ONCE);
        assertThat(hasty).isEmpty();
        sim.network().heal();

        assertThat(await(hasty).state()).isNull();
        assertThat(await(preparing).state()).isNull();
        assertThat(succeed(one, "TABLE total")).isEqualTo("-300");
        assertThat(succeed(one, SCHEMAS)).isEqualTo("1");
    }

    @Test
    void aMigrationDoesNotWaitForAViewThatItDrops() {
        succeed(one, "CREATE TABLE b.rate (parts int PRIMARY KEY)");
        succeed(one, "CREATE MATERIALIZED VIEW joined AS SELECT code FROM items, b.rate");
        succeed(one, "TABLE joined");
        sim.network().isolate("b-1", "b-2", "b-3");
        sim.runFor(ofSeconds(6));
        succeed(one, "DROP MATERIALIZED VIEW joined; " + DOUBLE_ITEMS);

        assertThat(succeed(two, "TABLE total")).isEqualTo("200");
    }

    private Catalog catalog() {
        return sim.node("gateway-1").instance(Clients.class).controller().catalog();
    }

    /** Has the second session ask for a replacement that stays pending until it times out. */
    private List<SqlClient.Answer> sendInVain(String replacement) {
        succeed(two, "SET statement_timeout = 3000");
        holdFills();
        return send(two, replacement);
    }

    /** No new definition gets its rows to a view store until the network is healed. */
    private void holdFills() {
        List<String> workers = sim.config().names(Role.WORKER);
        List<String> stores = sim.config().names(Role.STORE);
        sim.network().cut((from, to) -> workers.contains(from) && stores.contains(to));
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }

    /** Sends a query, and gives it the time to reach the catalog. */
    private List<SqlClient.Answer> send(SqlClient client, String sql) {
        List<SqlClient.Answer> answers = new ArrayList<>();
        client.query(sql, answers::add);
        sim.runFor(ofMillis(500));
        return answers;
    }

    private SqlClient.Answer await(List<SqlClient.Answer> answers) {
        sim.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }
}
