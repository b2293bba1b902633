package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.postgres.RandomTable.Scope;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import io.freshet.servers.Relay;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random DDL, writes and outages in PostgreSQL, after which every view must equal its query there, or fail if that query no
 * longer can be asked. In between, each frontier of a digest of the table must be a state that PostgreSQL had. Sequences run side by side in rounds that share a source and its outages, so they also test that one
 * table's trouble stays with it. A round's number fixes its statements, its publication and its outages, but not its timing.
 *
 * <p>{@code -Dsequences=N} runs more of them, {@code -Dsequences.first=S} starts at another seed, and {@code
 * -Dsequences.lanes=L} is how many PostgreSQL clusters run at once. With {@code -Dsequences.rest=R}, every Rth round waits for a
 * minute after its first changes, which is long enough for the copies that they replaced to be freed.
 */
class PostgresSequencesTest {
    private static final int IN_A_ROUND = 20;
    private static final int PHASES = 2;
    private static final int REST_EVERY = Integer.getInteger("sequences.rest", 0);
    private static final Duration REST = Duration.ofMinutes(1);

    /** How a source is set up. A round's number chooses one. */
    private record Setup(Scope scope, boolean viaRoot, boolean onPrimary) {}

    private static final List<Setup> SETUPS = List.of(
            new Setup(Scope.ALL_TABLES, true, false),
            new Setup(Scope.SCHEMA, false, true),
            new Setup(Scope.TABLES, true, true),
            new Setup(Scope.ALL_TABLES, false, true),
            new Setup(Scope.SCHEMA, true, false),
            new Setup(Scope.TABLES, false, false));

    private enum Outage {
        NONE,
        CUT_OFF,
        CONNECTIONS_ENDED,
        REPLAY_PAUSED,
        STANDBY_DOWN,
        PRIMARY_CRASHED,
        SLOT_LOST,
        CAPTURE_NODE_KILLED
    }

    private interface Work {
        void run(RandomSequence sequence) throws SQLException;
    }

    private final Map<String, Integer> tally = new ConcurrentSkipListMap<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    @Test
    void everyViewEqualsPostgresAfterRandomChanges() {
        long first = Long.getLong("sequences.first", 0) / IN_A_ROUND;
        long end = first + Math.ceilDiv(Long.getLong("sequences", 3 * IN_A_ROUND), IN_A_ROUND);
        AtomicLong rounds = new AtomicLong(first);
        try (ExecutorService lanes = Executors.newCachedThreadPool()) {
            for (int lane = Integer.getInteger("sequences.lanes", 3); lane > 0; lane--) {
                lanes.execute(() -> {
                    try {
                        for (long round = rounds.getAndIncrement();
                                round < end && failures.isEmpty();
                                round = rounds.getAndIncrement()) {
                            play(round);
                        }
                    } catch (InterruptedException | RuntimeException | AssertionError e) {
                        failures.add(e);
                    }
                });
            }
        }
        System.out.println("Sequences from " + first * IN_A_ROUND + ": " + tally);
        assertThat(failures).isEmpty();
        assertThat(tally.get("(sequences passed)")).isEqualTo((end - first) * IN_A_ROUND);
        assertThat(tally).containsKeys("(views equal)", "(frontiers equal)", "(views rightly failed)");
    }

    private void play(long round) throws InterruptedException {
        Setup setup = SETUPS.get((int) (round % SETUPS.size()));
        SplittableRandom random = new SplittableRandom(-round - 1);
        Map<Long, RandomSequence> sequences = new ConcurrentSkipListMap<>();
        try (PostgresCluster servers = new PostgresCluster("logical_decoding_work_mem = 64kB");
                Following source = follow("round" + round, servers, setup)) {
            LongStream.range(round * IN_A_ROUND, (round + 1) * IN_A_ROUND)
                    .forEach(seed -> sequences.put(seed, start(seed, source, setup)));
            each(sequences, RandomSequence::createViews);
            for (int phase = 0; phase < PHASES; phase++) {
                Outage outage =
                        random.nextInt(3) == 0 ? Outage.NONE : Outage.values()[random.nextInt(Outage.values().length)];
                tally.merge("(outage " + outage + ")", 1, Integer::sum);
                during(outage, source, setup, () -> each(sequences, RandomSequence::change));
                each(sequences, RandomSequence::compare);
                if (phase == 0 && REST_EVERY > 0 && round % REST_EVERY == 0) {
                    tally.merge("(rests)", 1, Integer::sum);
                    Thread.sleep(REST);
                }
            }
            // Any other DDL in the source would have Freshet skip the same frontiers.
            during(Outage.REPLAY_PAUSED, source, setup, () -> each(sequences, RandomSequence::visit));
            each(sequences, RandomSequence::compare);
            inMidSnapshot(source, setup, random, () -> each(sequences, RandomSequence::change));
            each(sequences, RandomSequence::compare);
            inMidSnapshot(source, setup, random, () -> each(sequences, RandomSequence::changeKeys));
            each(sequences, RandomSequence::compare);
            each(sequences, RandomSequence::changeKeys);
            each(sequences, RandomSequence::compare);
            if (!setup.onPrimary()) {
                aroundAPromotion(source, random, () -> each(sequences, RandomSequence::change));
                each(sequences, RandomSequence::compare);
            }
            each(sequences, RandomSequence::close);
            tally.merge("(sequences passed)", sequences.size(), Integer::sum);
        }
    }

    /** Makes changes just before a promotion that loses no commit, or just after. */
    private void aroundAPromotion(Following source, SplittableRandom random, Runnable changes) {
        if (random.nextBoolean()) {
            source.servers.cut();
        }
        boolean changesComeFirst = random.nextBoolean();
        if (changesComeFirst) {
            changes.run();
        }
        source.awaitStandby();
        source.primary.stop("immediate");
        source.primary = source.servers.standby();
        source.primary.promote();
        if (!changesComeFirst) {
            changes.run();
        }
        source.servers.heal();
        tally.merge("(promotions)", 1, Integer::sum);
    }

    private static Following follow(String name, PostgresCluster servers, Setup setup) {
        String scope = switch (setup.scope()) {
            case ALL_TABLES -> "FOR ALL TABLES";
            case SCHEMA -> "FOR TABLES IN SCHEMA public";
            case TABLES -> "";
        };
        Following source = Following.prepare(
                name,
                servers,
                "CREATE SCHEMA away",
                "DROP PUBLICATION freshet",
                "CREATE PUBLICATION freshet %s WITH (publish_via_partition_root = %b)"
                        .formatted(scope, setup.viaRoot()));
        Following.run(setup.onPrimary() ? servers.createSourceOnPrimary(name) : servers.createSource(name));
        return source;
    }

    private RandomSequence start(long seed, Following source, Setup setup) {
        try {
            return new RandomSequence(seed, source, setup.scope(), tally);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void during(Outage outage, Following source, Setup setup, Runnable changes) {
        PostgresCluster servers = source.servers;
        PostgresServer decoded = setup.onPrimary() ? servers.primary() : servers.standby();
        String endSessions = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'freshet'";
        switch (outage) {
            case CUT_OFF, SLOT_LOST -> servers.cut();
            case REPLAY_PAUSED -> servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            case STANDBY_DOWN -> servers.standby().stop("immediate");
            case NONE, CONNECTIONS_ENDED, PRIMARY_CRASHED, CAPTURE_NODE_KILLED -> {}
        }
        changes.run();
        switch (outage) {
            case CONNECTIONS_ENDED -> decoded.execute("postgres", endSessions);
            case REPLAY_PAUSED -> servers.standby().execute("postgres", "SELECT pg_wal_replay_resume()");
            case STANDBY_DOWN -> servers.standby().startAgain();
            case PRIMARY_CRASHED -> {
                servers.primary().stop("immediate");
                servers.primary().startAgain();
            }
            case SLOT_LOST ->
                decoded.execute(
                        source.name,
                        endSessions,
                        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()");
            case CAPTURE_NODE_KILLED -> killLeader(source);
            case NONE, CUT_OFF -> {}
        }
        servers.heal();
    }

    /** Makes the changes between the chunks of a new snapshot, and then interrupts those that are being read. */
    private void inMidSnapshot(Following source, Setup setup, SplittableRandom random, Runnable changes) {
        PostgresServer decoded = setup.onPrimary() ? source.servers.primary() : source.servers.standby();
        Relay relay = source.servers.relay(decoded);
        during(Outage.SLOT_LOST, source, setup, () -> {});
        relay.setDelay(Duration.ofMillis(3));
        decoded.await("EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL AND database = '"
                + source.name + "')");
        source.awaitStatus("snapshot_rows > 0 OR state = 'streaming'", "t");
        relay.setDelay(Duration.ofMillis(40));
        changes.run();
        tally.merge("(changes that ended while " + source.status("state") + ")", 1, Integer::sum);
        if (random.nextInt(4) == 0) {
            killLeader(source);
        } else {
            decoded.execute(
                    "postgres",
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'freshet' AND backend_type = 'client backend'");
        }
        relay.setDelay(Duration.ZERO);
    }

    /** One at a time, since the capture nodes are those of every round. */
    private static synchronized void killLeader(Following source) {
        String leader = source.leader();
        Following.freshet().kill(leader);
        Following.freshet().restart(leader);
    }

    /** A sequence that fails goes no further. */
    private void each(Map<Long, RandomSequence> sequences, Work work) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            sequences.forEach((seed, sequence) -> threads.execute(() -> {
                try {
                    work.run(sequence);
                } catch (SQLException | RuntimeException | AssertionError e) {
                    sequences.remove(seed);
                    failures.add(e);
                }
            }));
        }
    }
}
