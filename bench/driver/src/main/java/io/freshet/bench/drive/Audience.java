package io.freshet.bench.drive;

import io.freshet.bench.measure.ViewFreshness;
import io.freshet.core.Frontier;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The subscribers of one view, all on one loop. The first is the probe, which asks for every frontier. */
final class Audience {
    /** The probe and one more, which is sent frontiers only now and then. */
    private static final int SAMPLED = 2;

    private final Run run;
    private final Gateways gateways;
    private final SubscriberLoop home;
    private final EventLoop loop;
    private final ViewFreshness freshness;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final AtomicInteger started = new AtomicInteger();
    private final AtomicInteger reconnects = new AtomicInteger();
    private boolean hasLeft;

    Audience(Run run, Gateways gateways, SubscriberLoop home, List<Desk> desks, int firstGateway) {
        this.run = run;
        this.gateways = gateways;
        this.home = home;
        this.loop = home.loop();
        this.freshness = run.meters().watch(desks.getFirst().view());
        for (int i = 0; i < desks.size(); i++) {
            boolean isSampled = i < SAMPLED && run.history() != null;
            subscribers.add(new Subscriber(this, desks.get(i), firstGateway + i, i == 0, isSampled));
        }
    }

    void connect() {
        loop.execute(run.supervisor().watched(() -> subscribers.forEach(Subscriber::connect)));
    }

    /** Drops each subscriber's connection, and tells when one has reached the frontier on its next. */
    void reconnect(Frontier current, Runnable onCurrent) {
        loop.execute(run.supervisor().watched(() -> subscribers.forEach(each -> each.reconnect(current, onCurrent))));
    }

    /** Gives up a view that is gone, or is no longer the workload's. */
    void leave() {
        hasLeft = true;
        run.meters().forget(freshness);
    }

    boolean hasLeft() {
        return hasLeft;
    }

    /** Samples one of the subscribers that keep a sum, on their loop. */
    void takeSample(int turn) {
        subscribers.get(turn % Math.min(SAMPLED, subscribers.size())).takeSample();
    }

    /** How many subscribers have had their first frontier. */
    int startedCount() {
        return started.get();
    }

    int reconnectCount() {
        return reconnects.get();
    }

    Run run() {
        return run;
    }

    Gateways gateways() {
        return gateways;
    }

    EventLoop loop() {
        return loop;
    }

    Timings timings() {
        return home.timings();
    }

    ViewFreshness freshness() {
        return freshness;
    }

    Frontier parseFrontier(String text) {
        return home.parseFrontier(text);
    }

    /** Without the probe's frontiers, nobody can tell which commits a frontier added. */
    boolean knowsEveryFrontier() {
        return !subscribers.getFirst().isAwayFromFailedGateway();
    }

    void started(boolean isProbe, Frontier frontier) {
        if (isProbe) {
            freshness.probeStartedAt(frontier);
        }
        started.incrementAndGet();
    }

    void reconnecting() {
        reconnects.incrementAndGet();
    }
}
