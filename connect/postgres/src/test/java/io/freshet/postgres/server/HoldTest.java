package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.catalog.ServerUrl;
import io.freshet.servers.PostgresPrograms;
import io.freshet.servers.PostgresServer;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HoldTest {
    @Test
    void ownersCanAddPartitionsAndDumpAnEarlierReleasesGateAndNobodyElseCanReachIt() throws Exception {
        Hold hold = holdFor("hold_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE hold_source; CREATE ROLE hold_database; CREATE ROLE "hold Table"; CREATE ROLE hold_other;
                    ALTER DATABASE %s OWNER TO hold_database; GRANT CREATE ON SCHEMA public TO PUBLIC;
                    CREATE TABLE sales (day int PRIMARY KEY) PARTITION BY LIST (day); ALTER TABLE sales OWNER TO "hold Table";
                    CREATE PUBLICATION p FOR TABLE sales""".formatted(session.<String>one("SELECT current_database()", row -> row.getString(1))));
            session.execute("CREATE SCHEMA %1$s; CREATE UNLOGGED TABLE %1$s.gate ()".formatted(hold.schema()));
            hold.install(session, Publication.describe(session, "p").layout());
            String function = session.one("SELECT tgfoid::regproc FROM pg_trigger", row -> row.getString(1));

            session.execute("""
                    SET ROLE "hold Table"; CREATE TABLE first PARTITION OF sales FOR VALUES IN (1);
                    CREATE TABLE second (day int PRIMARY KEY); ALTER TABLE sales ATTACH PARTITION second FOR VALUES IN (2);
                    RESET ROLE; ALTER TABLE sales OWNER TO hold_other;
                    SET ROLE hold_other; CREATE TABLE third PARTITION OF sales FOR VALUES IN (3); CREATE TABLE own ()""");
            assertThat(session.all("SELECT FROM pg_trigger", _ -> true)).hasSize(4);

            for (String owner : List.of("hold_database", "hold Table")) {
                session.execute("SET ROLE " + Session.identifier(owner));
                session.execute(
                        "DO $$ BEGIN LOCK %1$s.gate IN ACCESS SHARE MODE; END $$; TABLE %1$s.gate; TABLE %1$s.armed"
                                .formatted(hold.schema()));
                assertDenied(
                        session,
                        "SELECT " + hold.take(),
                        "SELECT " + hold.arm(true),
                        "SELECT " + hold.schema() + ".remove(NULL)",
                        "DO $$ BEGIN LOCK " + hold.schema() + ".gate IN EXCLUSIVE MODE; END $$");
            }
            session.execute("SET ROLE hold_other");
            assertGateIsOutOfReach(session, hold, function);
        }
    }

    @Test
    void theSequenceIsLoggedEvenIfAnEarlierReleaseMadeIt() throws Exception {
        Hold hold = holdFor("logged_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute(
                    "CREATE ROLE logged_source; CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
            String sequence = "SELECT oid::regclass FROM pg_class WHERE relname = 'armed' AND relpersistence = 'p'";
            hold.install(session, Publication.describe(session, "p").layout());
            session.execute(
                    "ALTER SEQUENCE %s SET UNLOGGED".formatted(session.<String>one(sequence, row -> row.getString(1))));
            hold.install(session, Publication.describe(session, "p").layout());
            assertThat(session.all(sequence, _ -> true)).hasSize(1);
        }
    }

    @Test
    void aWriterThatKeepsTheSequenceUnloggedKeepsNoNewTableFromTheHold() throws Exception {
        Hold hold = holdFor("busy_source");
        PostgresServer postgres = PostgresServer.shared();
        try (Session session = new Session(postgres.newDatabase(), _ -> {});
                Session job = new Session(
                        DriverManager.getConnection(
                                postgres.jdbcUrl(session.one("SELECT current_database()", row -> row.getString(1)))),
                        _ -> {})) {
            session.execute(
                    "CREATE ROLE busy_source; CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES");
            hold.install(session, Publication.describe(session, "p").layout());
            String sequence =
                    session.one("SELECT oid::regclass FROM pg_class WHERE relname = 'armed'", row -> row.getString(1));
            session.execute("ALTER SEQUENCE " + sequence + " SET UNLOGGED; CREATE TABLE added (id int PRIMARY KEY)");
            job.execute("BEGIN; INSERT INTO t VALUES (1)");

            assertThat(hold.install(session, Publication.describe(session, "p").layout()))
                    .singleElement()
                    .asString()
                    .contains("still unlogged");

            assertThat(session.all("SELECT FROM pg_trigger", _ -> true)).hasSize(2);
        }
    }

    @Test
    void anOwnerDumpsWithoutReachingTheGateAndCanBeDropped() throws Exception {
        Hold hold = holdFor("dumped_source");
        PostgresServer postgres = PostgresServer.shared();
        try (Session session = new Session(postgres.newDatabase(), _ -> {})) {
            int version = session.one("SHOW server_version_num", row -> row.getInt(1));
            assumeTrue(version >= 180000, "an older dump names the sequence");
            session.execute("""
                    CREATE ROLE dumped_source; CREATE ROLE dumped_owner; GRANT CREATE ON SCHEMA public TO PUBLIC;
                    CREATE TABLE sales (day int PRIMARY KEY) PARTITION BY LIST (day); ALTER TABLE sales OWNER TO dumped_owner;
                    CREATE PUBLICATION p FOR TABLE sales""");
            Layout layout = Publication.describe(session, "p").layout();
            hold.install(session, layout);
            hold.install(session, layout);
            String function = session.one("SELECT tgfoid::regproc FROM pg_trigger", row -> row.getString(1));

            session.execute("""
                    SELECT %s; SET ROLE dumped_owner; CREATE TABLE own ();
                    CREATE TABLE first PARTITION OF sales FOR VALUES IN (1); INSERT INTO sales VALUES (1)""".formatted(hold.arm(true)));
            Process dump = new ProcessBuilder(
                            PostgresPrograms.find("pg_dump").toString(),
                            "--role=dumped_owner",
                            postgres.url(session.one("SELECT current_database()", row -> row.getString(1))))
                    .redirectErrorStream(true)
                    .start();
            String output = new String(dump.getInputStream().readAllBytes(), UTF_8);
            assertThat(dump.waitFor()).as(output).isZero();

            session.execute(
                    "BEGIN; RESET ROLE; REASSIGN OWNED BY dumped_owner TO postgres; DROP ROLE dumped_owner; ROLLBACK");
            assertGateIsOutOfReach(session, hold, function);
        }
    }

    @Test
    void aSuperuserExtendsTheHoldOfAnOwnerAndItStillWorks() throws Exception {
        Hold hold = holdFor("extended_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE extended_source; CREATE ROLE extended_owner; GRANT CREATE ON DATABASE %s TO extended_owner;
                    CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO extended_owner;
                    CREATE PUBLICATION p FOR TABLE t""".formatted(session.<String>one("SELECT current_database()", row -> row.getString(1))));
            Layout layout = Publication.describe(session, "p").layout();
            session.execute("SET ROLE extended_owner");
            hold.install(session, layout);
            session.execute("RESET ROLE");
            hold.install(session, layout);

            assertThat(writeLocksTheGate(session, hold)).isTrue();
            assertThat(session.<Boolean>one("SELECT " + hold.take(), row -> row.getBoolean(1)))
                    .isTrue();

            session.execute("SET ROLE extended_source");
            hold.remove(session);
            assertThat(session.all("SELECT FROM pg_trigger UNION ALL SELECT WHERE " + hold.hasTraces(), _ -> true))
                    .isEmpty();
        }
    }

    @Test
    void aHoldThatItsOwnerCouldNotExtendIsTakenOverAndThenMovesAsOne() throws Exception {
        Hold hold = holdFor("split_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE split_source; CREATE ROLE split_owner; CREATE ROLE split_admin SUPERUSER; CREATE ROLE split_heir;
                    GRANT CREATE ON DATABASE %s TO split_owner; CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE own (id int PRIMARY KEY);
                    ALTER TABLE own OWNER TO split_owner; CREATE PUBLICATION p FOR TABLE own; SET ROLE split_owner""".formatted(session.<String>one("SELECT current_database()", row -> row.getString(1))));
            hold.install(session, Publication.describe(session, "p").layout());
            session.execute("SET ROLE split_admin; ALTER PUBLICATION p ADD TABLE t");
            Layout layout = Publication.describe(session, "p").layout();
            hold.install(session, layout);
            session.execute("RESET ROLE; REASSIGN OWNED BY split_admin TO split_heir");

            assertThat(writeLocksTheGate(session, hold)).isTrue();
            assertThat(session.all("SELECT FROM pg_proc WHERE proowner = 'split_owner'::regrole", _ -> true))
                    .isEmpty();
            assertThat(session.all(
                            "SELECT relname FROM pg_class WHERE relowner = 'split_owner'::regrole",
                            row -> row.getString(1)))
                    .containsOnly("own", "own_pkey");

            String function = session.one(
                    "SELECT tgfoid::regproc FROM pg_trigger WHERE tgrelid = 't'::regclass", row -> row.getString(1));
            session.execute("DELETE FROM t; ALTER FUNCTION " + function + " OWNER TO split_owner");
            hold.install(session, layout);
            assertThat(writeLocksTheGate(session, hold)).isTrue();
        }
    }

    @Test
    void aSuperuserWhoInstallsAgainTakesOverNoThirdRolesFunction() throws Exception {
        Hold hold = holdFor("third_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("CREATE ROLE third_source; CREATE ROLE third_third; CREATE PUBLICATION p");
            Layout layout = Publication.describe(session, "p").layout();
            hold.install(session, layout);
            String who = hold.schema() + ".who()";
            session.execute("CREATE FUNCTION " + who + " RETURNS text SECURITY DEFINER RETURN current_user");
            session.execute("ALTER FUNCTION " + who + " OWNER TO third_third");

            hold.install(session, layout);

            assertThat(session.all("SELECT " + who, row -> row.getString(1))).containsExactly("third_third");
        }
    }

    @Test
    void aSuperuserWhoInstallsAgainTakesOverNoFunctionOfTheOwners() throws Exception {
        Hold hold = holdFor("passed_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            String database = session.one("SELECT current_database()", row -> row.getString(1));
            session.execute("CREATE ROLE passed_source; CREATE ROLE passed_owner; CREATE PUBLICATION p");
            session.execute("GRANT CREATE ON DATABASE " + database + " TO passed_owner; SET ROLE passed_owner");
            Layout layout = Publication.describe(session, "p").layout();
            hold.install(session, layout);
            String who = hold.schema() + ".who()";
            session.execute("CREATE FUNCTION " + who + " RETURNS text SECURITY DEFINER RETURN current_user");
            session.execute("REVOKE UPDATE ON " + hold.schema() + ".gate FROM passed_owner; RESET ROLE");

            hold.install(session, layout);

            assertThat(session.<String>one("SELECT " + who, row -> row.getString(1)))
                    .isEqualTo("passed_owner");
        }
    }

    @Test
    void anInstallationThatIsRefusedLeavesNothing() throws Exception {
        Hold hold = holdFor("refused_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE refused_source; GRANT CREATE ON DATABASE %s TO refused_source;
                    CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); GRANT TRIGGER ON t TO refused_source;
                    CREATE PUBLICATION p FOR TABLE t, u""".formatted(session.<String>one("SELECT current_database()", row -> row.getString(1))));
            Layout layout = Publication.describe(session, "p").layout();
            for (String obstacle : List.of("SET ROLE refused_source", "RESET ROLE; DROP TABLE u")) {
                session.execute(obstacle);
                assertThatThrownBy(() -> hold.install(session, layout)).isInstanceOf(SQLException.class);
                assertThat(session.all("SELECT FROM pg_trigger UNION ALL SELECT WHERE " + hold.hasTraces(), _ -> true))
                        .isEmpty();
            }
        }
    }

    @Test
    void theSourcesRoleRemovesAHoldThatOneOfItsMembersInstalled() throws Exception {
        Hold hold = holdFor("group_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE group_source; CREATE ROLE group_member IN ROLE group_source;
                    GRANT CREATE ON DATABASE %s TO group_member; CREATE TABLE t (id int PRIMARY KEY);
                    ALTER TABLE t OWNER TO group_member; CREATE PUBLICATION p FOR TABLE t""".formatted(session.<String>one("SELECT current_database()", row -> row.getString(1))));
            Layout layout = Publication.describe(session, "p").layout();
            session.execute("SET ROLE group_member");
            hold.install(session, layout);
            session.execute("RESET ROLE");
            assertThat(writeLocksTheGate(session, hold)).isTrue();

            session.execute("SET ROLE group_source");
            hold.remove(session);

            assertThat(session.<Long>one("SELECT count(*) FROM pg_trigger", row -> row.getLong(1)))
                    .isZero();
        }
    }

    @Test
    void aTakeoverGivesWayToATransactionThatHasPassedTheGate() throws Exception {
        Hold hold = holdFor("yielding_source");
        PostgresServer postgres = PostgresServer.shared();
        try (Session session = new Session(postgres.newDatabase(), _ -> {})) {
            String database = session.one("SELECT current_database()", row -> row.getString(1));
            session.execute("""
                    CREATE ROLE yielding_source; CREATE ROLE yielding_third;
                    CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t""");
            Layout layout = Publication.describe(session, "p").layout();
            hold.install(session, layout);
            String function = session.one("SELECT tgfoid::regproc FROM pg_trigger", row -> row.getString(1));
            session.execute("ALTER FUNCTION " + function + " OWNER TO yielding_third");
            session.execute("BEGIN; LOCK " + hold.schema() + ".gate IN ROW SHARE MODE");

            try (Session installer = new Session(DriverManager.getConnection(postgres.jdbcUrl(database)), _ -> {})) {
                installer.execute("SET statement_timeout = '1min'");
                assertThatThrownBy(() -> hold.install(installer, layout)).hasMessageContaining("lock timeout");
            }
        }
    }

    @Test
    void writesPassWhenTheFunctionsGoToARoleThatCannotReachTheGate() throws Exception {
        Hold hold = holdFor("left_source");
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE ROLE left_source; CREATE ROLE left_heir; CREATE ROLE left_admin SUPERUSER;
                    CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t; SET ROLE left_admin""");
            hold.install(session, Publication.describe(session, "p").layout());
            session.execute("RESET ROLE; REASSIGN OWNED BY left_admin TO left_heir; DROP ROLE left_admin");
            assertThat(writeLocksTheGate(session, hold)).isTrue();
            assertThat(session.<Boolean>one(
                            "SET ROLE left_source; SELECT " + hold.take() + "; RESET ROLE", row -> row.getBoolean(1)))
                    .isTrue();
            session.execute("DELETE FROM t; ALTER SCHEMA " + hold.schema() + " OWNER TO left_source");

            assertThat(writeLocksTheGate(session, hold)).isFalse();
            assertThat(session.<Boolean>one("SELECT " + hold.take(), row -> row.getBoolean(1)))
                    .isFalse();
        }
    }

    private static boolean writeLocksTheGate(Session session, Hold hold) throws Exception {
        session.execute("SELECT " + hold.arm(true));
        session.execute("BEGIN; INSERT INTO t VALUES (1); SET CONSTRAINTS ALL IMMEDIATE");
        boolean locked = session.one(
                "SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = '%s.gate'::regclass)"
                        .formatted(hold.schema()),
                row -> row.getBoolean(1));
        session.execute("COMMIT");
        return locked;
    }

    private static Hold holdFor(String role) {
        ServerUrl server = new ServerUrl("", 0, "", role, "", Map.of());
        return new Hold(PostgresSourceOptions.define(1, "s", List.of(server), "p"), 1);
    }

    private static void assertGateIsOutOfReach(Session session, Hold hold, String function) {
        assertDenied(
                session,
                "PREPARE locking AS SELECT FROM " + hold.schema() + ".gate FOR SHARE",
                "CREATE TRIGGER locking AFTER INSERT ON own EXECUTE FUNCTION " + function + "()");
    }

    private static void assertDenied(Session session, String... statements) {
        for (String statement : statements) {
            assertThatThrownBy(() -> session.execute(statement), statement).hasMessageContaining("permission denied");
        }
    }
}
