package io.freshet.sinks.run;

import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.connect.api.Confidential;
import io.freshet.controller.protocol.SinkStatus;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Timer;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lease of one sink: a session after another, and what each failure teaches the next. */
final class SinkJob {
    private static final Logger LOG = LoggerFactory.getLogger(SinkJob.class);
    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 1000;
    private static final long LONGEST_PAUSE_AFTER_LOAD_MILLIS = 30_000;
    private static final Duration LONGEST_PATIENCE = Duration.ofMinutes(10);
    private static final long CUT_OFF_NANOS = Duration.ofSeconds(10).toNanos();
    /** Another gateway is seldom refused any less, though it may have another address or a file that this one lacks. */
    private static final long REFUSED_NANOS = Duration.ofMinutes(5).toNanos();

    private static final long LONGEST_PAUSE_AFTER_REFUSAL_MILLIS = 10_000;
    /** A target that refuses is left alone for this share of the time that it has done so. */
    private static final int REFUSAL_REST = 4;

    private static final long STARVED_NANOS = Duration.ofSeconds(2).toNanos();
    private static final String CLAIMING = "its target to answer";
    private static final String AWAITING_LOAD = "its view's rows, for a load";

    private final SinkEnv env;
    private final Storage storage;
    private final CatalogLease lease;
    private final Endings endings;
    private final SinkDef sink;
    private final Holder holder;
    private @Nullable SinkSession session;
    private @Nullable Timer retry;
    private @Nullable Moment shown;
    private @Nullable String failure;
    private @Nullable Long unclaimedSince;
    private @Nullable Long refusedSince;
    private Duration patience = SinkEnv.PATIENCE;
    private long pauseMillis;
    private long openedAt;
    private boolean isCutOff;
    /** When it last came to a later moment, or had a reason of its own not to. */
    private long fedAt;

    private boolean isCutOffFromView;
    private boolean isClosed;
    /** Whether the last failure was of a claim, and so is over when one succeeds. */
    private boolean failedUnclaimed;
    /** Once a key has been repeated the sink counts keys itself, so that it needn't try the target until that is mended. */
    private boolean countsKeys;

    private boolean distrustsShown;
    private boolean distrustsStaged;

    SinkJob(SinkEnv env, Storage storage, CatalogLease lease, Endings endings, SinkDef sink, long token) {
        this.env = env;
        this.storage = storage;
        this.lease = lease;
        this.endings = endings;
        this.sink = sink;
        this.holder = Holder.of(env.loop().config(), sink, token);
        this.fedAt = env.loop().nanoTime();
        open();
    }

    SinkDef sink() {
        return sink;
    }

    boolean isWanted() {
        return sink.isIn(env.controller().catalog());
    }

    /** Any thread may call it. The catalog is read last, so it is at least as new as the lease says. */
    boolean mayWrite() {
        return lease.isValid() && isWanted();
    }

    long token() {
        return holder.token();
    }

    SinkStatus status() {
        String reason = waitingFor();
        return new SinkStatus(
                sink.id(),
                holder.token(),
                env.loop().self().name(),
                shown,
                reason == null && session != null && session.awaitsLoad() ? AWAITING_LOAD : reason,
                isCutOff || isCutOffFromView);
    }

    private @Nullable String waitingFor() {
        String reason = session == null ? null : session.waitingFor();
        return reason != null ? reason : failure == null && unclaimedSince != null ? CLAIMING : failure;
    }

    void tick() {
        if (session != null) {
            session.advance();
        }
        if (waitingFor() != null) {
            onFed();
        }
    }

    /** Whether it has long had no news of its view, for no reason that it knows. */
    boolean isStarved() {
        return env.loop().nanoTime() - fedAt > STARVED_NANOS;
    }

    /** The view's store doesn't answer this gateway, though the controller finds nothing wrong with it. */
    void onStoreSilent() {
        isCutOffFromView = isStarved();
    }

    void close() {
        isClosed = true;
        endSession();
    }

    private void endSession() {
        if (retry != null) {
            retry.cancel();
        }
        if (session != null) {
            session.close();
            session = null;
        }
    }

    /** Returns as much of what the target says as the session is to go by. */
    Target.Granted onClaimed(Target.Granted found) {
        endings.onFenced(sink, sink.epoch() - 1, () -> {});
        if (failedUnclaimed) {
            failure = null;
        }
        unclaimedSince = null;
        isCutOff = false;
        return new Target.Granted(
                distrustsShown ? null : found.shown(),
                distrustsStaged ? null : found.staged(),
                found.enforcesKey() && !countsKeys);
    }

    void onLoaded(boolean isPublished) {
        distrustsStaged = false;
        distrustsShown &= !isPublished;
    }

    /** A load has left rows that are somebody else's, so the next connection must compare again. */
    void onStrays(String refusal) {
        distrustsShown = true;
        failedUnclaimed = false;
        report(describe(TargetException.Kind.REFUSED, false) + ": " + Confidential.mark(refusal));
    }

    void onCurrent(Moment moment) {
        if (shown == null || moment.seq() > shown.seq()) {
            onFed();
        }
        shown = moment;
        failure = null;
        pauseMillis = 0;
        refusedSince = null;
    }

    /** Its target is current, and no longer slow. A connection keeps the patience that it began with, so this takes another. */
    void onPrompt() {
        if (!patience.equals(SinkEnv.PATIENCE)) {
            patience = SinkEnv.PATIENCE;
            reopen(0);
        }
    }

    /** It doesn't try again: with Kafka, even a claim that fails disturbs the rightful holder. */
    void onOutranked(Holder by) {
        close();
        boolean isSuccessor = by.epoch() == holder.epoch() && !by.isReleased();
        report(
                isSuccessor
                        ? "its next holder"
                        : "ALTER SINK ... START, because a sink that was started later has taken its target");
        // If the controller knows of no later lease, only a new token helps.
        isCutOff = isSuccessor;
    }

    void onContentsMended() {
        distrustsStaged = true;
        reopen(0);
    }

    void onViewFailure(SqlException reason) {
        if (reason.state() == SqlState.SNAPSHOT_TOO_OLD) {
            distrustsShown = true;
            distrustsStaged = true;
            report("a comparison with its view, whose changes since the target's frontier are not kept");
        } else {
            failure = "its view: " + reason.error().message();
        }
        failedUnclaimed = false;
        // Another gateway may have room. The pause lets the controller hear of that before the next claim.
        boolean hasNoRoom = reason.state() == SqlState.DISK_FULL;
        isCutOff |= hasNoRoom;
        reopen(hasNoRoom ? LONGEST_PAUSE_MILLIS : 0);
    }

    void onTargetFailure(TargetException reason, boolean countedKeys, boolean wasLoading) {
        long now = env.loop().nanoTime();
        long leastPauseMillis = 0;
        switch (reason.kind()) {
            case UNREACHABLE, MOVED -> {}
            case SILENT -> {
                // A target that is only slow must get its transaction through in the end.
                if (unclaimedSince == null && patience.compareTo(LONGEST_PATIENCE) < 0) {
                    patience = patience.multipliedBy(2);
                }
            }
            case DIVERGED -> {
                distrustsShown = true;
                distrustsStaged = true;
            }
            case DUPLICATE_KEY, REFUSED -> {
                boolean isDuplicate = reason.kind() == TargetException.Kind.DUPLICATE_KEY;
                countsKeys |= isDuplicate;
                // If the view has the key only once, the other row is somebody else's, or rows have traded a value.
                distrustsShown |= isDuplicate && countedKeys;
                // The row that was refused may be gone from a later version.
                distrustsStaged |= wasLoading;
                leastPauseMillis = wasLoading
                        ? Math.min(LONGEST_PAUSE_AFTER_LOAD_MILLIS, TimeUnit.NANOSECONDS.toMillis(now - openedAt))
                        : 0;
            }
        }
        failedUnclaimed = unclaimedSince != null;
        boolean isRefused = reason.kind() == TargetException.Kind.REFUSED;
        refusedSince = isRefused ? Objects.requireNonNullElse(refusedSince, now) : null;
        if (refusedSince != null) {
            long restMillis = TimeUnit.NANOSECONDS.toMillis(now - refusedSince) / REFUSAL_REST;
            leastPauseMillis = Math.max(leastPauseMillis, Math.min(LONGEST_PAUSE_AFTER_REFUSAL_MILLIS, restMillis));
        }
        isCutOff = unclaimedSince != null && now - unclaimedSince > (isRefused ? REFUSED_NANOS : CUT_OFF_NANOS);
        report(describe(reason.kind(), countedKeys) + ": " + Confidential.mark(reason.reason()));
        reopen(leastPauseMillis);
    }

    private void onFed() {
        fedAt = env.loop().nanoTime();
        isCutOffFromView = false;
    }

    private static String describe(TargetException.Kind kind, boolean countedKeys) {
        return switch (kind) {
            case UNREACHABLE -> "its target, which can't be reached";
            case SILENT -> "its target, which doesn't answer";
            case MOVED -> "its target, which is not where the sink left it";
            case DIVERGED -> "a comparison with its target, whose rows have been changed or lost";
            case DUPLICATE_KEY -> countedKeys ? "its target, which refuses" : "its key to be unique";
            case REFUSED -> "its target, which refuses";
        };
    }

    /** What a target says may quote a row, so the log doesn't get it. */
    private void report(String reason) {
        if (failure == null || !Confidential.hidden(reason).equals(Confidential.hidden(failure))) {
            LOG.info("Sink {} waits for {}", sink.name(), Confidential.hidden(reason));
        }
        failure = reason;
    }

    private void reopen(long leastPauseMillis) {
        endSession();
        retry = env.loop().schedule(Duration.ofMillis(Math.max(pauseMillis, leastPauseMillis)), this::open);
        pauseMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
    }

    /** A claim makes a missing target, whose progress can fence nobody. So it first makes sure that the sink has not ended. */
    private void open() {
        unclaimedSince = Objects.requireNonNullElse(unclaimedSince, env.loop().nanoTime());
        var _ = lease.renew()
                .whenComplete((_, unreached) -> env.loop().execute(() -> {
                    if (isClosed || !isWanted()) {
                        return;
                    }
                    if (unreached == null) {
                        claim();
                    } else {
                        reopen(0);
                    }
                }));
    }

    private void claim() {
        ViewDef view =
                env.controller().catalog().viewOfRelation(sink.relation()).orElse(null);
        if (view == null) {
            // The sink has been dropped with it.
            return;
        }
        openedAt = env.loop().nanoTime();
        try {
            SinkColumns columns = SinkColumns.of(sink, view);
            session = new SinkSession(
                    env,
                    storage,
                    this,
                    view,
                    columns,
                    env.targets().open(sink.destination(), columns, patience),
                    endings.commits().newSender(holder, this::mayWrite));
            session.claim(holder);
        } catch (SqlException e) {
            onViewFailure(e);
        }
    }
}
