package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * Stops a gateway whose loops are busy with commits, so that some loop has read one and not yet passed it on. Its client
 * then hangs up. Run more rounds with {@code -Dpauses=N}.
 */
class PausedGatewayTest {
    private static final int PAUSES = Integer.getInteger("pauses", 4);
    private static final int WRITERS = 200;
    private static final int CHATTERERS_AMONG_THEM = 40;
    private static final int COMMITS_BEFORE_PAUSE = 3000;
    private static final int HANG_UP_MILLIS = 1000;

    /** How long after its connection broke a commit may still land. */
    private static final Duration ALLOWANCE = Duration.ofSeconds(2);

    /** Keeps the writers' loop among its sockets for most of each turn, where the pause must fall. */
    private static final String CHATTER = "SELECT 1;".repeat(100);

    private static final String TOTAL = "SELECT sum(v) FROM a.t";

    @Test
    void noCommitLandsOnceItsClientHasBeenGoneForTwoSeconds() throws Exception {
        try (TestCluster cluster = TestCluster.start(List.of("a"), "--set", "gateway.loops=4")) {
            Client witness = new Client(cluster.connect(2));
            witness.run(
                    "CREATE TABLE a.t (id integer PRIMARY KEY, v bigint)",
                    "INSERT INTO a.t SELECT g, 0 FROM generate_series(1, " + WRITERS + ") g");
            List<Long> late = new ArrayList<>();
            for (int round = 0; round < PAUSES; round++) {
                pauseUnderLoad(cluster);
                Thread.sleep(ALLOWANCE);
                long settled = Long.parseLong(witness.value(TOTAL));
                cluster.resume("gateway-1");
                // The gateway has dealt with all that it held once it has closed those sessions.
                Thread.sleep(500);
                late.add(Long.parseLong(witness.value(TOTAL)) - settled);
            }
            assertThat(late).as("late commits after each pause").containsOnly(0L);
        }
    }

    /** Returns once every client has hung up. None does before the pause, however slow a cold gateway is. */
    private static void pauseUnderLoad(TestCluster cluster)
            throws InterruptedException, ExecutionException, SQLException {
        Queue<Connection> connections = new ConcurrentLinkedQueue<>();
        CountDownLatch connected = new CountDownLatch(WRITERS);
        CountDownLatch commits = new CountDownLatch(COMMITS_BEFORE_PAUSE);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<SQLException>> ends = new ArrayList<>();
            for (int id = 1; id <= WRITERS; id++) {
                String sql = (id <= CHATTERERS_AMONG_THEM ? CHATTER : "") + "UPDATE a.t SET v = v + 1 WHERE id = " + id;
                ends.add(threads.submit(() -> repeat(cluster, sql, connections, connected, commits)));
            }
            boolean isLoaded = commits.await(1, TimeUnit.MINUTES);
            cluster.pause("gateway-1");
            Thread.sleep(HANG_UP_MILLIS);
            for (Connection connection : connections) {
                connection.abort(Runnable::run);
            }
            assertThat(isLoaded).isTrue();
            for (Future<SQLException> end : ends) {
                assertThat(end.get().getSQLState()).as(end.get().getMessage()).startsWith("08");
            }
        }
    }

    private static SQLException repeat(
            TestCluster cluster,
            String sql,
            Queue<Connection> connections,
            CountDownLatch connected,
            CountDownLatch commits)
            throws InterruptedException {
        try (Connection connection = cluster.connect(1);
                PreparedStatement statement = connection.prepareStatement(sql)) {
            connections.add(connection);
            statement.execute();
            connected.countDown();
            connected.await();
            while (true) {
                statement.execute();
                commits.countDown();
            }
        } catch (SQLException e) {
            connected.countDown();
            return e;
        }
    }
}
