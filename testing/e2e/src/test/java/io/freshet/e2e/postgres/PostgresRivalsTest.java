package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two standbys are promoted at one position, and the second has recycled the record that would tell them apart. */
class PostgresRivalsTest {
    private static final String ALL = "SELECT * FROM $.t";
    private static final String SWITCH = "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()";
    private static final String HAS_SLOT =
            "EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL)";
    private static final String DROP_SLOTS =
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'logical'";

    @Test
    void theRivalsStandbyIsNeverRead() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("rivalled", servers, "CREATE TABLE t (id int PRIMARY KEY)")) {
            PostgresServer rival = promoteBoth(source);
            try (PostgresServer stray = rival.startStandby("stray")) {
                run("ALTER SOURCE rivalled SET (primary '%s', standby '%s')"
                        .formatted(servers.url(source.primary, source.name), stray.url(source.name)));
                String told = ":" + stray.port() + " has another history";
                TestCluster.await("the standby is given a slot, or is found out", () -> {
                    source.write(SWITCH);
                    rival.execute(source.name, SWITCH, "SELECT pg_log_standby_snapshot()");
                    return Following.logs().anyMatch(line -> line.contains(told))
                            || source.query(stray, "SELECT " + HAS_SLOT).contains("t");
                });
                assertThat(source.query(stray, "SELECT slot_name FROM pg_replication_slots"))
                        .isEmpty();
                source.write("INSERT INTO t VALUES (4)");
                source.assertSame("rivalled_v", ALL);

                // A new snapshot is taken from a standby, and the primary's proof does not hold for this one.
                run("ALTER SOURCE rivalled RESYNC");
                source.awaitStatus("waiting_for", "no standby follows the primary");
                assertThat(run("TABLE rivalled_v")).containsExactly("1", "2", "4");
            }
        }
    }

    /** It was seen with the log's history as a standby, and has not been restarted since. */
    @Test
    void aFailoverToTheRivalStopsTheSource() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("usurped", servers, "CREATE TABLE t (id int PRIMARY KEY)")) {
            PostgresServer rival = promoteBoth(source);
            source.primary.stop("fast");
            run("ALTER SOURCE usurped SET (primary '%s')".formatted(rival.url(source.name)));
            TestCluster.await(
                    "the source stops, or takes a snapshot",
                    () -> source.status("state").equals("stopped") || source.snapshots() > 1);
            assertThat(source.status("waiting_for")).contains("RESYNC");
            assertThat(run("TABLE usurped_v")).containsExactly("1", "2");
        }
    }

    /** Gives the one that Freshet has not followed, which has row 3 where the other has row 2. */
    private static PostgresServer promoteBoth(Following source) {
        PostgresCluster servers = source.servers;
        PostgresServer first = servers.standby();
        PostgresServer rival = servers.addStandby("rival");
        run("CREATE SOURCE %s FROM POSTGRES (primary '%s', standby '%s', standby '%s', publication 'freshet')"
                .formatted(
                        source.name,
                        servers.url(servers.primary(), source.name),
                        servers.url(first, source.name),
                        servers.url(rival, source.name)));
        source.createView(source.name + "_v", ALL);
        List.of(first, rival).forEach(standby -> standby.await(HAS_SLOT));
        source.write("INSERT INTO t VALUES (1)");
        source.assertSame(source.name + "_v", ALL);

        servers.relay(rival).cut();
        rival.execute(source.name, "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots");
        servers.primary().stop("fast");
        first.promote();
        source.primary = first;
        source.write("INSERT INTO t VALUES (2)");
        source.assertSame(source.name + "_v", ALL);

        rival.promote();
        rival.execute(source.name, DROP_SLOTS, "INSERT INTO t VALUES (3)", SWITCH, "CHECKPOINT", SWITCH, "CHECKPOINT");
        return rival;
    }
}
