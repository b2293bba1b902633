package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failovers and restores that erase what Freshet has taken, where no stream can show that. */
class PostgresErasuresTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)";
    private static final String REWRITE = "ALTER TABLE t ALTER n TYPE int USING n * 100";
    private static final String ALL = "SELECT * FROM $.t";

    @Test
    void aFailoverThatErasesOnlyDdlStopsTheSource() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("unaltered", servers, TABLE)) {
            PostgresServer late = servers.standby();
            run(servers.createSourceOnPrimary("unaltered"));
            showACommit(source);
            source.awaitStandby();
            late.stop("fast");
            showARewrite(source);
            servers.primary().stop("immediate");
            late.startAgain();
            late.promote();
            passTheOldHead(source, late);
            run("ALTER SOURCE unaltered SET (primary '%s')".formatted(servers.url(late, "unaltered")));
            assertStops(source);
        }
    }

    @Test
    void aFailoverThatErasesOnlyAnAttachedPartitionStopsTheSource() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare(
                        "unattached",
                        servers,
                        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF t DEFAULT",
                        "CREATE TABLE more (id int PRIMARY KEY, n int); INSERT INTO more VALUES (77, 7); INSERT INTO t VALUES (1, 1)",
                        "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t")) {
            PostgresServer late = servers.standby();
            run(servers.createSourceOnPrimary("unattached"));
            showACommit(source);
            source.awaitStandby();
            late.stop("fast");
            source.write("ALTER TABLE t ATTACH PARTITION more FOR VALUES IN (77)");
            source.assertSame("unattached_v", ALL);
            servers.primary().stop("immediate");
            late.startAgain();
            late.promote();
            passTheOldHead(source, late);
            run("ALTER SOURCE unattached SET (primary '%s')".formatted(servers.url(late, "unattached")));
            TestCluster.await(
                    "the source stops, or its view goes back",
                    () -> source.status("state").equals("stopped")
                            || !run("TABLE unattached_v").contains("77|7"));
            assertThat(run("TABLE unattached_v")).containsExactly("1|1", "2|2", "77|7");
            assertThat(source.status("waiting_for")).contains("erased commits");
        }
    }

    @Test
    void aRestoreThatErasesOnlyDdlStopsTheSource() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("rewound", servers, TABLE)) {
            PostgresServer primary = servers.primary();
            servers.standby().stop("fast");
            run(servers.createSourceOnPrimary("rewound"));
            showACommit(source);
            primary.stop("fast");
            primary.saveFiles();
            primary.startAgain();
            showARewrite(source);
            servers.cut();
            primary.stop("immediate");
            primary.restoreFiles();
            primary.startAgain();
            passTheOldHead(source, primary);
            servers.heal();
            assertStops(source);
        }
    }

    @Test
    void aCopyThatTakesTheDatabasesNameStopsTheSource() {
        PostgresCluster servers = Following.shared(2);
        try (Following source = Following.prepare("supplanted", servers, TABLE)) {
            servers.primary().execute("postgres", "CREATE DATABASE supplanter TEMPLATE supplanted");
            run(servers.createSource("supplanted"));
            source.createView("supplanted_t", ALL);
            source.write("UPDATE t SET n = 2");
            source.assertSame("supplanted_t", ALL);
            servers.primary()
                    .execute(
                            "postgres",
                            "ALTER DATABASE supplanted ALLOW_CONNECTIONS false",
                            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'supplanted'",
                            "ALTER DATABASE supplanted RENAME TO supplanted_old; ALTER DATABASE supplanter RENAME TO supplanted");
            source.awaitStatus("waiting_for", "another database");
            run("ALTER SOURCE supplanted RESYNC");
            source.assertSame("supplanted_t", ALL);
        }
    }

    /** It was seen with the log's history, but before the DDL, and it has not been restarted since. */
    @Test
    void aStandbyThatFollowsARestoredPrimaryHidesNoErasedDdl() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("relinked", servers, TABLE)) {
            PostgresServer primary = servers.primary();
            PostgresServer late = followTwoStandbys(source);
            String link = source.query(late, "SHOW primary_conninfo").getFirst();
            late.set("primary_conninfo", "");
            primary.stop("fast");
            primary.saveFiles();
            primary.startAgain();
            showARewrite(source);

            servers.cut();
            servers.standby().stop("immediate");
            primary.stop("immediate");
            primary.restoreFiles();
            primary.startAgain();
            passTheOldHead(source, primary);
            late.set("primary_conninfo", link.replace("'", "''"));
            // The primary's own log would give it away.
            servers.relay(late).heal();
            TestCluster.await(
                    "the source stops, or copies the table again",
                    () -> source.status("state").equals("stopped")
                            || source.copies().size() > 1);
            assertThat(source.status("waiting_for")).contains("erased commits");
            servers.heal();
        }
    }

    /** The catalog is read ahead of the stream, so no view has shown this. But its column has been taken. */
    @Test
    void ddlThatIsErasedBeforeTheStreamHasComeToItLeavesNothing() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("redone", servers, TABLE)) {
            PostgresServer primary = servers.primary();
            servers.standby().stop("fast");
            run(servers.createSourceOnPrimary("redone"));
            showACommit(source);
            primary.stop("fast");
            primary.saveFiles();
            primary.startAgain();
            source.assertSame("redone_v", ALL);
            takeAColumnAheadOfTheStream(source);
            primary.stop("immediate");
            primary.restoreFiles();
            primary.startAgain();
            source.write("ALTER TABLE t ADD added int DEFAULT 7");
            passTheOldHead(source, primary);
            servers.heal();
            source.assertSame("redone.t", ALL);
        }
    }

    @Test
    void ddlThatNoViewHasShownHidesNoEarlierThatIsErased() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("overtaken", servers, TABLE)) {
            PostgresServer primary = servers.primary();
            servers.standby().stop("fast");
            run(servers.createSourceOnPrimary("overtaken"));
            showACommit(source);
            primary.stop("fast");
            primary.saveFiles();
            primary.startAgain();
            showARewrite(source);
            takeAColumnAheadOfTheStream(source);
            primary.stop("immediate");
            primary.restoreFiles();
            primary.startAgain();
            passTheOldHead(source, primary);
            servers.heal();
            assertStops(source);
        }
    }

    @Test
    void aStandbyThatLaggedProvesNothingOnceItsSlotAndLogAreGone() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("outrun", servers, TABLE)) {
            PostgresServer primary = servers.primary();
            PostgresServer late = followTwoStandbys(source);
            String link = source.query(late, "SHOW primary_conninfo").getFirst();
            late.set("primary_conninfo", "");
            primary.stop("fast");
            primary.saveFiles();
            primary.startAgain();
            source.write(Following.FILL_LOG, "UPDATE t SET n = n * 100");
            source.assertSame("outrun_v", ALL);

            servers.cut();
            servers.standby().stop("immediate");
            primary.stop("immediate");
            primary.restoreFiles();
            primary.startAgain();
            late.set("primary_conninfo", link.replace("'", "''"));
            primary.execute("postgres", "SELECT pg_drop_replication_slot('" + PostgresCluster.STANDBY + "')");
            loseSlotsAndLog(source, late);
            servers.heal();
            // The silent standby might have a slot, and would be waited for.
            run("ALTER SOURCE outrun SET (primary '%s', standby '%s')"
                    .formatted(servers.url(primary, source.name), servers.url(late, source.name)));
            TestCluster.await(
                    "the source stops, or takes a snapshot",
                    () -> source.status("state").equals("stopped") || source.snapshots() > 1);
            assertThat(source.status("waiting_for")).contains("may have been restored");
            assertThat(run("TABLE outrun_v")).containsExactly("1|100", "2|200");
        }
    }

    /** Once no session with it has lasted, it may have been restored with its memory. */
    @Test
    void aStandbyThatWasOutOfSightAndHasNoSlotOrLogNeedsResync() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start("unbroken", servers, TABLE)) {
            showACommit(source);
            servers.cut();
            servers.primary().stop("fast");
            servers.primary().startAgain();
            loseSlotsAndLog(source, servers.standby());
            source.write("INSERT INTO t VALUES (3, 3)");
            servers.standby()
                    .execute(
                            "postgres",
                            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'freshet'");
            servers.heal();
            source.awaitStatus("state", "stopped");
            assertThat(source.status("waiting_for")).contains("may have been restored", "RESYNC");
            run("ALTER SOURCE unbroken RESYNC");
            source.assertSame("unbroken_v", ALL);
        }
    }

    /** Gives the second. */
    private static PostgresServer followTwoStandbys(Following source) {
        PostgresCluster servers = source.servers;
        PostgresServer late = servers.addStandby("late");
        run("CREATE SOURCE %s FROM POSTGRES (primary '%s', standby '%s', standby '%s', publication 'freshet')"
                .formatted(
                        source.name,
                        servers.url(source.primary, source.name),
                        servers.url(servers.standby(), source.name),
                        servers.url(late, source.name)));
        List.of(servers.standby(), late)
                .forEach(standby -> standby.await(
                        "EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL)"));
        showACommit(source);
        return late;
    }

    /** The standby and its primary recycle all that they have logged so far. */
    private static void loseSlotsAndLog(Following source, PostgresServer standby) {
        standby.execute(
                source.name,
                "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        source.recycleLog(source.primary, standby);
    }

    /** It leaves the servers cut off. */
    private static void takeAColumnAheadOfTheStream(Following source) {
        String sender = source.query(source.primary, "SELECT active_pid FROM pg_replication_slots WHERE active")
                .getFirst();
        Program.run(List.of("sh", "-c", "kill -STOP " + sender)).succeeded();
        try {
            source.write("ALTER TABLE t ADD added int DEFAULT 5");
            TestCluster.await(
                    "the column is taken",
                    () -> run("SELECT column_name FROM information_schema.columns WHERE table_schema = '%s'"
                                    .formatted(source.name))
                            .contains("added"));
            source.servers.cut();
        } finally {
            Program.run(List.of("sh", "-c", "kill -CONT " + sender)).succeeded();
        }
    }

    private static void showACommit(Following source) {
        source.createView(source.name + "_v", ALL);
        source.assertSame(source.name + "_v", ALL);
        source.write("INSERT INTO t VALUES (2, 2)");
        source.assertSame(source.name + "_v", ALL);
    }

    private static void showARewrite(Following source) {
        source.write(REWRITE);
        source.assertSame(source.name + "_v", ALL);
    }

    private static void passTheOldHead(Following source, PostgresServer server) {
        server.execute(source.name, Following.FILL_LOG);
    }

    private static void assertStops(Following source) {
        String view = "TABLE " + source.name + "_v";
        TestCluster.await(
                "the source stops, or its view goes back",
                () -> source.status("state").equals("stopped") || run(view).contains("1|1"));
        assertThat(run(view)).containsExactly("1|100", "2|200");
        assertThat(source.status("waiting_for")).contains("erased commits");
    }
}
