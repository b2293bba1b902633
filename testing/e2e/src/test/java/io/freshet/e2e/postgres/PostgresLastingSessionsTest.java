package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Servers whose only proof is a session that has lasted, since no slot or log is left. Sessions are their leader's, so these voters wait
 * long for a silent one.
 */
class PostgresLastingSessionsTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    private static final String ALL = "SELECT * FROM $.t";
    private static final String END_SESSIONS =
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'freshet'";

    @AutoClose
    private static final TestCluster FRESHET = TestCluster.start(List.of(), "--set=consensus.failure_timeout_ms=5000");

    @Test
    void aStandbyIsReplacedOnTheWordOfItsPrimary() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = follow("kept", servers)) {
            PostgresServer fresh = loseTheStandby(source);
            replaceTheStandby(source, fresh);
            insertAndCheck(source, 3);
        }
    }

    @Test
    void aNewDefinitionTakesNoProofFromASessionThatHasEnded() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = follow("ended", servers)) {
            PostgresServer fresh = loseTheStandby(source);
            servers.primary().execute("postgres", END_SESSIONS);
            replaceTheStandby(source, fresh);
            source.awaitStatus("state", "stopped");
            assertThat(source.status("waiting_for")).contains("may have been restored", "RESYNC");
        }
    }

    /** Its primary has been out of sight, so it is all that is left of the history. */
    @Test
    void theStandbyThatSentTheLastCommitNeedsNoSlotOrLog() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = follow("unbroken", servers)) {
            PostgresServer standby = servers.standby();
            source.write("ALTER ROLE freshet NOLOGIN", END_SESSIONS);
            source.awaitStandby();
            standby.execute(
                    source.name,
                    "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
            source.recycleLog(servers.primary(), standby);
            source.write("ALTER ROLE freshet LOGIN");
            insertAndCheck(source, 3);
            assertThat(source.snapshots()).isEqualTo(2);
        }
    }

    private static Following follow(String name, PostgresCluster servers) {
        Following source = Following.prepare(name, servers, TABLE).by(FRESHET);
        run(FRESHET, servers.createSource(name));
        source.createView(name + "_v", ALL);
        source.assertSame(name + "_v", ALL);
        insertAndCheck(source, 2);
        return source;
    }

    /** The standby sticks. Gives a new one, which has none of the log that was followed. */
    private static PostgresServer loseTheStandby(Following source) {
        source.servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
        source.recycleLog(source.primary);
        return source.servers.addStandby("fresh");
    }

    private static void replaceTheStandby(Following source, PostgresServer fresh) {
        run(
                FRESHET,
                "ALTER SOURCE %s SET (primary '%s', standby '%s')"
                        .formatted(
                                source.name,
                                source.servers.url(source.primary, source.name),
                                source.servers.url(fresh, source.name)));
    }

    private static void insertAndCheck(Following source, int id) {
        source.write("INSERT INTO t VALUES (" + id + ")");
        source.assertSame(source.name + "_v", ALL);
    }
}
