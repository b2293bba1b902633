package io.freshet.e2e.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.core.Frontier;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import io.freshet.source.SourceWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool records each migration in the migration's own transaction, under a serial key. */
class MigrationRecordsSimulationTest {
    private static final List<String> VOTERS = List.of("a-1", "a-2", "a-3");
    private static final String MOVE =
            "CREATE TABLE a.saved (n int PRIMARY KEY); INSERT INTO a.saved VALUES (40); UPDATE a.total SET n = -40";
    private static final String COUNTS = """
            BEGIN READ ONLY; TABLE a.total;
            SELECT (SELECT count(*) FROM a.done) || ' ' || n || ' ' || (SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'm%') FROM a.total;
            COMMIT""";

    private Scenario scenario;
    private Simulation sim;
    private SqlGateways gateways;
    private SqlClient one;
    private SqlClient two;
    private long lastJoint;
    private int sent;
    private boolean ended;

    private void start(long seed) {
        scenario = new Scenario(seed);
        scenario.loaded = false;
        sim = scenario.sim;
        gateways = new SqlGateways(scenario);
        one = SqlClient.patient(sim, gateways, "gateway-1");
        two = SqlClient.patient(sim, gateways, "gateway-2");
        succeed(one, """
                CREATE TABLE a.done (id serial PRIMARY KEY, name text);
                CREATE TABLE a.total (id smallserial PRIMARY KEY, n int); INSERT INTO a.total (n) VALUES (0)""");
    }

    private static String migration(int number) {
        return "UPDATE a.total SET n = n + 1; CREATE SCHEMA m%1$d; INSERT INTO a.done (name) VALUES ('m%1$d') RETURNING name"
                .formatted(number);
    }

    private static String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }

    /** Leaves a migration's rows held at their source, and its gateway cut off from the controller. */
    private void strand() {
        strand(migration(1));
    }

    private void strand(String migration) {
        succeed(one, "BEGIN; " + migration);
        SourceWriter source = gateways.named("gateway-1").cluster().writer("a");
        sim.runUntil(() -> source.unanswered() == 0);
        List<SqlClient.Answer> answers = new ArrayList<>();
        long version = gateways.catalog().version();
        one.query("COMMIT", answers::add);
        // No fence goes up until the controller has answered once.
        sim.runUntil(() -> source.unanswered() > 0);
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("controller-"));
        sim.runFor(ofMillis(300));

        assertThat(source.unanswered()).isZero();
        assertThat(gateways.catalog().version()).isEqualTo(version);
        assertThat(answers).isEmpty();
    }

    /** Lets a stranded migration commit in the catalog, while nobody who knows that can tell the source. */
    private void commitUnheard() {
        sim.network().heal();
        sim.network()
                .cut((from, to) -> (from.equals("gateway-1") || from.startsWith("controller-")) && to.startsWith("a-"));
        sim.runFor(ofSeconds(1));
        sim.node("gateway-1").kill();
    }

    /** The controller still takes moments, but tells the source of no table. Gives what it would have said. */
    private List<String> withholdTheControllersNews() {
        List<String> news = new ArrayList<>();
        sim.network().omit((protocol, message) -> {
            String text = new String(message, ISO_8859_1);
            return protocol.contains("source-probe")
                    && (text.contains("done") || text.contains("total"))
                    && news.add(text);
        });
        return news;
    }

    @Test
    void rowsNeverLandIfTheCatalogHasNotHeard() {
        start(1);
        strand();
        sim.node("gateway-1").kill();

        assertThat(succeed(two, "SELECT n FROM a.total")).isEqualTo("0");
        assertThat(succeed(two, COUNTS)).isEqualTo("0 0 0");
        succeed(two, migration(2));
        assertThat(succeed(two, COUNTS)).isEqualTo("1 1 1");
    }

    @Test
    void aMomentHasTheRowsOfItsDdlThoughTheirSourceWasNeverTold() {
        start(1);
        List<String> news = withholdTheControllersNews();
        strand();
        sim.network().heal();
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("a-"));
        sim.runFor(ofSeconds(1));
        sim.node("gateway-1").kill();
        VOTERS.forEach(voter -> sim.node(voter).restart());
        assertThat(scenario.acceptLoss("a").wasAny()).isFalse();
        sim.runFor(ofSeconds(3));

        assertThat(news).isNotEmpty();
        assertThat(succeed(two, COUNTS)).isEqualTo("1 1 1");
    }

    /** A big migration's new tables get their rows before the older ones do. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "; CREATE TABLE a.bulk (n int PRIMARY KEY); INSERT INTO a.bulk SELECT generate_series(1, 3000)"
            })
    void aNewViewHasAllOfAMigrationThatItsSourceWasNeverToldOf(String more) {
        start(1);
        List<String> news = withholdTheControllersNews();
        strand(MOVE + more);
        commitUnheard();
        sim.network().heal();
        sim.runFor(ofSeconds(1));
        assertThat(news).isNotEmpty();
        succeed(two, "CREATE MATERIALIZED VIEW whole AS SELECT saved.n + total.n FROM a.saved, a.total");

        assertThat(succeed(two, "TABLE whole")).isEqualTo("0");
    }

    @Test
    void theRowsOfNewAndOlderTablesHaveOnePosition() {
        start(1);
        succeed(one, MOVE);

        assertThat(
                        succeed(
                                two,
                                "SELECT count(*) || ' ' || count(DISTINCT position) FROM freshet.changes('a', 0, 99) WHERE new_row ->> 'n' <> '0'"))
                .isEqualTo("2 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        INSERT INTO a.saved SELECT generate_series(41, 100040) | 100002
        CREATE MATERIALIZED VIEW seen AS TABLE a.saved         | 2
        CREATE MATERIALIZED VIEW seen AS TABLE a.saved; CREATE TABLE a.more (n int PRIMARY KEY); INSERT INTO a.more VALUES (1) | 3
        CREATE MATERIALIZED VIEW seen AS TABLE a.saved; DELETE FROM a.saved | 1
        """)
    void soHaveThoseThatNoFenceCanHoldInAnyRangeOfChanges(String more, int rows) {
        start(1);
        long before = lastCommit();
        succeed(one, MOVE + "; " + more);
        long position = lastCommit();
        succeed(one, "DROP MATERIALIZED VIEW IF EXISTS seen");
        succeed(one, "CREATE SCHEMA m1; INSERT INTO a.saved VALUES (7)");
        String changes = """
                SELECT string_agg(position || ' ' || count, ', ' ORDER BY position)
                FROM (SELECT position, count(*) FROM freshet.changes('a', %d, %d) GROUP BY 1) counts""";

        assertThat(succeed(two, changes.formatted(before, position - 1))).isNull();
        assertThat(succeed(two, changes.formatted(position - 1, position))).isEqualTo(position + " " + rows);
        assertThat(succeed(two, changes.formatted(before, position + 1)))
                .isEqualTo("%d %d, %d 1", position, rows, position + 1);
    }

    @Test
    void aMigrationIsToldItsOwnPositionThoughOthersCommitMeanwhile() {
        start(1);
        succeed(two, "CREATE TABLE a.busy (id serial PRIMARY KEY)");
        keepInserting();
        for (int number = 1; number <= 5; number++) {
            succeed(one, migration(number));

            assertThat(succeed(one, """
                    SELECT string_agg(table_name, ' ' ORDER BY table_name)
                    FROM freshet.changes('a', %1$d - 1, %1$d)""".formatted(lastCommit()))).isEqualTo("done total");
        }
    }

    @Test
    void aMomentThatIsSlowerThanASwitchDoesNotHaveItWithoutItsRows() {
        start(1);
        String view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT %1$d AS n, count(*) FROM a.ledger";
        succeed(one, view.formatted(0) + "; INSERT INTO a.done VALUES (0)");
        VOTERS.forEach(voter -> sim.node(voter).setOffloadTime(ofMillis(200)));
        List<SqlClient.Answer> answers = new ArrayList<>();
        for (int reader = 0; reader < 4; reader++) {
            keepComparing(SqlClient.patient(sim, gateways, "gateway-" + (1 + reader % 2)), answers);
        }
        for (int number = 1; number <= 20; number++) {
            succeed(one, (view + "; INSERT INTO a.done VALUES (%1$d)").formatted(number));
        }

        assertThat(answers)
                .filteredOn(SqlClient.Answer::succeeded)
                .extracting(SqlClient.Answer::value)
                .containsOnly("0");
    }

    private void keepComparing(SqlClient reader, List<SqlClient.Answer> answers) {
        reader.query(
                "ROLLBACK; BEGIN READ ONLY; TABLE a.total; SELECT n - (SELECT max(id) FROM a.done) FROM v", answer -> {
                    answers.add(answer);
                    sim.after(ofMillis(10), () -> keepComparing(reader, answers));
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMigrationIsToldItsOwnPositionThoughTheNextHasCommittedByThen(boolean losesPrimary) {
        start(1);
        succeed(one, "BEGIN; " + migration(1));
        SourceWriter source = gateways.named("gateway-1").cluster().writer("a");
        sim.runUntil(() -> source.unanswered() == 0);
        List<SqlClient.Answer> answers = new ArrayList<>();
        long version = gateways.catalog().version();
        one.query("COMMIT", answers::add);
        sim.runUntil(() -> gateways.catalog().version() > version);
        sim.node("gateway-1").pause();
        succeed(two, migration(2));
        if (losesPrimary) {
            VOTERS.forEach(voter -> sim.node(voter).restart());
            sim.runFor(ofSeconds(1));
        }
        sim.node("gateway-1").resume();
        sim.runUntil(() -> !answers.isEmpty());

        assertThat(succeed(
                        two,
                        "SELECT new_row ->> 'name' FROM freshet.changes('a', %1$d - 1, %1$d) WHERE table_name = 'done'"
                                .formatted(lastCommit())))
                .isEqualTo("m1");
    }

    private void keepInserting() {
        two.query("INSERT INTO a.busy DEFAULT VALUES", _ -> keepInserting());
    }

    private long lastCommit() {
        return Frontier.parse(succeed(one, "SHOW freshet.last_commit")).position("a");
    }

    @Test
    void aNewTableIsNotUsedWithoutItsHeldRows() {
        start(1);
        strand(MOVE);
        commitUnheard();
        List<SqlClient.Answer> answers = new ArrayList<>();
        two.query("INSERT INTO a.saved VALUES (40)", answers::add);
        sim.runFor(ofSeconds(1));
        sim.network().heal();
        sim.runUntil(() -> !answers.isEmpty());

        assertThat(answers.getFirst().state()).isEqualTo("23505");
    }

    @Test
    void aViewThatIsMadeWithANewTableStartsWithItsRows() {
        start(1);
        strand(MOVE + "; CREATE MATERIALIZED VIEW seen AS TABLE a.saved");
        sim.network().heal();
        sim.runUntil(() -> gateways.catalog().view("seen").isPresent());

        assertThat(succeed(two, "TABLE seen")).isEqualTo("40");
    }

    @Test
    void aMigrationWhoseSwitchIsHeldUpHasItsPlaceAndIsListedWhole() {
        start(1);
        succeed(one, "CREATE TABLE a.later (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE a.later");
        succeed(one, "CREATE TABLE a.last (id int PRIMARY KEY); SET statement_timeout = 1000");
        sim.network().isolate(sim.config().names(Role.STORE));
        String migration = """
                ALTER TABLE a.later ADD tax int; CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT tax FROM a.later;
                INSERT INTO a.done VALUES (1)""";
        assertThat(one.run(migration).state()).isEqualTo("40003");
        succeed(one, "INSERT INTO a.last VALUES (1)");

        assertThat(succeed(two, "SELECT count(*) FROM a.done")).isEqualTo("1");
        assertThat(succeed(two, "SELECT table_name FROM freshet.changes('a', 0, 99) ORDER BY position DESC LIMIT 1"))
                .isEqualTo("last");
        assertThat(succeed(two, "SELECT definition FROM pg_matviews WHERE matviewname = 'v'"))
                .contains("tax");
        assertThat(succeed(two, "SELECT statement FROM freshet.definitions WHERE statement LIKE 'CREATE MAT%.v AS%'"))
                .contains("tax");
    }

    @Test
    void heldRowsLandBeforeALaterWriteThoughTheirGatewayHasDied() {
        start(1);
        succeed(one, "CREATE TABLE a.later (id int PRIMARY KEY)");
        strand();
        sim.network().heal();
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("a-"));
        sim.runFor(ofSeconds(1));
        sim.node("gateway-1").kill();
        sim.runFor(ofSeconds(2));
        succeed(two, "INSERT INTO a.later VALUES (1)");

        assertThat(succeed(two, COUNTS)).isEqualTo("1 1 1");
        assertThat(succeed(two, "SELECT table_name FROM freshet.changes('a', 0, 99) ORDER BY position DESC LIMIT 1"))
                .isEqualTo("later");
    }

    @Test
    void aMigrationThatFindsNoControllerHoldsUpNoTable() {
        start(1);
        succeed(one, "BEGIN; CREATE SCHEMA m1; TABLE a.total; INSERT INTO a.done (name) VALUES ('m1')");
        sim.node("controller-1").kill();
        sim.node("controller-2").kill();
        assertThat(one.run("COMMIT").state()).isEqualTo("57P03");

        assertThat(succeed(two, "UPDATE a.total SET n = 7 RETURNING n")).isEqualTo("7");
        assertThat(succeed(two, "SELECT count(*) FROM a.done")).isEqualTo("0");
    }

    @Test
    void aTableThatAnUndecidedMigrationHasOnlyReadCanBeRead() {
        start(1);
        strand("CREATE SCHEMA m1; TABLE a.total; INSERT INTO a.done (name) VALUES ('m1')");
        sim.node("controller-1").kill();
        sim.node("controller-2").kill();

        assertThat(succeed(two, "SELECT n FROM a.total")).isEqualTo("0");
        assertThat(two.run("UPDATE a.total SET n = 7").state()).isEqualTo("57P03");
    }

    @Test
    void aMigrationMayFillANewTableWithManyRows() {
        start(1);
        succeed(
                one,
                "CREATE TABLE a.big (id int PRIMARY KEY); INSERT INTO a.big SELECT generate_series(1, 5000);"
                        + "TRUNCATE a.total; INSERT INTO a.total VALUES (1, 0); " + migration(1));

        assertThat(succeed(two, COUNTS)).isEqualTo("1 1 1");
        assertThat(succeed(two, "SELECT count(*) FROM a.big")).isEqualTo("5000");
    }

    @Test
    void migrationsThatArriveWithTheirCommitsTakeTurns() {
        start(1);
        List<SqlClient.Answer> answers = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            SqlClient.patient(sim, gateways, "gateway-" + (1 + i % 2))
                    .query("CREATE SCHEMA m%1$d; INSERT INTO a.done VALUES (%1$d)".formatted(i), answers::add);
        }
        sim.runUntil(() -> answers.size() == 30);

        assertThat(answers).extracting(SqlClient.Answer::state).containsOnlyNulls();
        assertThat(succeed(two, COUNTS)).isEqualTo("30 0 30");
    }

    @Test
    void aGatewayThatIsCutOffDoesNotCallACommittedTransactionUndecided() {
        start(1);
        String id = succeed(one, "BEGIN; UPDATE a.total SET n = 1; SELECT pg_current_xact_id(); COMMIT");
        String status = "SELECT pg_xact_status('" + id + "')";
        assertThat(succeed(two, status)).isEqualTo("committed");
        sim.network().isolate("gateway-2");

        assertThat(two.run(status).state()).isEqualTo("57P03");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatIsDownHidesOnlyTheFatesOfThoseThatMayHaveUsedIt(boolean losesPrimary) {
        start(1);
        succeed(one, "CREATE TABLE b.other (id int PRIMARY KEY)");
        String turned = succeed(one, """
                BEGIN; SELECT pg_current_xact_id(); SAVEPOINT s; UPDATE a.total SET n = 1; ROLLBACK TO s;
                INSERT INTO b.other VALUES (1); COMMIT""");
        String open = succeed(one, "BEGIN; SELECT pg_current_xact_id(); UPDATE a.total SET n = 1");
        succeed(one, "TABLE a.total");
        List.of("gateway-1", "b-1", "b-2", "b-3").forEach(name -> sim.node(name).kill());
        if (losesPrimary) {
            sim.runFor(ofSeconds(1));
            VOTERS.forEach(voter -> sim.node(voter).restart());
            assertThat(scenario.acceptLoss("a").wasAny()).isFalse();
            sim.runFor(ofSeconds(3));
        }

        assertThat(succeed(two, "SELECT pg_xact_status('" + open + "')")).isEqualTo("aborted");
        assertThat(two.run("SELECT pg_xact_status('" + turned + "')").state()).isEqualTo("57P03");
    }

    @Test
    void rowsOfSeveralTablesLandAtOnePositionWhichTheClientIsTold() {
        start(1);
        succeed(one, "TRUNCATE a.total; INSERT INTO a.total VALUES (1, 5), (2, 6); " + migration(1));
        long position = lastCommit();

        assertThat(succeed(two, "SELECT count(*) FROM freshet.changes('a', %1$s - 1, %1$s)".formatted(position)))
                .isEqualTo("3");
        assertThat(succeed(two, "SELECT sum(n) FROM a.total")).isEqualTo("13");
    }

    @Test
    void serialNumbersPassTakenKeysAndAreNeverUsedAgain() {
        start(1);
        String ids = "; SELECT string_agg(id::text, ',' ORDER BY id) FROM a.done";
        assertThat(succeed(one, "INSERT INTO a.done VALUES (DEFAULT), (3), (DEFAULT), (9)" + ids))
                .isEqualTo("1,2,3,9");
        assertThat(succeed(two, "INSERT INTO a.done (name) SELECT 'n' FROM generate_series(1, 2)" + ids))
                .isEqualTo("1,2,3,4,5,9");
        succeed(one, "DELETE FROM a.done");
        assertThat(succeed(one, "INSERT INTO a.done (name) VALUES ((SELECT 'n')) RETURNING id"))
                .isEqualTo("6");
        succeed(one, "INSERT INTO a.done (name) SELECT 'n' FROM generate_series(1, 5000)");
        succeed(one, "DELETE FROM a.done");
        VOTERS.forEach(voter -> sim.node(voter).restart());
        sim.runFor(ofSeconds(3));

        assertThat(succeed(two, "INSERT INTO a.done DEFAULT VALUES RETURNING id > 5006"))
                .isEqualTo("t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        CREATE MATERIALIZED VIEW seen AS TABLE a.total; UPDATE a.total SET n = 1                    | 0A000
        UPDATE a.total SET n = 1; ALTER TABLE a.total ADD x int                                     | 0A000
        CREATE SCHEMA m1; INSERT INTO a.done (name) SELECT 'n' FROM generate_series(1, 5000)        | 54000
        INSERT INTO a.total (n) SELECT generate_series(1, 40000)                                    | 22003
        INSERT INTO a.done VALUES (NULL)                                                            | 23502
        CREATE SCHEMA m1; TRUNCATE a.total RESTART IDENTITY                                         | 0A000
        CREATE INDEX ON a.total (n) INCLUDE (missing)                                               | 42703
        CREATE TABLE a.k (id int NOT NULL); INSERT INTO a.k VALUES (1), (1) ON CONFLICT DO NOTHING; ALTER TABLE a.k ADD PRIMARY KEY (id) | 0A000
        CREATE TABLE a.k (id int NOT NULL); INSERT INTO a.k VALUES (1) ON CONFLICT (id) DO NOTHING  | 42P10
        CREATE TABLE a.k (id int NOT NULL, n int); SELECT n FROM a.k GROUP BY id                    | 42803
        UPDATE a.total SET id = DEFAULT                                                             | 0A000
        ALTER TABLE a.total ADD x serial                                                            | 0A000
        """)
    void whatIsRefusedLeavesNothing(String sql, String state) {
        start(1);
        assertThat(one.run(sql).state()).isEqualTo(state);
        assertThat(succeed(two, COUNTS)).isEqualTo("0 0 0");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("ddl.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void migrationsAndTheirRecordsAgreeThroughFaults(long seed) {
        start(seed);
        List<SqlClient.Answer> migrations = new ArrayList<>();
        List<SqlClient.Answer> others = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            repeat(new SqlClient(sim, gateways), MigrationRecordsSimulationTest::migration, migrations);
        }
        repeat(
                new SqlClient(sim, gateways),
                "ALTER TABLE a.total ADD x%1$d int; ALTER TABLE a.total DROP x%1$d"::formatted,
                others);
        repeat(new SqlClient(sim, gateways), _ -> "ALTER TABLE a.done DROP IF EXISTS x, ADD x int", others);
        List<String> victims = List.of("a-1", "a-2", "a-3", "controller-1", "controller-2", "gateway-1", "gateway-2");
        for (int fault = 0; fault < 10; fault++) {
            int before = sent;
            sim.runUntil(() -> sent > before);
            sim.runFor(ofMillis(sim.random().nextInt(25)));
            String victim = victims.get(sim.random().nextInt(victims.size()));
            if (sim.random().nextBoolean()) {
                sim.node(victim).restart();
            } else {
                sim.network().isolate(victim);
            }
            sim.runFor(ofMillis(sim.random().nextInt(3000)));
            sim.network().heal();
            sim.runFor(ofMillis(sim.random().nextInt(1500)));
        }
        ended = true;
        sim.runFor(ofSeconds(20));

        String names = gateways.run("SELECT string_agg(name, ',' ORDER BY name) FROM a.done");
        assertThat(
                        gateways.run(
                                "SELECT string_agg(nspname::text, ',' ORDER BY nspname) FROM pg_namespace WHERE nspname LIKE 'm%'"))
                .isEqualTo(names);
        int total = Integer.parseInt(gateways.run("SELECT n FROM a.total"));
        assertThat(names.split(",")).hasSize(total);
        assertThat(migrations)
                .filteredOn(SqlClient.Answer::succeeded)
                .extracting(SqlClient.Answer::value)
                .isNotEmpty()
                .isSubsetOf(names.split(","));
        assertThat(others).anyMatch(SqlClient.Answer::succeeded);
    }

    /** Each has a record and a replacement, some of them more, and is disturbed at a random step. */
    @ParameterizedTest
    @MethodSource("seeds")
    void rowsDefinitionsAndReplacementsTakeEffectTogetherOrNotAtAll(long seed) {
        start(seed);
        succeed(two, "CREATE TABLE a.base (id int PRIMARY KEY); INSERT INTO a.base VALUES (0)");
        succeed(two, "CREATE MATERIALIZED VIEW v AS SELECT id FROM a.base; CREATE MATERIALIZED VIEW w AS TABLE v");
        for (int number = 1; number <= 8; number++) {
            migrateDisturbed(number);
        }
    }

    private void migrateDisturbed(int number) {
        List<String> parts = new ArrayList<>(List.of("INSERT INTO a.done VALUES (%1$d)", "CREATE SCHEMA m%1$d"));
        String replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT ";
        String table = "CREATE TABLE a.t%1$d (id int PRIMARY KEY); INSERT INTO a.t%1$d VALUES (%1$d); ";
        List<String> replacements = List.of(
                replace + "id + %1$d AS id FROM a.base",
                table + replace + "id + %1$d AS id FROM a.base",
                table + replace + "id FROM a.t%1$d",
                "ALTER TABLE a.base ADD c%1$d int DEFAULT %1$d; " + replace + "c%1$d AS id FROM a.base");
        parts.add(sim.random().nextInt(3), replacements.get(sim.random().nextInt(replacements.size())));
        boolean makesSchema = sim.random().nextBoolean() || !parts.remove("CREATE SCHEMA m%1$d");
        SqlClient client = SqlClient.patient(sim, gateways, "gateway-1");
        String id = succeed(
                client, ("BEGIN; " + String.join("; ", parts) + "; SELECT pg_current_xact_id()").formatted(number));
        int millis = 1 + sim.random().nextInt(sim.random().nextBoolean() ? 40 : 1500);
        int disturbance = sim.random().nextInt(5);
        List<SqlClient.Answer> answers = new ArrayList<>();
        client.query((disturbance == 0 ? "SET statement_timeout = " + millis + "; " : "") + "COMMIT", answers::add);
        sim.after(ofMillis(millis), () -> {
            switch (disturbance) {
                case 1 -> sim.node("gateway-1").restart();
                case 2 ->
                    sim.node("controller-" + (1 + sim.random().nextInt(3))).restart();
                case 3 -> sim.node(VOTERS.get(sim.random().nextInt(3))).restart();
                default -> {}
            }
        });

        String recorded = "SELECT count(*) FROM a.done WHERE id = " + number;
        String replaced = "SELECT count(*) FROM w WHERE id = " + number;
        for (Duration end = sim.elapsed().plusSeconds(4);
                answers.isEmpty() || sim.elapsed().compareTo(end) < 0;
                sim.runFor(ofMillis(sim.random().nextInt(answers.isEmpty() ? 20 : 1000)))) {
            SqlClient.Answer atOneMoment = two.run("SELECT (%s) = (%s)".formatted(recorded, replaced));
            assertThat(atOneMoment.value()).isEqualTo(atOneMoment.succeeded() ? "t" : null);
            if ("1".equals(two.run(recorded).value())) {
                assertThat(succeed(two, replaced)).isEqualTo("1");
            }
            Catalog restored = gateways.catalog().switched();
            assertThat(restored.view("v").orElseThrow().sql().contains(String.valueOf(number)))
                    .isEqualTo(restored.table("a", "done").orElseThrow().notes().joint() != lastJoint);
        }

        String outcome = gateways.run(recorded);
        assertThat(gateways.run(replaced)).isEqualTo(outcome);
        assertThat(gateways.run("SELECT count(*) FROM pg_namespace WHERE nspname = 'm" + number + "'"))
                .isEqualTo(makesSchema ? outcome : "0");
        assertThat(gateways.run("SELECT (pg_xact_status('" + id + "') = 'committed')::int"))
                .isEqualTo(outcome);
        if (!answers.getFirst().isUnknown()) {
            assertThat(outcome).isEqualTo(answers.getFirst().succeeded() ? "1" : "0");
        }
        lastJoint = gateways.catalog().table("a", "done").orElseThrow().notes().joint();
        client.hangUp();
    }

    private void repeat(SqlClient client, IntFunction<String> sql, List<SqlClient.Answer> answers) {
        if (!ended) {
            client.query(sql.apply(++sent), answer -> {
                answers.add(answer);
                sim.after(ofMillis(sim.random().nextInt(400)), () -> repeat(client, sql, answers));
            });
        }
    }
}
