package io.freshet.worker;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.placement.Run;
import io.freshet.controller.placement.SavedRange;
import io.freshet.controller.protocol.PackedViews;
import io.freshet.controller.protocol.Work;
import io.freshet.core.Hashing;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.codec.Codec;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.plan.Plan;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.disk.DiskException;
import io.freshet.store.rows.RowDigest;
import io.freshet.worker.checkpoint.Checkpoints;
import io.freshet.worker.checkpoint.Lender;
import io.freshet.worker.checkpoint.Manifest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One range's use of checkpoints: the one that it may start from, and those that it takes. */
final class RangeCheckpoints {
    private static final Logger LOG = LoggerFactory.getLogger(RangeCheckpoints.class);

    private final Env env;
    private final Checkpoints checkpoints;
    private final Run run;
    private final PackedViews definitions;
    private final @Nullable Manifest manifest;

    private long saves;

    /** A checkpoint that a run was to go on from can't be used. */
    static final class Unusable extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unusable(String reason) {
            super("its checkpoint can't be used: " + reason);
        }
    }

    RangeCheckpoints(Env env, Checkpoints checkpoints, Work.Build build) {
        this.env = env;
        this.checkpoints = checkpoints;
        this.run = build.run();
        this.manifest = checkpointOf(run)
                .map(id -> checkpoints.find(id).orElseThrow(() -> new Unusable("it is gone")))
                .orElse(null);
        this.definitions = manifest == null ? build.definitions() : manifest.definitions();
        if (manifest != null && !plans(definitions).containsAll(plans(build.definitions()))) {
            throw new Unusable("its views have been planned again");
        }
    }

    static Optional<SavedRange.Id> checkpointOf(Run run) {
        return Optional.ofNullable(run.resumes())
                .map(earlier -> new SavedRange.Id(earlier, run.start().seq()));
    }

    /** What to compile. A checkpoint fits only the dataflow that it was taken of, with any views that have gone since. */
    List<ViewDef> definitions() {
        return definitions.unpack();
    }

    /** Loads the checkpoint, if there is one, once its memory has been allowed. The job fails with {@link Unusable}. */
    void load(Slices slices, RangeMemory memory, Runnable done) {
        Manifest saved = manifest;
        if (saved == null) {
            done.run();
            return;
        }
        if (run.prepares() == null) {
            slices.forEach((dataflow, slice) -> read(saved, slice, dataflow, memory), Pool.Priority.BULK, done);
        } else {
            loadGently(saved, 0, slices, memory, done);
        }
    }

    /**
     * All that is loaded outlives a collection, and the pauses stop the worker's holders too. So a shadow loads one slice at a time, and
     * then leaves them half as long to catch up.
     */
    private void loadGently(Manifest saved, int next, Slices slices, RangeMemory memory, Runnable done) {
        long began = env.nanoTime();
        ObjIntConsumer<RangeDataflow> work = (dataflow, slice) -> {
            if (slice == next) {
                read(saved, slice, dataflow, memory);
            }
        };
        Runnable rest = () -> env.schedule(
                Duration.ofNanos((env.nanoTime() - began) / 2),
                () -> loadGently(saved, next + 1, slices, memory, done));
        slices.forEach(work, Pool.Priority.BULK, next + 1 == run.slices() ? done : rest);
    }

    private void read(Manifest saved, int slice, RangeDataflow dataflow, RangeMemory memory) {
        try {
            memory.hold(slice, saved.heapBytes() / run.slices());
            checkpoints.read(saved, slice, dataflow);
        } catch (RuntimeException e) {
            throw new Unusable(String.valueOf(e.getMessage()));
        }
    }

    /** Deletes the checkpoint that a shadow has loaded, if its group would not have taken one otherwise. */
    void discardIfUnwanted() {
        if (manifest != null && run.prepares() != null && !run.takesCheckpoints(env.config())) {
            env.offload(() -> checkpoints.discard(manifest.saved().id()), () -> {});
        }
    }

    /** Whether this range has its checkpoint of that moment. */
    boolean has(Moment moment) {
        return checkpoints.find(new SavedRange(run, moment).id()).isPresent();
    }

    /** Lends this run's checkpoints to the runs that start as its copies. */
    Lender lend(Lender.Origin origin) {
        return new Lender(env, checkpoints, run.id(), origin);
    }

    /** The size of the one that it starts from, if any. */
    OptionalLong loadedBytes() {
        return manifest == null ? OptionalLong.empty() : OptionalLong.of(manifest.heapBytes());
    }

    Optional<Map<Long, RowDigest>> digests() {
        return Optional.ofNullable(manifest).map(Manifest::digests);
    }

    /**
     * Saves the state after the step to this moment. A failure costs only the checkpoint.
     *
     * @param goOn called on the loop when the state may change again
     */
    void save(Slices slices, Moment moment, Map<Long, RowDigest> digests, Pool.Priority priority, Runnable goOn) {
        Manifest next = new Manifest(new SavedRange(run, moment), definitions, slices.neededBytes(), digests);
        boolean first = saves++ == 0;
        if (!checkpoints.hasRoomFor(next.heapBytes())) {
            if (first) {
                LOG.warn("Run {} goes on without checkpoints while its disk is nearly full", run.id());
            }
            goOn.run();
            return;
        }
        long began = env.nanoTime();
        SavedRange.Id id = next.saved().id();
        AtomicBoolean isWhole = new AtomicBoolean(true);
        AtomicInteger unwritten = new AtomicInteger(run.slices());
        slices.forEach(
                (dataflow, slice) -> {
                    attempt(isWhole, () -> checkpoints.write(id, slice, dataflow));
                    if (unwritten.decrementAndGet() > 0) {
                        return;
                    }
                    attempt(isWhole, () -> checkpoints.finish(next));
                    if (isWhole.get()) {
                        LOG.atLevel(first ? Level.INFO : Level.DEBUG)
                                .log(
                                        "Run {} saved {} MB of state at {} in {} ms",
                                        run.id(),
                                        next.heapBytes() >> 20,
                                        moment.frontier(),
                                        (env.nanoTime() - began) / 1_000_000);
                    } else {
                        checkpoints.discard(id);
                    }
                },
                priority,
                goOn);
    }

    private void attempt(AtomicBoolean isWhole, Runnable writing) {
        try {
            if (isWhole.get()) {
                writing.run();
            }
        } catch (DiskException | SqlException e) {
            if (isWhole.getAndSet(false)) {
                LOG.warn("Run {} goes on without a checkpoint: {}", run.id(), e.getMessage());
            }
        }
    }

    /** For when the run's files, which its checkpoints share, may be damaged or fill the disk. */
    void discardAll() {
        env.offload(() -> checkpoints.discardAll(run.id()), () -> {});
    }

    private static Set<List<Long>> plans(PackedViews views) {
        return views.unpack().stream()
                .map(view ->
                        List.of(view.id(), Hashing.hash(Codec.of(Plan.class).encode(view.plan()))))
                .collect(Collectors.toSet());
    }
}
