package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A writer takes step n on clusters a, b and c in turn, each after the last was acknowledged. So at every real moment
 * a is at most one step ahead of c, with b between them, and a view of the steps that break this is always empty.
 */
class PostgresMomentsTest {
    private static final List<Following> SOURCES = new ArrayList<>();

    @BeforeAll
    static void follow() {
        for (String name : List.of("a", "b", "c")) {
            SOURCES.add(Following.start(
                    name,
                    Following.shared(SOURCES.size()),
                    "CREATE TABLE steps (id int PRIMARY KEY, n bigint)",
                    "INSERT INTO steps VALUES (1, 0)",
                    "CREATE TABLE slow (id serial PRIMARY KEY)"));
        }
        run(
                """
                CREATE MATERIALIZED VIEW unreal AS SELECT x.n AS a, y.n AS b, z.n AS c
                FROM a.steps x JOIN b.steps y USING (id) JOIN c.steps z USING (id) WHERE y.n > x.n OR z.n > y.n OR x.n > z.n + 1""",
                "CREATE MATERIALIZED VIEW of_a AS SELECT n FROM a.steps",
                "CREATE MATERIALIZED VIEW of_c AS SELECT n FROM c.steps",
                "SELECT * FROM unreal");
    }

    @AfterAll
    static void drop() {
        SOURCES.forEach(Following::close);
    }

    @Test
    void readingTwiceGivesOnlyRealMomentsAlsoWhenCommitsAreAsynchronous() throws Exception {
        try (Chain chain = new Chain("SET synchronous_commit = off", Duration.ofMillis(3))) {
            chain.watch(60);
        }
    }

    @Test
    void aSynchronousStandbyMakesCommitsEndLaterAndChangesNothingElse() throws Exception {
        SOURCES.forEach(source -> source.primary.set("synchronous_standby_names", PostgresCluster.STANDBY));
        try (Chain chain = new Chain("SET synchronous_commit = remote_apply", Duration.ofMillis(3))) {
            chain.watch(40);
        } finally {
            SOURCES.forEach(source -> source.primary.set("synchronous_standby_names", ""));
        }
    }

    @Test
    void aStarvedViewNamesTheHoldWhichCuresItAndNeverBlocksWriters() throws Exception {
        SOURCES.forEach(source -> source.servers.relay(source.primary).setDelay(Duration.ofMillis(3)));
        try (Chain chain = new Chain("SET synchronous_commit = on", Duration.ZERO)) {
            Following.awaitStall("unreal", "INSTALL HOLD");
            SOURCES.getFirst().read("SELECT * FROM of_a");

            SOURCES.forEach(source -> run(
                    "ALTER SOURCE " + source.name + " INSTALL HOLD USING '" + source.primary.url(source.name) + "'"));
            chain.watch(60);
            watchBesideSlowTransactions(chain);

            Following first = SOURCES.getFirst();
            first.servers.relay(first.primary).setDelay(Duration.ofMillis(20));
            do {
                first.servers.heal();
                TestCluster.await("a hold", () -> isHeld(first));
                first.servers.cut();
            } while (!isHeld(first));
            chain.writer.await(100);
            assertThat(isHeld(first)).isFalse();
        } finally {
            for (Following source : SOURCES) {
                source.servers.heal();
                source.servers.relay(source.primary).setDelay(Duration.ZERO);
                run("ALTER SOURCE " + source.name + " REMOVE HOLD");
            }
        }
    }

    @Test
    void theSourceWithMostTransactionsNeedsNoHoldBesideOthersThatHaveIt() throws Exception {
        Following busiest = SOURCES.get(1);
        for (Following source : SOURCES) {
            run("ALTER SOURCE " + source.name + " INSTALL HOLD USING '" + source.primary.url(source.name) + "'");
            source.servers.relay(source.primary).setDelay(Duration.ofMillis(1));
        }
        try (Connection blocker = busiest.connect(busiest.primary);
                Connection busy = busiest.connect(busiest.primary);
                Writer _ = new Writer(_ -> Following.rows(busy, """
                        DO $$ BEGIN FOR i IN 1..500 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; PERFORM pg_sleep(0.01); END $$"""));
                Chain chain = new Chain("SET synchronous_commit = off", Duration.ZERO)) {
            String gate = Following.rows(blocker, "SELECT oid::regclass FROM pg_class WHERE relname = 'gate'")
                    .getFirst();
            Following.rows(blocker, "BEGIN", "LOCK " + gate + " IN ROW EXCLUSIVE MODE");
            chain.watch(40);
        } finally {
            for (Following source : SOURCES) {
                source.servers.relay(source.primary).setDelay(Duration.ZERO);
                run("ALTER SOURCE " + source.name + " REMOVE HOLD");
            }
        }
    }

    @Test
    void aLaggingOrCutOffClusterStallsOnlyItsOwnViews() throws Exception {
        Following last = SOURCES.getLast();
        try (Chain chain = new Chain("SET synchronous_commit = on", Duration.ofMillis(3))) {
            last.servers.standby().set("recovery_min_apply_delay", "1min");
            Following.awaitStall("of_c", "has yet to replay");
            SOURCES.getFirst().read("SELECT * FROM of_a");
            last.servers.standby().set("recovery_min_apply_delay", "0");
            chain.watch(20);

            last.servers.cut();
            Following.awaitStall("unreal", "source c");
            SOURCES.getFirst().read("SELECT * FROM of_a");
            last.servers.heal();
            chain.watch(20);
        } finally {
            last.servers.heal();
            last.servers.standby().set("recovery_min_apply_delay", "0");
        }
        last.assertSame("of_c", "SELECT n FROM $.steps");
    }

    /** They write long before a hold is announced, and one of them commits every millisecond or so. */
    private static void watchBesideSlowTransactions(Chain chain) throws SQLException {
        List<Connection> connections = new ArrayList<>();
        List<Writer> writers = new ArrayList<>();
        try {
            for (int i = 0; i < 40; i++) {
                Connection connection = SOURCES.getFirst().connect(SOURCES.getFirst().primary);
                connections.add(connection);
                writers.add(new Writer(_ -> Following.rows(
                        connection, "INSERT INTO slow DEFAULT VALUES; SELECT pg_sleep(0.03 + random() / 50)")));
            }
            chain.watch(10);
        } finally {
            writers.forEach(Writer::close);
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    private static boolean isHeld(Following source) {
        return !source.query(
                        source.primary,
                        "SELECT 1 FROM pg_locks WHERE locktype = 'relation' AND mode = 'ExclusiveLock' AND granted")
                .isEmpty();
    }

    /** The writer, and a subscriber that has every frontier of the view since the writer began. */
    private static final class Chain implements AutoCloseable {
        final Writer writer;
        private final List<Connection> connections = new ArrayList<>();
        private final Connection subscriber = Following.freshet().connect(2);

        /** @param pause between rounds of steps, which gives reading twice its chance */
        Chain(String setting, Duration pause) throws SQLException {
            for (Following source : SOURCES) {
                connections.add(source.connect(source.primary));
                Following.rows(connections.getLast(), setting);
            }
            Following.rows(
                    subscriber,
                    "SET statement_timeout = '2min'",
                    "SET freshet.progress_interval = 0",
                    "DECLARE lines CURSOR FOR SUBSCRIBE unreal");
            writer = new Writer(_ -> {
                for (Connection connection : connections) {
                    Following.rows(connection, "UPDATE steps SET n = n + 1");
                }
                LockSupport.parkNanos(pause.toNanos());
            });
        }

        /** Reads on until this many frontiers have come that hold all that was committed before the call. */
        void watch(int frontiers) throws SQLException {
            Frontier now =
                    Frontier.parse(SOURCES.stream().map(Following::position).collect(Collectors.joining(",")));
            for (int seen = 0; seen < frontiers; ) {
                for (String line : Following.rows(subscriber, "FETCH 100 FROM lines")) {
                    assertThat(line).endsWith("|0|null|null|null");
                    seen += Frontier.parse(line.substring(0, line.indexOf('|'))).covers(now) ? 1 : 0;
                }
            }
        }

        @Override
        public void close() throws SQLException {
            writer.close();
            subscriber.close();
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }
}
