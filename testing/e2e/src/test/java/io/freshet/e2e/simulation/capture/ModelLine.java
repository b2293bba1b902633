package io.freshet.e2e.simulation.capture;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.probe.Line;
import io.freshet.postgres.server.Timeline;
import io.freshet.postgres.server.Visibility;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A connection to a {@link ModelCluster}'s primary, whose port is its timeline. */
final class ModelLine implements Line {
    private final Env env;
    private final ModelCluster cluster;
    private final ModelCluster.Run run;
    private final Flaw flaw;
    private final Consumer<String> onBroken;
    private final Deque<Runnable> requests = new ArrayDeque<>();
    private long firstReading;
    private long holds;
    private boolean closed;

    ModelLine(
            Env env,
            ModelCluster cluster,
            ServerUrl server,
            Flaw flaw,
            Consumer<Timeline> onOpen,
            Consumer<String> onBroken) {
        this.env = env;
        this.cluster = cluster;
        this.run = cluster.primaryOf(server.port());
        this.flaw = flaw;
        this.onBroken = onBroken;
        ask(() -> run.timeline, onOpen);
    }

    @Override
    public void arm(boolean armed) {}

    @Override
    public void readFirst(boolean hold, Consumer<First> callback) {
        ask(
                () -> {
                    if (hold) {
                        long taken = ++holds;
                        run.held = true;
                        cluster.soon(100_000, () -> run.held &= holds != taken);
                    }
                    firstReading = run.inserted;
                    return new First(run.inserted, hold);
                },
                callback);
    }

    @Override
    public void readSecond(Consumer<Second> callback) {
        ask(
                () -> {
                    run.held = false;
                    long end = switch (flaw) {
                        case SAMPLES_ONCE -> firstReading;
                        case TRUSTS_THE_FLUSH -> Math.max(firstReading, run.flushed);
                        default -> run.inserted;
                    };
                    return new Second(new Visibility(cluster.nextXid, List.copyOf(run.running)), end, flushed());
                },
                callback);
    }

    @Override
    public void release() {
        ask(() -> run.held = false, _ -> {});
    }

    @Override
    public void readFlushed(boolean force, LongConsumer callback) {
        ask(
                () -> {
                    cluster.flush(run, force ? run.inserted : 0);
                    return flushed();
                },
                callback::accept);
    }

    @Override
    public void close() {
        closed = true;
    }

    private long flushed() {
        return flaw == Flaw.IGNORES_CRASHES ? run.inserted : run.flushed;
    }

    private <T> void ask(Supplier<T> onServer, Consumer<T> callback) {
        requests.add(() -> {
            boolean broken = run.crashed;
            T answer = onServer.get();
            travel(() -> {
                requests.removeFirst();
                if (!requests.isEmpty()) {
                    travel(requests.getFirst());
                }
                if (broken) {
                    onBroken.accept("crashed");
                } else {
                    callback.accept(answer);
                }
            });
        });
        if (requests.size() == 1) {
            travel(requests.getFirst());
        }
    }

    private void travel(Runnable arrival) {
        // Now and then far longer, which is when attempts overlap and readings straddle commits.
        long most = env.random().nextInt(20) == 0 ? 12_000_000 : 600_000;
        env.schedule(Duration.ofNanos(env.random().nextLong(1, most)), () -> {
            if (!closed) {
                arrival.run();
            }
        });
    }
}
