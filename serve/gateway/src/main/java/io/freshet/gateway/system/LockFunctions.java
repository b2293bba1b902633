package io.freshet.gateway.system;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.activity.AdvisoryLocks;
import io.freshet.gateway.activity.Deadlocks;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.settings.Setting;
import io.freshet.pgcatalog.Sheet;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** {@code pg_advisory_lock} and its like, with which migration tools keep out of each other's way. */
final class LockFunctions {
    private static final Duration POLL = Duration.ofMillis(25);

    /** A second's worth, which is PostgreSQL's {@code deadlock_timeout}. */
    private static final int POLLS_TO_A_LOOK = 40;

    private LockFunctions() {}

    static void defineAll() {
        for (List<SqlType> key : List.of(List.of(SqlType.INT8), List.of(SqlType.INT4, SqlType.INT4))) {
            for (boolean shared : List.of(false, true)) {
                String mode = shared ? "_shared" : "";
                for (boolean ofTransaction : List.of(false, true)) {
                    String name = "advisory_" + (ofTransaction ? "xact_" : "") + "lock" + mode;
                    SystemFunctions.defineActing(
                            "pg_" + name,
                            key,
                            SqlType.TEXT,
                            (caller, job, arguments) ->
                                    take(caller, job, claim(caller, arguments, shared, ofTransaction)));
                    SystemFunctions.defineActing(
                            "pg_try_" + name,
                            key,
                            SqlType.BOOLEAN,
                            (caller, job, arguments) -> tryTake(
                                            caller, job, claim(caller, arguments, shared, ofTransaction))
                                    .thenApply(Sheet::datum));
                }
                SystemFunctions.defineActing(
                        "pg_advisory_unlock" + mode,
                        key,
                        SqlType.BOOLEAN,
                        (caller, job, arguments) -> job.await(
                                        caller.directory().locks().release(claim(caller, arguments, shared, false)))
                                .thenApply(wasHeld -> {
                                    if (!wasHeld) {
                                        caller.own()
                                                .warn("you don't own a lock of type "
                                                        + (shared ? "ShareLock" : "ExclusiveLock"));
                                    }
                                    return Sheet.datum(wasHeld);
                                }));
            }
        }
        SystemFunctions.defineActing("pg_advisory_unlock_all", List.of(), SqlType.TEXT, (caller, _, _) -> {
            caller.directory().locks().releaseAll(caller.activity(), false);
            return CompletableFuture.completedFuture(Datum.of(""));
        });
    }

    /** A session holds a lock until it has given it back as often as it took it. */
    static boolean isCounted(String function) {
        return function.matches("pg_(try_)?advisory_(un)?lock(_shared)?");
    }

    static boolean endsWithTransaction(String function) {
        return function.contains("advisory_xact_lock");
    }

    private static AdvisoryLocks.Claim claim(Caller caller, List<Datum> key, boolean shared, boolean ofTransaction) {
        long first = key.getFirst().word();
        long number = key.size() == 1
                ? first
                : first << Integer.SIZE
                        | Integer.toUnsignedLong((int) key.getLast().word());
        return new AdvisoryLocks.Claim(
                caller.activity().pid(), new AdvisoryLocks.Key(number, key.size() > 1), shared, ofTransaction);
    }

    private static CompletableFuture<Boolean> tryTake(Caller caller, Job job, AdvisoryLocks.Claim claim) {
        job.checkpoint();
        return job.await(caller.directory().locks().tryTake(caller.activity(), claim));
    }

    private static CompletableFuture<Datum> take(Caller caller, Job job, AdvisoryLocks.Claim claim) {
        Env env = caller.cluster().env();
        long start = env.nanoTime();
        long patience = TimeUnit.MILLISECONDS.toNanos(caller.settings().millis(Setting.LOCK_TIMEOUT));
        long[] polls = {0};
        AtomicReference<CompletableFuture<Optional<SqlError>>> look =
                new AtomicReference<>(CompletableFuture.completedFuture(Optional.empty()));
        CompletableFuture<Done> taken =
                Futures.repeat(() -> tryTake(caller, job, claim).thenCompose(isTaken -> {
                    if (isTaken) {
                        return Futures.stop();
                    }
                    if (patience > 0 && env.nanoTime() - start > patience) {
                        throw new SqlException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
                    }
                    caller.activity().await(claim);
                    // Polling goes on meanwhile, since a census waits for any silent gateway.
                    if (look.get().isDone()) {
                        look.get().join().ifPresent(error -> {
                            throw error.toException();
                        });
                        if (++polls[0] % POLLS_TO_A_LOOK == 0) {
                            look.set(Deadlocks.judge(caller.directory(), claim.pid()));
                        }
                    }
                    return Futures.againAfter(job.sleep(POLL));
                }));
        return Futures.andFinally(taken, () -> caller.activity().await(null)).thenApply(_ -> Datum.of(""));
    }
}
