package io.freshet.gateway.session;

import io.freshet.gateway.cluster.Cluster;
import io.freshet.runtime.Env;
import io.freshet.runtime.real.NettyEnv;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The loops that serve frequent writers, or frequent readers, apart from subscribers. Only as many are used as the load needs,
 * since requests that share a loop share its wake-ups and its messages to other nodes.
 */
public final class RequestLoops {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final double BUSY_SHARE = 0.7;
    private static final double ROOMY_SHARE = 0.55;
    private static final int PERIODS_BEFORE_SHRINKING = 20;

    /** A loop with many commits under way spaces its turns, at a cost that is small beside their wait for the disks. */
    private static final long SPACING_NANOS_PER_COMMIT = 25_000;

    private static final long MOST_SPACING_NANOS = 1_500_000;

    private final List<SqlServer> servers;

    /** What each loop's busy clock read last, or 0. Only that loop uses its place. */
    private final long[] readings;

    /** How long the loops have had work since they were last judged. Their CPU time would miss the wait for a core. */
    private final AtomicLong busyNanos = new AtomicLong();

    private volatile int used = 1;
    private long judgedAt;
    private int roomyPeriods;

    /** Starts to watch the servers' load, from {@code env}. */
    public RequestLoops(Env env, List<SqlServer> servers) {
        this.servers = List.copyOf(servers);
        this.readings = new long[servers.size()];
        this.judgedAt = env.nanoTime();
        env.every(PERIOD, () -> {
            judge(env.nanoTime());
            askForReadings();
        });
    }

    /** How far apart the turns of a server's loop should be. Ask on that loop. */
    public static long spacingNanos(SqlServer server) {
        Cluster cluster = server.cluster();
        return Math.max(
                server.ticks().nanos(cluster.env().nanoTime()),
                Math.min(MOST_SPACING_NANOS, SPACING_NANOS_PER_COMMIT * cluster.unansweredWrites()));
    }

    /** Where the session with this number belongs just now. Any thread may ask. */
    public SqlServer serverFor(int session) {
        return servers.get(Math.floorMod(session, used));
    }

    private void askForReadings() {
        for (int i = 0; i < used; i++) {
            int index = i;
            NettyEnv loop = (NettyEnv) servers.get(index).cluster().env();
            loop.execute(() -> {
                long reading = loop.busyNanos();
                busyNanos.addAndGet(readings[index] == 0 ? 0 : reading - readings[index]);
                readings[index] = reading;
            });
        }
    }

    private void judge(long now) {
        double cores = (double) busyNanos.getAndSet(0) / Math.max(PERIOD.toNanos(), now - judgedAt);
        judgedAt = now;
        roomyPeriods = cores < ROOMY_SHARE * (used - 1) ? roomyPeriods + 1 : 0;
        int loops = used;
        if (cores > BUSY_SHARE * loops && loops < servers.size()) {
            used = loops + 1;
        } else if (roomyPeriods >= PERIODS_BEFORE_SHRINKING) {
            roomyPeriods = 0;
            used = loops - 1;
        }
    }
}
