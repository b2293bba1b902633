package io.freshet.bench.drive;

import io.freshet.bench.wire.Loops;
import io.freshet.core.Frontier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The subscribers that one process holds, and their loops. */
public final class Audiences implements AutoCloseable {
    /** More logins at once than this could overflow a listener's queue. */
    private static final int MAX_STARTING = 400;

    /** A step brings all of a loop's subscribers a line at once, and the last is read when the others have been. */
    private static final int SUBSCRIBERS_PER_LOOP = 1000;

    private static final int LOOPS_PER_TIMINGS = 4;
    private static final Duration START_LIMIT = Duration.ofMinutes(2);

    private final Run run;
    private final Gateways gateways;
    private final Loops loops;
    private final List<Timings> timings;
    private final List<SubscriberLoop> homes;
    private final List<Audience> all = new ArrayList<>();
    private int count;

    /** @param knownUntil the time up to which the run's meters have every acknowledgement */
    public Audiences(Run run, Gateways gateways, int subscribers, LongSupplier knownUntil) {
        int loopCount = Math.ceilDiv(subscribers, SUBSCRIBERS_PER_LOOP);
        this.run = run;
        this.gateways = gateways;
        this.loops = LoopWatch.watched("subscriber", loopCount, run.meters().lateness());
        this.timings = Stream.generate(() -> new Timings(knownUntil, run.supervisor()))
                .limit(Math.ceilDiv(loopCount, LOOPS_PER_TIMINGS))
                .toList();
        this.homes = IntStream.range(0, loopCount)
                .mapToObj(index -> new SubscriberLoop(loops.all().get(index), timings.get(index % timings.size())))
                .toList();
    }

    /** Returns when every subscriber has its first frontier. */
    public void subscribe(List<List<Desk>> byView, SplittableRandom random, Progress progress) {
        for (List<Desk> ofView : byView) {
            awaitStarted(count - MAX_STARTING, progress);
            SubscriberLoop home = homes.get(random.nextInt(homes.size()));
            Audience audience = new Audience(
                    run,
                    gateways,
                    home,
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
        timings.forEach(Timings::close);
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
