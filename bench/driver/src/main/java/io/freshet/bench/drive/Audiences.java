package io.freshet.bench.drive;

import io.freshet.bench.wire.Loops;
import io.freshet.core.Frontier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** The subscribers that one process holds, and their loops. */
public final class Audiences implements AutoCloseable {
    /** More logins at once than this could overflow a listener's queue. */
    private static final int MAX_STARTING = 400;

    private static final Duration START_LIMIT = Duration.ofMinutes(2);

    private final Run run;
    private final Gateways gateways;
    private final Loops loops;
    private final List<Timings> timings;
    private final List<Audience> all = new ArrayList<>();
    private int count;

    /** @param knownUntil the time up to which the run's meters have every acknowledgement */
    public Audiences(Run run, Gateways gateways, int loopCount, LongSupplier knownUntil) {
        this.run = run;
        this.gateways = gateways;
        this.loops = LoopWatch.watched("subscriber", loopCount, run.meters().lateness());
        this.timings =
                loops.all().stream().map(loop -> new Timings(loop, knownUntil)).toList();
    }

    /** Returns when every subscriber has its first frontier. */
    public void subscribe(List<List<Desk>> byView, SplittableRandom random, Progress progress) {
        for (List<Desk> ofView : byView) {
            awaitStarted(count - MAX_STARTING, progress);
            Timings onLoop = timings.get(random.nextInt(timings.size()));
            Audience audience = new Audience(
                    run,
                    gateways,
                    onLoop,
                    ofView,
                    random.nextInt(gateways.shared().size()));
            all.add(audience);
            count += ofView.size();
            audience.connect();
        }
        awaitStarted(count, progress);
    }

    /** Keeps the sum of one subscriber of each view for the oracle, at a random time within a period from now. */
    public void sample(SplittableRandom random, Duration period) {
        for (Audience audience : all) {
            int turn = random.nextInt(Integer.MAX_VALUE);
            Loops.later(audience.loop(), random.nextLong(period.toNanos() + 1), () -> audience.takeSample(turn));
        }
    }

    /** Drops every subscriber's connection, and returns when each has resumed and holds every commit made till now. */
    void reconnectAll() {
        Frontier heads = run.meters().heads();
        AtomicInteger away = new AtomicInteger(count);
        all.forEach(audience -> audience.reconnect(heads, away::decrementAndGet));
        run.supervisor().await(() -> away.get() == 0, START_LIMIT, () -> away + " subscribers are not back");
    }

    /** How often a subscriber had to connect again. */
    public int reconnects() {
        return all.stream().mapToInt(Audience::reconnectCount).sum();
    }

    @Override
    public void close() {
        loops.close();
    }

    private void awaitStarted(int least, Progress progress) {
        run.supervisor()
                .await(
                        () -> {
                            progress.set(started());
                            return started() >= least;
                        },
                        START_LIMIT,
                        () -> (count - started()) + " subscribers have had no frontier");
    }

    private int started() {
        return all.stream().mapToInt(Audience::startedCount).sum();
    }
}
