package io.freshet.sinks.run;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.disk.DiskException;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to a target, from its claim to its first failure: perhaps a load, and then a transaction for each frontier. */
final class SinkSession implements ViewIntake.Listener {
    private static final long VERIFY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();
    /**
     * A frontier that changes no row is stored only often enough to stay within the view's history. The target may be a
     * source too, where each write makes another frontier.
     */
    private static final long QUIET_NANOS = Duration.ofMinutes(1).toNanos();

    @FunctionalInterface
    private interface Call<T> {
        T run() throws TargetException;
    }

    private final SinkEnv env;
    private final Storage storage;
    private final SinkJob job;
    private final ViewDef view;
    private final SinkColumns columns;
    private final Target target;
    private final LastCommits.Sender sender;
    private @Nullable ViewIntake intake;
    /** What the target has stored. Null until a load has ended. */
    private @Nullable ViewVersion stored;

    private @Nullable Staged inherited;
    private @Nullable SinkLoad load;
    private int loadedPercent;
    private @Nullable String fault;
    private boolean countsKeys;
    /** Whether the contents that were to be loaded had a key twice. */
    private boolean needsOtherContents;

    private boolean isCalling;
    private boolean isVerifying;
    private boolean wasSlow;
    /** Whether the last write would have failed with the first patience. */
    private boolean wasWriteSlow;

    private long calledAt;
    private long verifiedAt;
    private long storedAt;
    private boolean isClosed;

    SinkSession(
            SinkEnv env,
            Storage storage,
            SinkJob job,
            ViewDef view,
            SinkColumns columns,
            Target target,
            LastCommits.Sender sender) {
        this.env = env;
        this.storage = storage;
        this.job = job;
        this.view = view;
        this.columns = columns;
        this.target = target;
        this.sender = sender;
        this.storedAt = env.loop().nanoTime() - QUIET_NANOS;
    }

    void claim(Holder holder) {
        call(() -> target.claim(holder, sender), claim -> {
            switch (claim) {
                case Target.Outranked(Holder by) -> job.onOutranked(by);
                case Target.Granted granted -> start(job.onClaimed(granted));
            }
        });
    }

    /** What holds it up, as far as it knows. */
    @Nullable
    String waitingFor() {
        if (load != null) {
            return "its load, which is " + loadedPercent + "% done";
        }
        boolean isSlow = intake != null && isCalling && (wasSlow || env.loop().nanoTime() - calledAt > SLOW_NANOS);
        return fault == null && isSlow ? "its target, which is slow" : fault;
    }

    /** Whether it has claimed a target that shows no version yet. */
    boolean awaitsLoad() {
        return intake != null && stored == null;
    }

    /** Gives an idle target its next work, if there is any. */
    void advance() {
        if (!isClosed && isCalling && !isVerifying && !job.mayWrite()) {
            // Kafka's client would go on sending its commit to a broker that is down.
            job.onTargetFailure(TargetException.unpermitted(), countsKeys, load != null);
        }
        if (isClosed || isCalling || intake == null || !job.isWanted()) {
            return;
        }
        long now = env.loop().nanoTime();
        // However busy the view is: a transaction looks only at what it changes.
        if (load == null && now - verifiedAt >= VERIFY_NANOS) {
            verify();
            return;
        }
        if (!job.mayWrite()) {
            return;
        }
        if (load != null) {
            continueLoad(load);
            return;
        }
        Moment moment = intake.writable();
        if (moment != null && stored != null) {
            ViewVersion version = env.versionAt(moment, view);
            if (intake.hasChanges()
                    || target.needsCommit()
                    || (now - storedAt >= QUIET_NANOS && !version.frontier().equals(stored.frontier()))) {
                commit(intake.takeChanges(), version, moment);
            } else {
                onLevel(intake.renewed(moment));
            }
        }
    }

    void close() {
        isClosed = true;
        if (intake != null) {
            intake.close();
        }
        env.loop().offload(target::close, () -> {});
    }

    @Override
    public void onContents(List<RowBatch> rows, Moment moment) {
        if (stored != null) {
            target.resumeFrom(rows);
            return;
        }
        needsOtherContents = !Check.notNull(intake, "the intake").keysAreUnique();
        if (!needsOtherContents) {
            load = new SinkLoad(rows, env.versionAt(moment, view), columns, inherited, env.pieceBytes());
            advance();
        }
    }

    @Override
    public void onReached() {
        fault = Check.notNull(intake, "the intake").fault(columns);
        if (needsOtherContents && fault == null) {
            job.onContentsMended();
        } else {
            advance();
        }
    }

    @Override
    public void onEnded(SqlException reason) {
        job.onViewFailure(reason);
    }

    private void start(Target.Granted found) {
        verifiedAt = env.loop().nanoTime();
        countsKeys = !found.enforcesKey();
        inherited = found.staged();
        intake = new ViewIntake(env, storage, view, target, countsKeys, this);
        if (inherited != null) {
            intake.resume(inherited.version(), true);
        } else if (found.shown() != null) {
            stored = found.shown();
            intake.resume(found.shown(), false);
        } else {
            intake.begin();
        }
    }

    private void verify() {
        boolean isLoaded = stored != null;
        isVerifying = true;
        call(
                () -> {
                    target.verify(isLoaded);
                    return true;
                },
                _ -> {
                    isVerifying = false;
                    sender.onVerified(calledAt);
                    verifiedAt = env.loop().nanoTime();
                    advance();
                });
    }

    private void continueLoad(SinkLoad running) {
        call(() -> running.step(target), step -> {
            job.onLoaded(step.isPublished());
            loadedPercent = step.percent();
            if (step.isPublished()) {
                load = null;
                onStored(running.version());
                target.strays().ifPresent(job::onStrays);
            }
            advance();
        });
    }

    private void commit(KeyedChanges changes, ViewVersion version, Moment moment) {
        call(
                () -> {
                    target.commit(changes, version);
                    return true;
                },
                _ -> {
                    onStored(version);
                    onLevel(moment);
                    advance();
                });
    }

    private void onLevel(Moment moment) {
        if (target.strays().isEmpty()) {
            job.onCurrent(moment);
            if (!wasWriteSlow || env.loop().nanoTime() - storedAt > SinkEnv.PATIENCE.toNanos()) {
                job.onPrompt();
            }
        }
    }

    private void onStored(ViewVersion version) {
        stored = version;
        wasWriteSlow = env.loop().nanoTime() - calledAt >= SinkEnv.PATIENCE.toNanos();
        storedAt = env.loop().nanoTime();
    }

    private <T> void call(Call<T> call, Consumer<T> then) {
        isCalling = true;
        calledAt = env.loop().nanoTime();
        env.loop().<Runnable>offload(() -> attempt(call, then), outcome -> {
            isCalling = false;
            wasSlow = env.loop().nanoTime() - calledAt > SLOW_NANOS / 2;
            if (!isClosed) {
                outcome.run();
            }
        });
    }

    /** Runs off the loop, and returns what is to be done on it. No fault of a target's library may stop the gateway. */
    private <T> Runnable attempt(Call<T> call, Consumer<T> then) {
        try {
            T result = call.run();
            return () -> then.accept(result);
        } catch (TargetException e) {
            return () -> job.onTargetFailure(e, countsKeys, load != null);
        } catch (SqlException e) {
            return () -> job.onViewFailure(e);
        } catch (DiskException e) {
            return () -> job.onViewFailure(ViewIntake.noRoom(e));
        } catch (RuntimeException e) {
            return () -> job.onTargetFailure(
                    new TargetException(TargetException.Kind.REFUSED, e.toString()), countsKeys, load != null);
        }
    }
}
