package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledged writes and DDL have one serial order. */
class DdlAndWritesSimulationTest {
    private static final String NEW_CHANGES =
            "SELECT string_agg(new_row ->> 'id', ',') FROM freshet.changes('a', 0, 1000000) WHERE table_name = 'new'";

    private static final String REMAKE = "DROP TABLE a.old; CREATE TABLE a.old (id int PRIMARY KEY, x int)";

    private Scenario scenario;
    private Simulation sim;
    private SqlGateways gateways;
    private SqlClient one;
    private SqlClient two;

    private void start(long seed) {
        scenario = new Scenario(seed);
        scenario.loaded = false;
        sim = scenario.sim;
        gateways = new SqlGateways(scenario);
        one = SqlClient.patient(sim, gateways, "gateway-1");
        two = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(one, "CREATE TABLE a.old (id int PRIMARY KEY, x int, y int)");
        succeed(two, "INSERT INTO a.old VALUES (0, 0, 0)");
    }

    private static String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }

    private static List<SqlClient.Answer> send(SqlClient client, String sql) {
        List<SqlClient.Answer> answers = new ArrayList<>();
        client.query(sql, answers::add);
        return answers;
    }

    private SqlClient.Answer await(List<SqlClient.Answer> answers) {
        sim.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    @Test
    void aTableIsNotDroppedWithoutItsSource() {
        start(1);
        sim.network().isolate("gateway-2", "a-1", "a-2", "a-3");
        assertThat(one.run("DROP TABLE a.old").state()).isEqualTo("57P03");
        succeed(two, "INSERT INTO a.old VALUES (1, 1, 1)");
        sim.network().heal();
        assertThat(succeed(one, "SELECT count(*) FROM a.old")).isEqualTo("2");
    }

    @Test
    void aStaleGatewayUsesEveryColumnButOneThatWasDropped() {
        start(1);
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, "ALTER TABLE a.old DROP x, ADD x bigint");

        assertThat(two.run("UPDATE a.old SET x = 7").state()).isEqualTo("42703");
        succeed(two, "UPDATE a.old SET y = 7");
        succeed(two, "INSERT INTO a.old (id, y) VALUES (1, 7)");
        assertThat(succeed(one, "SELECT sum(y) FROM a.old WHERE x IS NULL")).isEqualTo("14");
    }

    @Test
    void noWriteTakesADefaultThatHasBeenChanged() {
        start(1);
        succeed(one, "ALTER TABLE a.old ADD z int DEFAULT 1");
        succeed(two, "INSERT INTO a.old (id, z) VALUES (1, DEFAULT)");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, "ALTER TABLE a.old ALTER z SET DEFAULT 2");

        assertThat(two.run("INSERT INTO a.old (id) VALUES (2)").state()).isEqualTo("42703");
        assertThat(two.run("UPDATE a.old SET z = DEFAULT").state()).isEqualTo("42703");
        succeed(two, "UPDATE a.old SET y = 7");
        sim.network().heal();
        succeed(two, "INSERT INTO a.old (id) VALUES (2)");
        succeed(one, "ALTER TABLE a.old ALTER z DROP DEFAULT");
        succeed(two, "INSERT INTO a.old (id) VALUES (3)");
        assertThat(succeed(one, "SELECT array_agg(z ORDER BY id) FROM a.old")).isEqualTo("{1,1,2,NULL}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE a.old ADD z int DEFAULT 1, ALTER z SET DEFAULT 2",
                "ALTER TABLE a.old ADD z int DEFAULT 1 | ALTER TABLE a.old ALTER z SET DEFAULT 2",
                "ALTER TABLE a.old ADD z int NOT NULL DEFAULT 1 | ALTER TABLE a.old ALTER z DROP DEFAULT",
                "ALTER TABLE a.old ADD z timestamptz DEFAULT now()"
            })
    void aStaleGatewayGivesNoNewRowTheValueThatWasMeantForOldOnes(String transactions) {
        start(1);
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        Pattern.compile(" \\| ").splitAsStream(transactions).forEach(each -> succeed(one, each));

        assertThat(two.run("INSERT INTO a.old (id) VALUES (2)").state()).isEqualTo("42703");
        succeed(two, "UPDATE a.old SET y = 7");
        assertThat(succeed(one, "SELECT count(*) FROM a.old")).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource({"int DEFAULT 0, > 5", "text, > 'a'"})
    void aColumnThatIsRolledBackLeavesNoIndex(String tried, String condition) {
        start(1);
        succeed(one, "INSERT INTO a.old SELECT generate_series(1, 4999)");
        succeed(one, "BEGIN; ALTER TABLE a.old ADD z " + tried);
        for (int look = 0; look < 3; look++) {
            assertThat(succeed(one, "SELECT count(*) FROM a.old WHERE z " + condition))
                    .isEqualTo("0");
        }
        succeed(one, "ROLLBACK");
        succeed(one, "ALTER TABLE a.old ADD z int DEFAULT 100");
        sim.runFor(ofSeconds(2));

        succeed(one, "UPDATE a.old SET x = 1 WHERE z > 5");
        assertThat(succeed(one, "SELECT count(*) FROM a.old WHERE x = 1")).isEqualTo("5000");
    }

    @Test
    void anUncommittedColumnUsesNoIndexOfAnotherInItsPlace() {
        start(1);
        succeed(one, "INSERT INTO a.old SELECT generate_series(1, 4999)");
        succeed(two, "BEGIN; ALTER TABLE a.old ADD z int DEFAULT 100");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, "ALTER TABLE a.old ADD w int DEFAULT 0");
        for (int look = 0; look < 3; look++) {
            assertThat(succeed(one, "SELECT count(*) FROM a.old WHERE w > 5")).isEqualTo("0");
        }
        sim.runFor(ofMillis(500));

        assertThat(succeed(two, "SELECT count(*) FROM a.old WHERE z > 5")).isEqualTo("5000");
    }

    @Test
    void anUncommittedColumnShowsNoValueOfAnotherInItsPlace() {
        start(1);
        String read = "SELECT z FROM a.old WHERE id = 0";
        succeed(
                two,
                "BEGIN; ALTER TABLE a.old ADD z int DEFAULT 5; CREATE MATERIALIZED VIEW v AS SELECT sum(z) FROM a.old");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
        succeed(one, "ALTER TABLE a.old ADD w int DEFAULT 5");
        succeed(one, "UPDATE a.old SET w = 77");

        assertThat(succeed(two, read)).isEqualTo("5");
        assertThat(succeed(two, "TABLE v")).isEqualTo("5");

        sim.network().heal();
        succeed(two, "ROLLBACK");
        succeed(two, "BEGIN; ALTER TABLE a.old ADD z int DEFAULT 6");
        assertThat(succeed(two, read)).isEqualTo("6");
        succeed(two, "COMMIT");
        succeed(two, "UPDATE a.old SET z = 7");
        assertThat(succeed(two, read)).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aColumnThatIsRolledBackToASavepointNeverReachesTheSource(boolean hasBeenWritten) {
        start(1);
        succeed(one, "CREATE TABLE a.numbered (id serial PRIMARY KEY, v int)");
        if (hasBeenWritten) {
            succeed(one, "INSERT INTO a.numbered (v) VALUES (1)");
        }
        for (String each : List.of(
                "BEGIN",
                "SAVEPOINT s",
                "INSERT INTO a.numbered (v) VALUES (2)",
                "ROLLBACK TO s",
                "ALTER TABLE a.numbered ADD x int NOT NULL",
                "SELECT count(x) FROM a.numbered",
                "ROLLBACK TO s",
                "COMMIT")) {
            succeed(one, each);
        }

        assertThat(succeed(one, "INSERT INTO a.numbered (v) VALUES (3) RETURNING id"))
                .isEqualTo(hasBeenWritten ? "3" : "2");
    }

    @Test
    void aWriteThatAQueryFeedsFindsARollupsRowsUnderNullKeys() {
        start(1);
        succeed(one, "CREATE TABLE a.totals ON EXPIRY AS SELECT x, y, count(*) AS n FROM a.old GROUP BY 1, 2");
        succeed(one, "INSERT INTO a.totals VALUES (0, 1, 1), (0, NULL, 1), (NULL, NULL, 1)");
        succeed(one, "UPDATE a.totals SET n = n + 1 WHERE n > (SELECT id FROM a.old) RETURNING x");
        assertThat(succeed(one, "SELECT sum(n) FROM a.totals")).isEqualTo("6");

        succeed(one, "DELETE FROM a.totals WHERE x = NULL AND y = NULL");
        succeed(one, "DELETE FROM a.totals t USING a.old o WHERE t.x = o.x RETURNING n");
        assertThat(succeed(one, "SELECT count(*) FROM a.totals")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void noWriteLandsBetweenACopyAndItsDrop(String source) {
        start(1);
        succeed(one, "BEGIN; CREATE TABLE " + source + ".new (id int PRIMARY KEY)");
        succeed(one, "INSERT INTO " + source + ".new SELECT id FROM a.old; DROP TABLE a.old");
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("controller-"));
        List<SqlClient.Answer> commit = send(one, "COMMIT");
        sim.runFor(ofMillis(200));
        List<SqlClient.Answer> insert = send(two, "INSERT INTO a.old VALUES (1, 1, 1)");
        sim.runFor(ofMillis(200));
        sim.network().heal();

        assertThat(await(commit).state()).isNull();
        assertThat(await(insert).state()).isEqualTo("42P01");
    }

    @ParameterizedTest
    @ValueSource(strings = {REMAKE, "ALTER TABLE a.old DROP x, ADD x int"})
    void aBlockThatDdlOvertakesIsAConflict(String ddl) {
        start(1);
        for (int rows : List.of(1, 20)) {
            succeed(two, "BEGIN");
            IntStream.rangeClosed(1, rows)
                    .forEach(id -> succeed(two, "INSERT INTO a.old (id, x) VALUES (" + id + ", 1)"));
            succeed(one, ddl);
            assertThat(two.run("COMMIT").state()).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT 1        | INSERT INTO a.old (id, x) VALUES (1, 1)         |
        SELECT 1        | INSERT INTO a.old (id, x) SELECT 1, count(*) FROM a.t |
        BEGIN           | INSERT INTO a.old (id, x) VALUES (1, 1)         |
        BEGIN; SELECT 1 | INSERT INTO a.old (id, x) VALUES (1, 1); COMMIT | 40001
        BEGIN; SELECT 1 | SELECT x FROM a.old                             | 40001
        """)
    void aStatementThatWaitsForDdlIsNotToldThatItsNamesAreMissing(
            String before, String statement, @Nullable String state) {
        start(1);
        for (String ddl : List.of(REMAKE, "ALTER TABLE a.old DROP x, ADD x int")) {
            succeed(two, before);
            succeed(one, "BEGIN; " + ddl);
            sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("controller-"));
            List<SqlClient.Answer> commit = send(one, "COMMIT");
            sim.runFor(ofMillis(200));
            List<SqlClient.Answer> answer = send(two, statement);
            sim.runFor(ofMillis(200));
            sim.network().heal();
            assertThat(await(commit).state()).isNull();
            assertThat(await(answer).state()).isEqualTo(state);
            succeed(two, "ROLLBACK; DELETE FROM a.old");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        DROP TABLE a.again           | CREATE TABLE a.again (id int PRIMARY KEY)
        DROP MATERIALIZED VIEW again | CREATE MATERIALIZED VIEW again AS TABLE a.old
        DROP INDEX again             | CREATE INDEX again ON indexed (x)
        """)
    void aDropDoesNotCommitAndLeaveWhatWasMadeAgainMeanwhile(String drop, String create) {
        start(1);
        succeed(one, "CREATE MATERIALIZED VIEW indexed AS TABLE a.old; " + create);
        succeed(one, "BEGIN; " + drop);
        succeed(two, drop + "; " + create);
        assertThat(one.run("COMMIT").state()).isEqualTo("40001");
        succeed(one, drop);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        CREATE TABLE IF NOT EXISTS a.new (id int PRIMARY KEY)           |                                           |
        CREATE TABLE IF NOT EXISTS a.new (id int PRIMARY KEY); SELECT 1 |                                           |
        CREATE OR REPLACE MATERIALIZED VIEW new AS TABLE a.old          |                                           |
        CREATE INDEX ON seen (x)                                        |                                           |
        DROP MATERIALIZED VIEW seen CASCADE                             | CREATE MATERIALIZED VIEW new AS TABLE seen |
        CREATE TABLE a.new (id int PRIMARY KEY)                         |                                           | 42P07
        """)
    void ddlThatLosesARaceEndsAsIfItHadComeSecond(String ddl, @Nullable String rival, @Nullable String state) {
        start(1);
        // This connects the rival's gateway to the controller, or its commit might be the one to lose.
        succeed(two, "CREATE MATERIALIZED VIEW seen AS TABLE a.old");
        succeed(two, "BEGIN; " + (rival == null ? ddl : rival));
        List<SqlClient.Answer> commit = send(two, "COMMIT");
        assertThat(one.run(ddl).state()).isEqualTo(state);
        assertThat(await(commit).state()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DROP MATERIALIZED VIEW below", "DROP TABLE a.old CASCADE", "ALTER TABLE a.old DROP x CASCADE"})
    void aTransactionMayDropWhatOnlyTheDefinitionThatItReplacesReads(String drop) {
        start(1);
        succeed(one, """
                CREATE MATERIALIZED VIEW below AS SELECT x FROM a.old; CREATE MATERIALIZED VIEW other AS SELECT 0 AS n;
                CREATE MATERIALIZED VIEW middle AS SELECT x FROM below; CREATE INDEX by_x ON middle (x);
                CREATE MATERIALIZED VIEW above AS SELECT x + 1 FROM middle;
                CREATE TABLE a.new (x int PRIMARY KEY); INSERT INTO a.new VALUES (7)""");
        String frontier = succeed(two, "TABLE above; SHOW freshet.frontier");
        String migration = "BEGIN; CREATE OR REPLACE MATERIALIZED VIEW other AS SELECT x AS n FROM middle;"
                + " CREATE OR REPLACE MATERIALIZED VIEW middle AS SELECT x FROM a.new; " + drop;

        succeed(one, migration);
        succeed(two, "CREATE OR REPLACE MATERIALIZED VIEW above AS SELECT x + 2 FROM middle");
        assertThat(one.run("COMMIT").state()).isEqualTo("40001");
        assertThat(succeed(two, "TABLE above")).isEqualTo("2");

        succeed(two, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE above; FETCH 2 FROM c");
        assertThat(succeed(one, migration + "; TABLE above; COMMIT")).isEqualTo("9");
        assertThat(IntStream.range(0, 20)
                        .mapToObj(_ -> two.run("FETCH 1 FROM c").state()))
                .containsAnyOf("42P01", "72000");
        assertThat(succeed(two, "ROLLBACK; TABLE above")).isEqualTo("9");
        assertThat(succeed(two, "TABLE other")).isEqualTo("7");
        assertThat(two.run("TABLE below").state()).isEqualTo("42P01");
        assertThat(two.run("DECLARE d CURSOR FOR SUBSCRIBE above AFTER '" + frontier + "'; FETCH 1 FROM d")
                        .state())
                .isEqualTo("72000");
        succeed(two, "DROP INDEX by_x");
    }

    @Test
    void aBlockWhoseTableMayExistConflictsWithItsMaker() {
        start(1);
        String create = "CREATE TABLE IF NOT EXISTS a.new (id int PRIMARY KEY)";
        succeed(one, "BEGIN; " + create);
        succeed(two, create);
        assertThat(one.run("COMMIT").state()).isEqualTo("40001");
    }

    @Test
    void ddlWhoseGatewayIsHeldUpBehindItsFenceIsAborted() {
        start(1);
        succeed(one, "BEGIN; DROP TABLE a.old");
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("controller-"));
        List<SqlClient.Answer> commit = send(one, "COMMIT");
        sim.runFor(ofMillis(200));
        succeed(two, "INSERT INTO a.old VALUES (1, 1, 1)");
        sim.network().heal();

        assertThat(await(commit).state()).isIn("40001", "57P03");
        assertThat(succeed(one, "SELECT count(*) FROM a.old")).isEqualTo("2");
    }

    /** The insert is planned without the column, on a gateway that doesn't hear of it. */
    @Test
    void aRequiredColumnHasNoNullsWheneverItsGatewayDies() {
        start(1);
        List<String> outcomes = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            gateways.run("CREATE TABLE a.t%d (id int PRIMARY KEY)".formatted(step));
            one = SqlClient.patient(sim, gateways, "gateway-1");
            succeed(one, "BEGIN; ALTER TABLE a.t%d ADD needed int NOT NULL".formatted(step));
            sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
            var _ = send(one, "COMMIT");
            sim.runFor(Duration.ofMillis(step * step / 2));
            sim.node("gateway-1").restart();
            boolean isInserted =
                    two.run("INSERT INTO a.t%d VALUES (1)".formatted(step)).succeeded();
            sim.network().heal();
            sim.runFor(Duration.ofSeconds(1));

            String row = gateways.run("SELECT max(to_jsonb(t)::text) FROM a.t%d t".formatted(step));
            assertThat(row).isEqualTo(isInserted ? "{\"id\": 1}" : null);
            outcomes.add(row);
        }
        assertThat(outcomes).containsNull().contains("{\"id\": 1}");
    }

    @Test
    void aNewTableMayGainARequiredColumnThatItsRowsHave() {
        start(1);
        String create = "CREATE TABLE a.new (id int PRIMARY KEY); ";
        String alter = "ALTER TABLE a.new ADD x int NOT NULL; ";
        assertThat(one.run(create + "INSERT INTO a.new VALUES (1); " + alter).state())
                .isEqualTo("23502");
        succeed(one, create + alter + "INSERT INTO a.new VALUES (1, 2)");
        assertThat(succeed(two, "SELECT x FROM a.new")).isEqualTo("2");
    }

    @Test
    void aNewTableKeepsNoDdlThatWasRolledBack() {
        start(1);
        succeed(two, "BEGIN; CREATE TABLE a.other (id int PRIMARY KEY); INSERT INTO a.other VALUES (1)");
        succeed(two, "SAVEPOINT s; ALTER TABLE a.other ADD z int NOT NULL; TABLE a.other; ROLLBACK TO s; COMMIT");
        succeed(two, "INSERT INTO a.other VALUES (2)");
    }

    @Test
    void theRowsOfATableThatTheCatalogRefusedAreNotAmongTheChanges() {
        start(1);
        succeed(one, "BEGIN; CREATE TABLE a.new (id int PRIMARY KEY); INSERT INTO a.new VALUES (1)");
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-1"));
        succeed(two, "CREATE TABLE a.new (id int PRIMARY KEY)");
        sim.after(ofMillis(200), sim.network()::heal);

        assertThat(one.run("COMMIT").state()).isEqualTo("42P07");
        assertThat(succeed(one, "SHOW freshet.last_commit")).isEmpty();
        succeed(two, "INSERT INTO a.new VALUES (2)");
        assertThat(succeed(two, NEW_CHANGES)).isEqualTo("2");
    }

    /** Commits the rows of a new table, and leaves its gateway cut off before the catalog has heard of it. */
    private List<SqlClient.Answer> strandNewTable(int rows) {
        succeed(
                one,
                "BEGIN; CREATE TABLE a.new (id int PRIMARY KEY); INSERT INTO a.new SELECT generate_series(1, " + rows
                        + ")");
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("controller-"));
        List<SqlClient.Answer> commit = send(one, "COMMIT");
        sim.runFor(ofSeconds(1));
        return commit;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5000})
    void theRowsOfADeadGatewaysNewTableAreNeverAmongTheChangesAndAreFreed(int rows) {
        start(1);
        SourceProbe probe = SourceProbe.connect(sim.tool("prober"), "a");
        int tables = tablesWithRows(probe);
        strandNewTable(rows);
        assertThat(tablesWithRows(probe)).isEqualTo(tables + 1);
        sim.node("gateway-1").kill();
        List.of("a-1", "a-2", "a-3").forEach(voter -> sim.node(voter).restart());
        assertThat(scenario.acceptLoss("a").wasAny()).isFalse();
        sim.runFor(ofSeconds(2));
        assertThat(succeed(two, NEW_CHANGES)).isNull();
        assertThat(tablesWithRows(probe)).isEqualTo(tables);
    }

    private int tablesWithRows(SourceProbe probe) {
        Optional<SourceProbe.Summary> summary = sim.await(done -> probe.summarize(ofSeconds(5), done));
        return summary.orElseThrow().rowCounts().size();
    }

    @ParameterizedTest
    @CsvSource({"1, , 1", "8, 40001, "})
    void aReadOfTheChangesWaitsForANewTablesFate(int seconds, @Nullable String state, @Nullable String changes) {
        start(1);
        List<SqlClient.Answer> commit = strandNewTable(1);
        List<SqlClient.Answer> read = send(two, NEW_CHANGES);
        sim.runFor(ofSeconds(seconds));
        sim.network().heal();
        assertThat(await(commit).state()).isEqualTo(state);
        assertThat(await(read)).isEqualTo(new SqlClient.Answer(null, "", changes));
        assertThat(two.run("SELECT id FROM a.new").value()).isEqualTo(changes);
    }

    @Test
    void aNewTableKeepsItsRowsIfItsGatewayCannotTellTheSource() {
        start(1);
        strandNewTable(1);
        sim.network().heal();
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("a-"));
        assertThat(succeed(two, NEW_CHANGES)).isEqualTo("1");
        assertThat(succeed(two, "SELECT id FROM a.new")).isEqualTo("1");
    }

    @Test
    void aTableThatItsOwnTransactionDropsHasNoChanges() {
        start(1);
        succeed(one, "CREATE TABLE a.new (id int PRIMARY KEY); INSERT INTO a.new VALUES (1); DROP TABLE a.new");
        assertThat(succeed(two, NEW_CHANGES)).isNull();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("ddl.seeds", 4));
    }

    /** A table is copied and made again, over and over, beside inserts and faults. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyAcknowledgedRowSurvivesMigrations(long seed) {
        start(seed);
        List<Integer> acknowledged = new ArrayList<>();
        List<SqlClient.Answer> migrations = new ArrayList<>();
        long end = sim.elapsed().plusSeconds(25).toNanos();
        BooleanSupplier goesOn = () -> sim.elapsed().toNanos() < end;
        insert(new SqlClient(sim, gateways), 1, acknowledged, goesOn);
        insert(new SqlClient(sim, gateways), 1_000_000, acknowledged, goesOn);
        migrate(new SqlClient(sim, gateways), migrations, goesOn);
        migrate(one, migrations, goesOn);
        migrate(two, migrations, goesOn);
        while (goesOn.getAsBoolean()) {
            strike();
        }
        sim.runFor(ofSeconds(25));

        assertThat(migrations).anyMatch(SqlClient.Answer::succeeded);
        assertThat(acknowledged).isNotEmpty();
        assertThat(gateways.run("SELECT string_agg(id::text, ',') FROM a.old").split(","))
                .containsAll(acknowledged.stream().map(String::valueOf).toList());
    }

    private void strike() {
        List<String> victims = List.of("a-1", "a-2", "a-3", "controller-1", "controller-2", "gateway-1", "gateway-2");
        String victim = victims.get(sim.random().nextInt(victims.size()));
        switch (sim.random().nextInt(3)) {
            case 0 -> sim.node(victim).restart();
            case 1 -> sim.network().isolate(victim);
            default -> sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals(victim));
        }
        sim.runFor(ofMillis(sim.random().nextInt(3000)));
        sim.network().heal();
        sim.runFor(ofMillis(sim.random().nextInt(2000)));
    }

    private void insert(SqlClient client, int id, List<Integer> acknowledged, BooleanSupplier goesOn) {
        client.query("INSERT INTO a.old (id) VALUES (" + id + ")", answer -> {
            if (answer.succeeded()) {
                acknowledged.add(id);
            }
            again(goesOn, () -> insert(client, id + 1, acknowledged, goesOn));
        });
    }

    private void migrate(SqlClient client, List<SqlClient.Answer> answers, BooleanSupplier goesOn) {
        client.query("""
                CREATE TABLE a.copy (id int PRIMARY KEY); INSERT INTO a.copy SELECT id FROM a.old; DROP TABLE a.old;
                CREATE TABLE a.old (id int PRIMARY KEY); INSERT INTO a.old SELECT id FROM a.copy; DROP TABLE a.copy
                """, answer -> {
            answers.add(answer);
            again(goesOn, () -> migrate(client, answers, goesOn));
        });
    }

    private void again(BooleanSupplier goesOn, Runnable step) {
        if (goesOn.getAsBoolean()) {
            sim.after(ofMillis(sim.random().nextInt(200)), step);
        }
    }
}
