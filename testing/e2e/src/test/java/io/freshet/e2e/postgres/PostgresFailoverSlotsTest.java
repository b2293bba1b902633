package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source has one address, behind which a standby that it can't list takes over. More: {@code -Dfailovers.first=SEED -Dfailovers=N}. */
class PostgresFailoverSlotsTest {
    private static final String TABLES = """
            CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 50), 0""";
    private static final String ALL = "SELECT id, n FROM $.t";
    private static final String SLOT = "FROM pg_replication_slots WHERE slot_name LIKE 'freshet%'";

    @Test
    void crashesAndSwitchoversUnderWritesCostNoCopy() throws SQLException {
        Random random = new Random(Long.getLong("failovers.first", 0));
        List<PostgresServer> added = new ArrayList<>();
        try (PostgresCluster servers = new PostgresCluster();
                Following source = followAlone("heirs", servers)) {
            source.createView("heirs_sum", "SELECT sum(n), count(*) FROM $.t");
            PostgresServer heir = servers.standby();
            String name = PostgresCluster.STANDBY;
            for (int round = 0; round < Integer.getInteger("failovers", 3); round++) {
                source.primary.set("synchronized_standby_slots", name);
                synchronize(source, heir);
                if (random.nextBoolean()) {
                    source.write("ALTER TABLE t ADD COLUMN c" + round + " int");
                }
                transferUntilStopped(source, random.nextLong(), round % 2 == 0 ? "immediate" : "fast");
                // The name may move before the promotion, or after it.
                boolean early = random.nextBoolean();
                if (early) {
                    servers.relay(servers.primary()).leadTo(heir::port);
                    source.awaitStatus("waiting_for", "is a standby");
                }
                heir.promote();
                servers.relay(servers.primary()).leadTo(heir::port);
                source.primary = heir;
                long began = System.nanoTime();
                source.write("UPDATE t SET n = -n");
                source.assertSame("heirs_v", ALL);
                System.out.printf("went on %.1f s after the promotion%n", (System.nanoTime() - began) / 1e9);

                name = "heir" + round;
                heir = heir.startStandby(name);
                added.add(heir);
            }
            assertThat(source.snapshots()).isOne();
            assertThat(source.copies()).isEmpty();
        } finally {
            added.forEach(PostgresServer::close);
        }
    }

    @Test
    void aSourceSaysWhichSynchronizedStandbyItWaitsFor() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = followAlone("heldback", servers)) {
            source.primary.set("synchronized_standby_slots", PostgresCluster.STANDBY);
            servers.standby().stop("fast");
            source.write("SET synchronous_commit = local", "UPDATE t SET n = 1");
            source.awaitStatus("waiting_for", "synchronized_standby_slots");
            assertThat(source.status("state")).isEqualTo("waiting");
            servers.standby().startAgain();
            source.assertSame("heldback_v", ALL);
        }
    }

    @Test
    void aSlotIsNoProofIfItsServerLacksAShownCommit() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = followAlone("laggard", servers)) {
            synchronize(source, servers.standby());
            servers.standby().promote();
            change(source);
            servers.standby().execute(source.name, Following.FILL_LOG, "UPDATE t SET n = 7");

            servers.relay(servers.primary()).leadTo(servers.standby()::port);
            source.awaitStatus("waiting_for", "erased commits");
            assertThat(run("SELECT DISTINCT n FROM laggard_v")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuietSourceWithNoSynchronizedSlotGoesOnByACopy(boolean withElection) {
        String name = withElection ? "quiet_elected" : "quiet";
        try (PostgresCluster servers = new PostgresCluster("wal_keep_size = 0", "min_wal_size = 32MB");
                Following source = followAlone(name, servers)) {
            change(source);
            String file = source.query(source.primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
                    .getFirst();
            TestCluster.await("the last commit's file is gone", () -> {
                source.write("SELECT pg_switch_wal()", Following.FILL_LOG, "CHECKPOINT");
                source.awaitStandby();
                servers.standby().execute(source.name, "CHECKPOINT");
                return source.query(servers.standby(), "SELECT 1 FROM pg_ls_waldir() WHERE name = '" + file + "'")
                        .isEmpty();
            });
            // The promotion recycles all files but the last, so the log must not leave that one.
            source.write("SELECT pg_switch_wal()");
            long lastFile = Long.parseLong(source.query(source.primary, "SELECT pg_current_wal_lsn() - '0/0'")
                    .getFirst());
            source.write(Following.FILL_LOG);
            TestCluster.await(
                    "a digest of the last file", () -> waymarks(name).anyMatch(position -> position > lastFile));
            if (withElection) {
                // The digest is logged before the next batch but one.
                for (int batch = 0; batch < 2; batch++) {
                    source.write("SELECT pg_logical_emit_message(true, 'test', '')");
                    source.read("TABLE " + name + "_v");
                }
            }
            source.primary.stop("fast");
            if (withElection) {
                String leader = source.leader();
                Following.freshet().kill(leader);
                Following.freshet().restart(leader);
            }
            takeOver(source);
            assertThat(source.snapshots()).isEqualTo(2);
        }
    }

    @Test
    void aStandbyThatComesToBeListedGetsASlotOfItsOwnAndGoesOnSynchronizingOthers() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = followAlone("listed", servers)) {
            synchronize(source, servers.standby());
            run("ALTER SOURCE listed SET (primary '%s', standby '%s')"
                    .formatted(servers.url(source.primary, "listed"), servers.url(servers.standby(), "listed")));
            servers.standby().await("EXISTS (SELECT " + SLOT + " AND active AND NOT synced)");
            source.write("SELECT pg_create_logical_replication_slot('theirs', 'pgoutput', failover => true)");
            servers.standby().await("EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'theirs')");
            change(source);
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void aSourceWhosePrimaryHasBecomeAStandbySaysSo() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start("demoted", servers, TABLES)) {
            source.createView("demoted_v", ALL);
            change(source);
            servers.relay(servers.primary()).leadTo(servers.standby()::port);
            source.awaitStatus("state || ': ' || waiting_for", "waiting: no listed address leads to a primary");
            servers.relay(servers.primary()).leadTo(servers.primary()::port);
            change(source);
        }
    }

    private static Following followAlone(String name, PostgresCluster servers) {
        Following source = Following.prepare(name, servers, TABLES);
        run(servers.createSourceOnPrimary(name));
        source.createView(name + "_v", ALL);
        source.assertSame(name + "_v", ALL);
        return source;
    }

    private static LongStream waymarks(String source) {
        Pattern noted = Pattern.compile("Source " + source + " has been quiet up to position (\\d+)");
        return Following.logs()
                .flatMap(line -> noted.matcher(line).results())
                .mapToLong(found -> Long.parseLong(found.group(1)));
    }

    /** A standby keeps its copy only once the primary's slot has passed the point at which that was made. */
    private static void synchronize(Following source, PostgresServer standby) {
        standby.set("sync_replication_slots", "on");
        TestCluster.await("a lasting copy of the slot", () -> {
            source.write("SELECT pg_current_xact_id()", "SELECT pg_log_standby_snapshot()");
            return !source.query(standby, "SELECT 1 " + SLOT + " AND synced AND NOT temporary")
                    .isEmpty();
        });
    }

    /** Each transaction keeps the sum, so one that is doubled, lost or torn shows. */
    private static void transferUntilStopped(Following source, long seed, String mode) throws SQLException {
        Random random = new Random(seed);
        int reads = 1 + random.nextInt(10);
        try (Connection connection = source.connect(source.primary);
                Writer writer = new Writer(_ -> transfer(connection, random))) {
            for (int read = 0; read < reads; read++) {
                writer.await(20);
                assertThat(run("TABLE heirs_sum")).containsExactly("0|50");
            }
            source.primary.stop(mode);
        }
    }

    private static void transfer(Connection connection, Random random) throws SQLException {
        if (connection.isClosed()) {
            return;
        }
        String half = "UPDATE t SET n = n + %d WHERE id = %d;";
        try {
            Following.rows(
                    connection, half.formatted(1, 1 + random.nextInt(50)) + half.formatted(-1, 1 + random.nextInt(50)));
        } catch (SQLException e) {
            if (connection.isValid(0)) {
                throw e;
            }
            connection.close();
        }
    }

    private static void takeOver(Following source) {
        source.servers.standby().promote();
        source.primary = source.servers.standby();
        source.servers.relay(source.servers.primary()).leadTo(source.primary::port);
        change(source);
    }

    private static void change(Following source) {
        source.write("UPDATE t SET n = n + 1");
        source.assertSame(source.name + "_v", ALL);
    }
}
