package io.freshet.flink;

import io.freshet.bench.data.Table;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.table.data.RowData;

/** Gives Flink one table's changes as fast as it takes them, but no faster than the other tables'. */
final class Feed extends RichParallelSourceFunction<RowData> {
    private static final long serialVersionUID = 1;
    private static final long MOST_STEPS_AHEAD = 50_000;
    private static final long UNSTARTED = Recording.LOAD - 1;

    private static final List<AtomicLong> PROGRESS = new CopyOnWriteArrayList<>();
    private static volatile Recording recording;
    private static volatile long releasedUpTo = UNSTARTED;

    private final Table table;
    private final long batchMillis;
    private long lastBatch;

    Feed(Table table, long batchMillis) {
        this.table = table;
        this.batchMillis = batchMillis;
    }

    static void play(Recording changes) {
        recording = changes;
    }

    /** Lets every feed go on as far as this step. */
    static void release(long step) {
        releasedUpTo = step;
    }

    /** The step that the slowest feed is about to send. */
    static long slowest() {
        return PROGRESS.stream().mapToLong(AtomicLong::get).min().orElse(UNSTARTED);
    }

    /** Lets the fastest feed get a little further ahead of the slowest. */
    static void advance() {
        release(Math.min(slowest(), recording.commits()) + MOST_STEPS_AHEAD);
    }

    @Override
    public void run(SourceContext<RowData> out) throws InterruptedException {
        TaskInfo task = getRuntimeContext().getTaskInfo();
        AtomicLong progress = new AtomicLong(UNSTARTED);
        PROGRESS.add(progress);
        for (Recording.Change change : recording.changes(table)) {
            if (Math.floorMod(change.keyHash(), task.getNumberOfParallelSubtasks()) == task.getIndexOfThisSubtask()) {
                progress.set(change.step());
                waitFor(change.step(), out);
                synchronized (out.getCheckpointLock()) {
                    out.collect(change.row());
                }
            }
        }
        // A source that ended early would leave its consumers' last batches unsent until the others end.
        progress.set(Long.MAX_VALUE);
        waitFor(recording.commits() + MOST_STEPS_AHEAD, out);
    }

    @Override
    public void cancel() {}

    private void waitFor(long step, SourceContext<RowData> out) throws InterruptedException {
        endBatchIfDue(out);
        while (step > releasedUpTo) {
            Thread.sleep(10);
            endBatchIfDue(out);
        }
    }

    // When views share plans, Flink's planner leaves out the operator that ends a mini-batch that isn't full.
    private void endBatchIfDue(SourceContext<RowData> out) {
        long batch = System.currentTimeMillis() / batchMillis;
        if (batch != lastBatch) {
            lastBatch = batch;
            synchronized (out.getCheckpointLock()) {
                out.emitWatermark(new Watermark(batch * batchMillis));
            }
        }
    }
}
