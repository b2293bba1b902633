package io.freshet.checker.sink;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;

/** Reads one sink's target on a thread of its own. What it finds there is judged like any other answer about the view. */
abstract class TargetReader implements Meter.Waiter {
    final Sink sink;
    final Context context;
    private CompletableFuture<Void> reading = CompletableFuture.allOf();
    private volatile Frontier frontier = Frontier.EMPTY;
    private volatile boolean isStopping;

    TargetReader(Sink sink, Context context) {
        this.sink = sink;
        this.context = context;
    }

    /** Reads until it is stopped, or loses its connection. */
    abstract void read() throws SQLException;

    final void start() {
        context.meter().watch(this);
        reading = CompletableFuture.runAsync(
                this::run, Thread.ofPlatform().name(sink.name()).daemon()::start);
    }

    /** Throws whatever has ended it early. */
    final void stop() {
        isStopping = true;
        reading.join();
    }

    final boolean isStopping() {
        return isStopping;
    }

    final void found(Frontier at, Rows rows) {
        report(context.meter());
        context.judge().saw(new Sighting(sink.name(), sink.view(), null, at, rows), Promise.FORWARD, frontier);
        frontier = at;
    }

    /** Says that the target has lost commits, so that it may show an earlier frontier next. */
    final void forget() {
        frontier = Frontier.EMPTY;
    }

    final boolean hasReached(Frontier least) {
        Frontier reached = frontier;
        return !reached.equals(Frontier.EMPTY) && reached.covers(least);
    }

    @Override
    public final void report(Meter meter) {
        Frontier reached = frontier;
        if (sink.isTimed() && !isStopping) {
            long now = System.nanoTime();
            meter.add(
                    new Wait(Wait.Kind.SINK, sink.view().sources()),
                    now - context.judge().staleSince(reached, now));
        }
    }

    private void run() {
        while (!isStopping) {
            try {
                read();
            } catch (SQLException e) {
                context.verdict().note(sink.name() + " could not be read: " + e);
                Pause.millis(100);
            }
        }
    }
}
