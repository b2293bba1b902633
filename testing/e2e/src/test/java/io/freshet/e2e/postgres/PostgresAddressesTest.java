package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import io.freshet.servers.Relay;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** A source follows the server that its address leads to now, though the old one keeps its sessions. */
class PostgresAddressesTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    private static final String ALL = "SELECT * FROM $.t";

    @Test
    void aSwitchoverBehindOneAddressIsFollowed() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("switched", servers, TABLE)) {
            run(servers.createSourceOnPrimary(source.name));
            source.createView("switched_v", ALL);
            insertAndCheck(source, 2);

            promote(source);
            servers.relay(servers.primary()).leadTo(servers.standby()::port);
            insertAndCheck(source, 3);
            assertThat(run("TABLE switched.t")).containsExactly("1", "2", "3");
        }
    }

    @Test
    void anAddressThatMovesToAServerWithoutAShownCommitStopsTheSource() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("forked", servers, TABLE)) {
            run(servers.createSourceOnPrimary(source.name));
            source.createView("forked_v", ALL);
            source.awaitStandby();
            servers.standby().promote();
            insertAndCheck(source, 2);

            servers.relay(servers.primary()).leadTo(servers.standby()::port);
            source.awaitStatus("waiting_for", "erased commits");
            assertThat(run("TABLE forked_v")).containsExactly("1", "2");
        }
    }

    /** A reader endpoint leads to the primary while there is no standby. */
    @Test
    void twoAddressesThatComeToLeadToOneServerCostNoSnapshot() throws InterruptedException {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start("merged", servers, TABLE)) {
            source.createView("merged_v", ALL);
            insertAndCheck(source, 2);

            promote(source);
            servers.relay(servers.primary()).leadTo(servers.standby()::port);
            for (int id = 3; id < 8; id++) {
                insertAndCheck(source, id);
                Thread.sleep(1000);
            }
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void anAddressThatLeadsToSeveralServersIsRefusedAndLaterWaitedOut() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("balanced", servers, TABLE)) {
            List<PostgresServer> readers = List.of(servers.standby(), servers.addStandby("second"));
            AtomicInteger logins = new AtomicInteger();
            IntSupplier inTurn =
                    () -> readers.get(logins.incrementAndGet() / 3 % 2).port();
            Relay endpoint = servers.relay(servers.standby());
            endpoint.leadTo(inTurn);
            assertThatThrownBy(() -> run(servers.createSource(source.name)))
                    .hasMessageStartingWith("55000")
                    .hasMessageContaining("several servers in turn");

            endpoint.leadTo(servers.standby()::port);
            run(servers.createSource(source.name));
            source.createView("balanced_v", ALL);
            insertAndCheck(source, 2);
            endpoint.leadTo(inTurn);
            source.awaitStatus("waiting_for", "several servers in turn");

            endpoint.leadTo(servers.standby()::port);
            insertAndCheck(source, 3);
        }
    }

    private static void promote(Following source) {
        source.awaitStandby();
        source.servers.standby().promote();
        source.primary = source.servers.standby();
    }

    private static void insertAndCheck(Following source, int id) {
        source.write("INSERT INTO t VALUES (" + id + ")");
        source.assertSame(source.name + "_v", ALL);
    }
}
