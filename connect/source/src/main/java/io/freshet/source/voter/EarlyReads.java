package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.source.execute.Job;
import io.freshet.source.state.Database;
import io.freshet.storage.EarlyRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps the disk off the loop. Most requests name their rows by key, so those that are in files are read by other threads, and a request
 * runs once that is done. A lookup in files costs more than the rest of a commit. See {@code journal/losing-a-primary.md}.
 */
final class EarlyReads {
    /** Fewer take the loop less time than handing them over would. If the disk is slow, the next turn has more. */
    private static final int LEAST_HANDED_OVER = 8;

    private static final int READS_PER_BATCH = 64;

    /** A device serves about so many reads at once in the time of one. */
    private static final int MOST_BATCHES_AT_ONCE = 16;

    private static final class Batch {
        final List<Submission> requests = new ArrayList<>();
        final List<EarlyRead> reads = new ArrayList<>();
    }

    private final Env env;
    private final Database database;
    private final Consumer<Submission> run;
    private final Deque<Batch> queued = new ArrayDeque<>();
    private final List<Batch> underWay = new ArrayList<>();
    private Batch gathering = new Batch();

    EarlyReads(Env env, Database database, Consumer<Submission> run) {
        this.env = env;
        this.database = database;
        this.run = run;
    }

    /** Has the request run: at once, unless it will look for rows in files. */
    void prepare(Submission request) {
        if (!request.isBig()) {
            request.calls().forEach(call -> note(call, request));
            request.followers().forEach(calls -> calls.forEach(call -> note(call, request)));
        }
        if (request.earlyReads().isEmpty()) {
            run.accept(request);
            return;
        }
        if (gathering.reads.isEmpty()) {
            env.execute(this::endBatch);
        }
        gathering.requests.add(request);
        gathering.reads.addAll(request.earlyReads());
        if (gathering.reads.size() >= READS_PER_BATCH) {
            endBatch();
        }
    }

    /** Whether the disk is behind, so that no more requests should be read for now. */
    boolean isFull() {
        return !queued.isEmpty();
    }

    void forget(Predicate<Submission> which) {
        gathering.requests.removeIf(which);
        queued.forEach(batch -> batch.requests.removeIf(which));
        underWay.forEach(batch -> batch.requests.removeIf(which));
    }

    private void note(Job.Call call, Submission request) {
        if (request.earlyReads().size() < 2 * READS_PER_BATCH) {
            call.statement().addEarlyReads(database, call.step(), request.earlyReads());
        }
    }

    private void endBatch() {
        Batch batch = gathering;
        gathering = new Batch();
        if (batch.reads.size() < LEAST_HANDED_OVER) {
            batch.requests.forEach(run);
        } else {
            queued.add(batch);
            handOver();
        }
    }

    private void handOver() {
        while (!queued.isEmpty() && underWay.size() < MOST_BATCHES_AT_ONCE) {
            Batch batch = queued.remove();
            underWay.add(batch);
            env.offload(() -> batch.reads.forEach(EarlyRead::perform), () -> {
                underWay.remove(batch);
                handOver();
                batch.requests.forEach(run);
            });
        }
    }
}
