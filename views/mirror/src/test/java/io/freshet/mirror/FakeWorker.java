package io.freshet.mirror;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.mirror.Oracle.Row;
import io.freshet.mirror.Oracle.Where;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.store.ViewRef;
import io.freshet.store.publish.Publisher;
import io.freshet.store.publish.PublisherStatus;
import io.freshet.store.publish.RangeOutput;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs the oracle's views on two key ranges, through a real publisher, and rebuilds the run when that asks for it. */
final class FakeWorker implements Node {
    static final int PASSES = 20;
    private static final int RANGES = 2;
    private static final SqlError ERROR = new SqlError(SqlState.DIVISION_BY_ZERO, "division by zero");

    private final Env env;
    private final StoreCluster cluster;
    private final List<ViewDef> views;
    private final long rank;
    private Publisher publisher;
    private Moment computed;
    private int rebuilds;
    private boolean corruptNextStep;
    private boolean inventNextStep;
    private boolean failNextStep;
    private boolean computing = true;
    private final Deque<Runnable> passes = new ArrayDeque<>();
    private Duration passTime = Duration.ZERO;
    private boolean late;
    private boolean yieldsToForks;
    private Duration stepTime = Duration.ZERO;
    private long nextStepNanos;

    /** A preferred run if the rank is positive, and otherwise a standby. */
    FakeWorker(Env env, StoreCluster cluster, List<ViewDef> views, long rank) {
        this.env = env;
        this.cluster = cluster;
        this.views = new ArrayList<>(views);
        this.rank = rank;
        this.nextStepNanos = env.nanoTime();
        build();
        env.every(Duration.ofMillis(10), this::work);
    }

    @Override
    public NodeStatus status() {
        return new NodeStatus(true, false, 0, "");
    }

    PublisherStatus published() {
        return publisher.status();
    }

    long position() {
        return StoreCluster.position(computed);
    }

    int rebuilds() {
        return rebuilds;
    }

    /** Makes the next step remove a row that was never there. */
    void corruptNextStep() {
        corruptNextStep = true;
    }

    /** Makes the next step add a row that no other run computes, as a worker of another build might. */
    void inventARow() {
        inventNextStep = true;
    }

    void inventAnError() {
        failNextStep = true;
    }

    void setComputing(boolean isComputing) {
        computing = isComputing;
    }

    void setStepTime(Duration time) {
        stepTime = time;
    }

    /** From now on a big step takes many passes, whose output has rows and errors that no moment has. */
    void streamBigSteps(Duration eachPass, boolean saysLate) {
        passTime = eachPass;
        late = saysLate;
    }

    /** From now on it leaves a big step to a run that has prepared it, for as long as that is heard of. */
    void yieldToForks() {
        yieldsToForks = true;
    }

    int passesLeft() {
        return passes.size();
    }

    void prefer(long newRank) {
        env.execute(() -> publisher.prefer(newRank));
    }

    void drop(ViewDef view) {
        views.remove(view);
        publisher.drop(view.id());
    }

    private void build() {
        computed = null;
        passes.clear();
        long run = cluster.sim.random().nextLong();
        publisher = new Publisher(env, run, views.stream().map(ViewRef::of).toList(), RANGES, this::work);
        if (rank > 0) {
            publisher.prefer(rank);
        }
    }

    private void work() {
        if (publisher.status().needsRebuild()) {
            rebuilds++;
            publisher.close();
            build();
        }
        while (computing && publisher.hasRoom() && env.nanoTime() - nextStepNanos >= 0) {
            if (!passes.isEmpty()) {
                nextStepNanos = env.nanoTime() + passTime.toNanos();
                passes.remove().run();
                continue;
            }
            Moment next = computed == null ? cluster.latest() : cluster.after(computed);
            if (next == null || (computed != null && waitsForFork(next))) {
                return;
            }
            nextStepNanos = env.nanoTime() + stepTime.toNanos();
            if (computed != null
                    && passTime.isPositive()
                    && changes(views.getLast(), 0, next).rows().byteSize() > Batches.PIECE_BYTES) {
                planPasses(next);
            } else {
                deliver(next);
            }
        }
    }

    private boolean waitsForFork(Moment next) {
        return yieldsToForks
                && StoreCluster.position(next) >= FakeShadow.nextSeal(position())
                && publisher.othersFork().isPresent();
    }

    private void planPasses(Moment next) {
        ViewDef view = views.getLast();
        for (long diff : new long[] {1, -1}) {
            for (int pass = 0; pass < PASSES / 2; pass++) {
                RowBatch.Builder rows = RowBatch.builder();
                for (int row = 0; row < 20; row++) {
                    rows.add(
                            row % 2 == 0 ? diff : -diff,
                            Oracle.encode(view, new Row(row % Oracle.KEYS, -1 - row, pass)));
                }
                RowBatch error = RowBatch.builder()
                        .add(diff, new RowBuilder().addError(ERROR))
                        .build();
                RangeOutput piece = new RangeOutput(
                        next, List.of(new RangeOutput.ViewChanges(view.id(), rows.build(), error)), false);
                passes.add(() -> {
                    publisher.offer(diff > 0 ? 0 : 1, piece);
                    publisher.announce(computed.seq(), next.seq(), late);
                });
            }
        }
        passes.add(() -> deliver(next));
    }

    private void deliver(Moment next) {
        for (int range = RANGES - 1; range >= 0; range--) {
            for (ViewDef view : views) {
                publisher.offer(range, new RangeOutput(next, List.of(changes(view, range, next)), false));
            }
            publisher.offer(range, new RangeOutput(next, List.of(), true));
        }
        computed = next;
    }

    private RangeOutput.ViewChanges changes(ViewDef view, int range, Moment to) {
        Map<Row, Long> delta = share(view, range, to);
        long errors = Oracle.fails(view, StoreCluster.position(to)) ? 1 : 0;
        if (computed != null) {
            share(view, range, computed).forEach((row, copies) -> Oracle.add(delta, row, -copies));
            errors -= Oracle.fails(view, StoreCluster.position(computed)) ? 1 : 0;
        }
        if (corruptNextStep) {
            corruptNextStep = false;
            delta.put(new Row(0, -1, 0), -1L);
        }
        if (failNextStep && range == 0) {
            failNextStep = false;
            errors++;
        }
        if (inventNextStep) {
            inventNextStep = false;
            delta.put(new Row(0, -1, 0), 1L);
        }
        RowBatch.Builder rows = RowBatch.builder();
        delta.forEach((row, diff) -> rows.add(diff, Oracle.encode(view, row)));
        RowBatch errorRows = errors == 0 || range > 0
                ? RowBatch.EMPTY
                : RowBatch.builder()
                        .add(errors, new RowBuilder().addError(ERROR))
                        .build();
        return new RangeOutput.ViewChanges(view.id(), rows.build(), errorRows);
    }

    /** Row 1 wanders between the ranges, so only their sum means anything. */
    private static Map<Row, Long> share(ViewDef view, int range, Moment moment) {
        long position = StoreCluster.position(moment);
        Map<Row, Long> rows = new LinkedHashMap<>(Oracle.contents(view, position, Where.ALL));
        rows.keySet().removeIf(row -> (row.id() + (row.id() == 1 ? position / 3 : 0)) % RANGES != range);
        return rows;
    }
}
