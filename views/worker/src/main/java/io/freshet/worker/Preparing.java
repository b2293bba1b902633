package io.freshet.worker;

import io.freshet.controller.placement.Part;
import io.freshet.controller.placement.Readiness;
import io.freshet.controller.placement.Run;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.source.SourceChanges;
import org.jspecify.annotations.Nullable;

/** One key range's part in big transactions: it follows the controller's orders, and says how far it has come. */
final class Preparing {
    private final Env env;
    private final StepInput gate;
    private final CheckpointPace pace;
    private final @Nullable Lead lead;
    private final boolean beganAsShadow;

    private Part.@Nullable Save request;
    private @Nullable Moment saved;
    private boolean isSavedWhole;
    private @Nullable SealStop stop;

    private long through;
    private long lastPieceAt = Long.MAX_VALUE;
    private long sealAt = Long.MAX_VALUE;

    /** Only range 0 has a {@code lead}. */
    Preparing(Env env, Run run, StepInput gate, CheckpointPace pace, @Nullable Lead lead) {
        this.env = env;
        this.gate = gate;
        this.pace = pace;
        this.lead = lead;
        this.beganAsShadow = run.prepares() != null;
    }

    void obey(@Nullable Part part) {
        Part.Save earlier = request;
        request = part instanceof Part.Save save ? save : null;
        if (lead == null) {
            return;
        }
        if (request != null && !request.equals(earlier)) {
            saved = null;
            pace.request();
        }
        if (stop != null && !(part instanceof Part.Yield order && stop.renew(order))) {
            stop.withdraw();
            stop = null;
        }
        if (stop == null && part instanceof Part.Yield order) {
            stop = new SealStop(env, order, gate, lead);
        }
        if (part instanceof Part.Hurry) {
            lead.shadow().ifPresent(Shadow::hurry);
        }
    }

    /** Whether a shadow is waiting for a checkpoint of this range. */
    boolean isAskedToSave() {
        return request != null;
    }

    void triedToSave(Moment moment, boolean isWhole) {
        saved = moment;
        isSavedWhole = isWhole;
        if (isWhole && request != null && lead != null) {
            Milestone.CHECKPOINT.count(env);
        }
    }

    void piecesRead(Moment step, SourceChanges.Progress progress) {
        through = progress.through();
        lastPieceAt = progress.hasLastPiece() ? Math.min(lastPieceAt, step.seq()) : lastPieceAt;
        sealAt = progress.isSealed() ? Math.min(sealAt, step.seq()) : sealAt;
        if (lead != null) {
            lead.shadow().ifPresent(shadow -> shadow.piecesRead(step, progress));
        }
    }

    /** Whether the range's state, once it has computed this version, may have rows that never commit. */
    boolean isShadow(long computed) {
        return beganAsShadow && computed < sealAt;
    }

    @Nullable
    Readiness readiness() {
        if (request != null && saved != null) {
            return new Readiness.Saved(request.request(), saved, isSavedWhole);
        }
        if (!beganAsShadow) {
            return null;
        }
        if (lead == null) {
            return new Readiness.Ahead(through, lastPieceAt, 0, false);
        }
        return lead.shadow()
                .<Readiness>map(shadow ->
                        new Readiness.Ahead(through, lastPieceAt, shadow.mirrored(), shadow.isLevel(lead.scheduled())))
                .orElseGet(Readiness.Sealed::new);
    }

    void close() {
        if (stop != null) {
            stop.lift();
        }
    }
}
