package io.freshet.runtime.health;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Measures a loop's {@link Health} for as long as the loop lives. Make it on that loop. */
public final class HealthMeter {
    private static final Duration PERIOD = Duration.ofMillis(50);
    /** For packets, and for a node that only stands by. */
    private static final Duration LONG_PERIOD = Duration.ofMillis(950);
    /** Added to both sides of the slowdown, so that an idle loop's ordinary lateness is a small one. */
    private static final double SLACK_NANOS = 3e6;

    /** Reading the excuses costs several times as much as the rest of a sample. One this good needs none. */
    private static final double HARMLESS_SLOWDOWN = 2;

    /** They are read this often all the same, or old ones would cover a new delay. */
    private static final Duration EXCUSES_PERIOD = Duration.ofMillis(500);

    private final Env env;
    private final BooleanSupplier isAtWork;
    private final LossMeter losses;
    private final RecentMedian slowdown = new RecentMedian(9, 1);
    private final RecentMedian syncMillis = new RecentMedian(5, 0);
    private long dueNanos;
    private long cpuNanos;
    private long excusedNanos;
    private long excusesReadNanos;
    private long busyNanos;
    private long lossesReadNanos;
    private boolean isSyncing;
    private long syncBeganNanos;
    private double lossPercent;
    private volatile Health health = Health.WELL;

    public HealthMeter(Env env) {
        this(env, () -> true);
    }

    public HealthMeter(Env env, BooleanSupplier isAtWork) {
        this.env = env;
        this.isAtWork = isAtWork;
        this.losses = new LossMeter(env);
        this.dueNanos = env.nanoTime();
        this.lossesReadNanos = dueNanos;
        this.excusesReadNanos = dueNanos;
        this.cpuNanos = env.cpuNanos();
        this.excusedNanos = env.excusedNanos();
        this.busyNanos = env.busyNanos();
        sample();
    }

    /** Any thread may ask. */
    public Health health() {
        return health;
    }

    /** A wait for a sync begins, and the result ends it. Many may wait for one sync, so only one is timed at once. */
    public Runnable timeSync() {
        if (isSyncing) {
            return () -> {};
        }
        isSyncing = true;
        syncBeganNanos = env.nanoTime();
        return () -> {
            isSyncing = false;
            syncMillis.add((env.nanoTime() - syncBeganNanos) / 1e6);
        };
    }

    /** A loop is kept from its core in the middle of its work, or when it should wake. Lateness that its own work explains doesn't count. */
    private void sample() {
        long now = env.nanoTime();
        long cpu = env.cpuNanos() - cpuNanos;
        long busy = env.busyNanos() - busyNanos;
        cpuNanos += cpu;
        busyNanos += busy;
        double taken = Math.max(busy, now - dueNanos) + SLACK_NANOS;
        double own = cpu + SLACK_NANOS;
        if (taken > HARMLESS_SLOWDOWN * own || now - excusesReadNanos >= EXCUSES_PERIOD.toNanos()) {
            own += takeExcusedNanos(now);
        }
        double sample = Math.max(1, taken / own);
        slowdown.add(sample);
        // The sicker a loop is, the fewer samples it gets to take.
        if (now - dueNanos >= 2 * PERIOD.toNanos()) {
            slowdown.add(sample);
        }
        if (now - lossesReadNanos >= LONG_PERIOD.toNanos()) {
            lossesReadNanos = now;
            lossPercent = losses.readPercent();
            // A disk that hangs would otherwise give no figure at all.
            if (isSyncing && now - syncBeganNanos >= LONG_PERIOD.toNanos()) {
                syncMillis.add((now - syncBeganNanos) / 1e6);
            }
        }
        health = new Health(slowdown.get(), syncMillis.get(), lossPercent);
        Duration period = isAtWork.getAsBoolean() || health.isSuspect() ? PERIOD : LONG_PERIOD;
        dueNanos = now + period.toNanos();
        env.schedule(period, this::sample);
    }

    private long takeExcusedNanos(long now) {
        long excused = env.excusedNanos() - excusedNanos;
        excusedNanos += excused;
        excusesReadNanos = now;
        return excused;
    }
}
