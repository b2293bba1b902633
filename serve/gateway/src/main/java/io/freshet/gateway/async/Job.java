package io.freshet.gateway.async;

import io.freshet.consensus.client.Requester;
import io.freshet.core.SqlError;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.gateway.limit.Claim;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement or request that may have to wait. Only {@link #checkpoint} may be called off its loop. */
public final class Job {
    private static final long TURN_NANOS = 1_000_000;

    /** Other writers may be waiting for the job, and must go on within a second. */
    private static final Duration HELD_UP_AFTER = Duration.ofMillis(400);

    private final Env env;
    private final List<CompletableFuture<?>> waits = new ArrayList<>(0);
    private volatile @Nullable SqlError cancelled;
    private final Claim memory = new Claim();
    private long turnStart;
    private final List<Consumer<SqlError>> commits = new ArrayList<>(0);
    private final List<Runnable> afterFailure = new ArrayList<>(0);
    private @Nullable SqlError bar;
    private boolean committed;
    private @Nullable Map<Class<?>, Object> locals;
    private @Nullable Runnable whenHeldUp;

    private final @Nullable Supplier<Requester> requester;

    /** A job that no client has asked for. */
    public Job(Env env) {
        this(env, null);
    }

    public Job(Env env, @Nullable Supplier<Requester> requester) {
        this.requester = requester;
        this.env = env;
        this.turnStart = env.nanoTime();
    }

    /** What is known of its client by now. */
    public @Nullable Requester requester() {
        return requester == null ? null : requester.get();
    }

    /** The memory that the job holds. Any thread may add to it, and it is given back when the job is cancelled. */
    public Claim memory() {
        return memory;
    }

    /** The job's own object of this class, which is made when it is first asked for. */
    public <T> T local(Class<T> kind, Supplier<T> make) {
        if (locals == null) {
            locals = new HashMap<>();
        }
        // Making one may need another.
        Object known = locals.get(kind);
        if (known == null) {
            known = make.get();
            locals.put(kind, known);
        }
        return kind.cast(known);
    }

    /** A future for the caller to complete on the loop. It fails if the job is cancelled first. */
    public <T> CompletableFuture<T> newWait() {
        checkpoint();
        waits.removeIf(CompletableFuture::isDone);
        CompletableFuture<T> wait = new CompletableFuture<>();
        waits.add(wait);
        return wait;
    }

    /** Brings another thread's result to the loop. If the job is cancelled, so is the other future. */
    public <T> CompletableFuture<T> await(CompletableFuture<T> foreign) {
        CompletableFuture<T> wait = newWait();
        Futures.onDone(
                foreign,
                () -> env.execute(() -> {
                    // The wait was no part of its turn. A needless pause would also end the loop's tick.
                    turnStart = env.nanoTime();
                    Futures.forward(foreign, wait);
                }));
        Futures.onDone(wait, () -> foreign.cancel(false));
        return wait;
    }

    /** Runs heavy work on another thread, which gives way to the loops. Whatever it throws fails the future, not the node. */
    public <T> CompletableFuture<T> offload(Supplier<T> work) {
        return offload(() -> Effort.until(this::checkpoint, work), newWait());
    }

    /** Like {@link #offload}, but once the work has begun, cancelling the job no longer ends the wait for it. */
    public <T> CompletableFuture<T> offloadToTheEnd(Supplier<T> work) {
        checkpoint();
        return offload(work, new CompletableFuture<>());
    }

    private <T> CompletableFuture<T> offload(Supplier<T> work, CompletableFuture<T> wait) {
        env.offloadBulk(
                () -> Futures.attempt(() -> CompletableFuture.completedFuture(Allowance.within(work))),
                result -> Futures.forward(result, wait));
        return wait;
    }

    /** Runs work that is known to be heavy on another thread, and other work as {@link #evaluate} does. */
    public <T> CompletableFuture<T> compute(boolean heavy, Supplier<T> work) {
        return heavy ? offload(work) : evaluate(work);
    }

    /** Runs work that evaluates expressions here, or if that proves heavy, again on another thread. */
    public <T> CompletableFuture<T> evaluate(Supplier<T> work) {
        return new Effort()
                .ifLight(() -> Allowance.within(work))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> offload(work));
    }

    public CompletableFuture<Done> sleep(Duration duration) {
        CompletableFuture<Done> wait = newWait();
        Timer timer = env.schedule(duration, () -> {
            turnStart = env.nanoTime();
            wait.complete(Done.DONE);
        });
        Futures.onDone(wait, timer::cancel);
        return wait;
    }

    /** Completes once the requests that arrived with this one have been read, so that all take their next step together. */
    public CompletableFuture<Done> withOthers() {
        CompletableFuture<Done> wait = newWait();
        env.execute(() -> wait.complete(Done.DONE));
        return wait;
    }

    /** Lets the loop's other clients have a turn, if this job has had a long one. */
    public CompletableFuture<Done> share() {
        return env.nanoTime() - turnStart > TURN_NANOS ? sleep(Duration.ZERO) : Futures.done();
    }

    /** Keeps what to do if the job has to wait for long for a part of the cluster that is behind. */
    public void onHeldUp(Runnable action) {
        whenHeldUp = action;
    }

    /** Passes on a wait that holds the job up if it is long, for as long as {@code isBehind} says that nothing is being done for it. */
    public <T> CompletableFuture<T> mayBeHeldUpBy(CompletableFuture<T> wait, BooleanSupplier isBehind) {
        Runnable action = whenHeldUp;
        if (action != null) {
            Timer watch = env.every(HELD_UP_AFTER, () -> {
                if (isBehind.getAsBoolean()) {
                    action.run();
                }
            });
            Futures.onDone(wait, watch::cancel);
        }
        return wait;
    }

    /** Has a cancellation passed on to a commit, which can't just be left: its caller waits until it has been stopped. */
    public void onCancel(Consumer<SqlError> stop) {
        commits.add(stop);
        if (bar != null) {
            stop.accept(bar);
        }
    }

    /** Stops its commits, and only those, with this error. That goes for later ones too, until it is called with null. */
    public void barCommits(@Nullable SqlError reason) {
        boolean isNew = bar == null;
        bar = reason;
        if (isNew && reason != null) {
            List.copyOf(commits).forEach(stop -> stop.accept(reason));
        }
    }

    /** Keeps what to do if the job ends with an error. */
    public void ifFailed(Runnable cleanUp) {
        afterFailure.add(cleanUp);
    }

    /** Its owner calls this once it has ended with an error. */
    public void failed() {
        afterFailure.forEach(Runnable::run);
    }

    /** Notes that the job has committed a change, so that no later failure may pass for a rollback. */
    public void markCommitted() {
        committed = true;
    }

    public boolean hasCommitted() {
        return committed;
    }

    /** Why the job has been cancelled, or null if it has not. */
    public @Nullable SqlError cancellation() {
        return cancelled;
    }

    /** Throws if the job has been cancelled. */
    public void checkpoint() {
        SqlError reason = cancelled;
        if (reason != null) {
            throw reason.toException();
        }
    }

    /** Fails every present and future wait. */
    public void cancel(SqlError reason) {
        if (cancelled == null) {
            cancelled = reason;
            memory.close();
            for (CompletableFuture<?> wait : waits) {
                if (!wait.isDone()) {
                    wait.completeExceptionally(reason.toException());
                }
            }
            commits.forEach(stop -> stop.accept(reason));
        }
    }
}
