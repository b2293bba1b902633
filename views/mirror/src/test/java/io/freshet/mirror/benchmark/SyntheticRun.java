package io.freshet.mirror.benchmark;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.store.ViewRef;
import io.freshet.store.publish.Publisher;
import io.freshet.store.publish.RangeOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Publishes a step of some views every 25 ms, open loop: a moment's tick is the time at which it was due. */
final class SyntheticRun {
    static final Duration STEP = Duration.ofMillis(25);
    private static final int RANGES = 2;

    private final Env env;
    private final List<SyntheticView> views;
    private final long originNanos;
    private final Publisher publisher;
    private long seq;
    private SyntheticView toRewrite;

    SyntheticRun(Env env, long run, List<SyntheticView> views, long originNanos) {
        this.env = env;
        this.views = views;
        this.originNanos = originNanos;
        List<ViewRef> refs =
                views.stream().map(view -> ViewRef.of(view.definition)).toList();
        publisher = new Publisher(env, run, refs, RANGES, () -> {});
        publisher.prefer(1);
        seq = seqAt(originNanos, env.nanoTime());
        publish(SyntheticView::fill);
        stepWhenDue();
    }

    static long seqAt(long originNanos, long nanos) {
        return 1 + (nanos - originNanos) / STEP.toNanos();
    }

    /** Makes the next step change every row of this view. */
    void rewrite(SyntheticView view) {
        env.execute(() -> toRewrite = view);
    }

    private void stepWhenDue() {
        if (publisher.hasRoom() && dueNanos(seq + 1) <= env.nanoTime()) {
            seq++;
            publish((view, ranges) -> view.step(ranges, view.equals(toRewrite)));
            toRewrite = null;
        }
        long wait = publisher.hasRoom() ? dueNanos(seq + 1) - env.nanoTime() : 1_000_000;
        env.schedule(Duration.ofNanos(Math.max(wait, 0)), this::stepWhenDue);
    }

    private long dueNanos(long step) {
        return originNanos + (step - 1) * STEP.toNanos();
    }

    private void publish(BiConsumer<SyntheticView, RowBatch.Builder[]> compute) {
        long micros = dueNanos(seq) / 1000;
        Moment moment = new Moment(seq, micros, micros, Frontier.of(SyntheticView.SOURCE, seq));
        RowBatch.Builder[] builders = {RowBatch.builder(), RowBatch.builder()};
        List<List<RangeOutput.ViewChanges>> changes = List.of(new ArrayList<>(), new ArrayList<>());
        for (SyntheticView view : views) {
            compute.accept(view, builders);
            for (int range = 0; range < RANGES; range++) {
                if (!builders[range].isEmpty()) {
                    changes.get(range)
                            .add(new RangeOutput.ViewChanges(
                                    view.definition.id(), builders[range].build(), RowBatch.EMPTY));
                }
            }
        }
        for (int range = 0; range < RANGES; range++) {
            publisher.offer(range, new RangeOutput(moment, changes.get(range), true));
        }
    }
}
