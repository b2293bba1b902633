package io.freshet.worker;

import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.controller.placement.Run;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.store.rows.RowDigest;
import io.freshet.worker.checkpoint.Lender;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes one key range's checkpoints between its steps, and lends them. */
final class RangeSaves implements Lender.Origin {
    private final RangeCheckpoints checkpoints;
    private final Slices slices;
    private final CheckpointPace pace;
    private final @Nullable Lead lead;
    private final LongSupplier computed;
    private final @Nullable Lender lender;

    /** The versions after which the state is to be saved. */
    private final LongSet saveAt = new LongOpenHashSet();

    private @Nullable Map<Long, RowDigest> digests;

    /** Only range 0 has a {@code lead}. */
    RangeSaves(
            Env env, Run run, RangeCheckpoints checkpoints, Slices slices, @Nullable Lead lead, LongSupplier computed) {
        this.checkpoints = checkpoints;
        this.slices = slices;
        this.pace = new CheckpointPace(env, run, slices::cpuNanos);
        this.lead = lead;
        this.computed = computed;
        this.lender = run.workers().size() == 1 ? checkpoints.lend(this) : null;
        checkpoints.loadedBytes().ifPresent(bytes -> {
            pace.paused();
            pace.wentOn(bytes);
        });
    }

    CheckpointPace pace() {
        return pace;
    }

    @Override
    public long computed() {
        return computed.getAsLong();
    }

    @Override
    public long stored() {
        return lead == null ? 0 : lead.storeVersion();
    }

    @Override
    public void requestCheckpoint() {
        pace.request();
    }

    @Override
    public boolean isCheckpointRequested() {
        return pace.isRequested();
    }

    /** Decides for the whole run whether to save after a step that is being released. {@code onReady} hears when range 0 can. */
    boolean begin(Moment step, Runnable onReady) {
        if (lead == null
                || lead.phase() == Phase.FILLING
                || !pace.begin(lead.phase() == Phase.READY && lead.holdsLeases())) {
            return false;
        }
        lead.whenComputed(step, all -> {
            digests = all;
            onReady.run();
        });
        return true;
    }

    void plan(Moment step) {
        saveAt.add(step.seq());
    }

    boolean isPlanned(Moment step) {
        return saveAt.contains(step.seq());
    }

    /** Range 0 first waits for the other ranges' output, which the digests have to include. */
    boolean canSave(Moment step) {
        return isPlanned(step) && (lead == null || digests != null);
    }

    /** @param isForAShadow whether one is waiting for it */
    void save(Moment step, boolean isLeased, boolean isForAShadow, Runnable goOn) {
        Map<Long, RowDigest> saved = Objects.requireNonNullElse(digests, Map.of());
        saveAt.remove(step.seq());
        digests = null;
        pace.paused();
        long bytes = slices.neededBytes();
        Runnable done = () -> {
            pace.wentOn(bytes);
            goOn.run();
        };
        if ((lender != null || isForAShadow) && pace.isTooLong(bytes, isLeased)) {
            done.run();
        } else {
            checkpoints.save(slices, step, saved, isLeased ? Pool.Priority.PROMPT : Pool.Priority.BULK, done);
        }
    }

    void close() {
        if (lender != null) {
            lender.close();
        }
    }
}
