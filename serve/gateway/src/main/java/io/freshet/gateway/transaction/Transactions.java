package io.freshet.gateway.transaction;

import io.freshet.catalog.PendingConflict;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.query.Absences;
import io.freshet.gateway.query.ContestedReads;
import io.freshet.gateway.query.OwnCommits;
import io.freshet.gateway.query.Snapshot;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Backend.TransactionStatus;
import io.freshet.sql.ast.Command.TransactionModes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a session stands between transactions.
 *
 * <pre>
 * none     -- any statement --> implicit -- BEGIN --> block -- error --> failed
 * implicit -- end of query, Sync, COMMIT, ROLLBACK or error --> none
 * block, failed -- COMMIT or ROLLBACK --> none
 * failed   -- ROLLBACK TO SAVEPOINT --> block
 * </pre>
 */
public final class Transactions {
    private static final int POLITE_TRIES = 2;

    private static final Duration FIRST_PATIENCE = Duration.ofMillis(500);

    private static final int MOST_DOUBLINGS = 7;

    private final Cluster cluster;
    private final User user;
    private final Settings settings;
    private final Output output;
    private final CommitGuard guard;
    private final Consumer<Boolean> onEnd;
    private final ContestedReads contested = new ContestedReads();
    private final OwnCommits ownCommits;
    private @Nullable Transaction current;
    private boolean failed;
    private int reruns;
    private @Nullable String lastAim;
    private boolean lastGaveWay;

    /** The modes of a block that has failed and lost its work. */
    private @Nullable TransactionModes lostModes;

    /** Starts outside any transaction. When one ends, {@code onEnd} is told whether it committed. */
    public Transactions(
            Cluster cluster,
            User user,
            Settings settings,
            Output output,
            OwnCommits ownCommits,
            CommitGuard guard,
            Consumer<Boolean> onEnd) {
        this.cluster = cluster;
        this.user = user;
        this.settings = settings;
        this.output = output;
        this.ownCommits = ownCommits;
        this.guard = guard;
        this.onEnd = onEnd;
    }

    /** The open transaction, or a new implicit one. */
    public Transaction current() {
        if (current == null) {
            current = new Transaction(cluster, user, settings, output, contested, ownCommits);
            lockIfDue();
        }
        return current;
    }

    /** When the open transaction began, or else the present. */
    public long begunNanos() {
        return current == null ? cluster.env().nanoTime() : current.begunNanos;
    }

    public TransactionStatus status() {
        if (failed) {
            return TransactionStatus.FAILED;
        }
        return current != null && current.isExplicit() ? TransactionStatus.IN_BLOCK : TransactionStatus.IDLE;
    }

    /** Whether no transaction is open, not even an implicit one. */
    public boolean isIdle() {
        return current == null && !failed;
    }

    /** Whether a block has begun and has done nothing but for settings. */
    public boolean isInFreshBlock() {
        return status() == TransactionStatus.IN_BLOCK && current().isFresh();
    }

    /** What ends whatever is open later, and puts a new transaction in the place of this one, which has done nothing yet. */
    public Runnable restart() {
        boolean explicit = inBlock();
        TransactionModes modes = current().modes();
        TransactionModes begun = current().begunModes();
        Runnable restoreSettings = settings.rewind();
        return () -> {
            rollback();
            (explicit ? begin(begun) : current()).setModes(modes);
            restoreSettings.run();
        };
    }

    public boolean inBlock() {
        return status() != TransactionStatus.IDLE;
    }

    /** The modes that a rollback of the open block leaves to the next in its chain, without those that it undoes. */
    public TransactionModes modesAtRollback() {
        if (lostModes != null) {
            return lostModes;
        }
        current().savepoints.releaseAll();
        return current().modes();
    }

    public void checkNotFailed() {
        if (failed) {
            throw new SqlException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Makes a block of the open transaction. */
    public Transaction begin(TransactionModes modes) {
        current().setModes(modes);
        current().makeExplicit();
        return current();
    }

    public boolean hasQueuedWrites() {
        return current != null && current.sources().queue().hasQueued();
    }

    /** Keeps what undoes a message's effect, should a write that is queued before it fail. */
    public void ifSkipped(Runnable undo) {
        if (current != null) {
            current.sources().queue().ifSkipped(undo);
        }
    }

    /** Throws again if a queued write has failed, so that running a later statement once more can't hide that. */
    public void checkQueuedWrites() {
        if (current != null) {
            current.sources().queue().checkStatements();
        }
    }

    /** Runs the queued writes, and writes their replies. */
    public CompletableFuture<Done> settle(Job job) {
        return current == null ? Futures.done() : current.sources().settle(job);
    }

    /** Like {@link #settle}, but only if the queue is too long to take more. */
    public CompletableFuture<Done> makeRoom(Job job) {
        return current != null && current.sources().queue().isFull() ? settle(job) : Futures.done();
    }

    /** Ends a query or a Sync: a block settles its writes, and an implicit transaction commits. */
    public CompletableFuture<Done> sync(Job job) {
        return inBlock() ? settle(job) : commit(job);
    }

    public CompletableFuture<Done> commit(Job job) {
        Transaction committing = current;
        if (committing == null) {
            return Futures.done();
        }
        return Futures.attempt(() -> committing.mayChangeAnything()
                                || !committing.droppedNames().isEmpty()
                        ? commitChanges(job, committing)
                        : committing.commit(job))
                .whenComplete((_, failure) -> {
                    if (failure == null || !committing.sources().queue().statementFailed()) {
                        end(failure == null);
                    }
                });
    }

    private CompletableFuture<Done> commitChanges(Job job, Transaction committing) {
        return committing.awaitCatalog(job).thenCompose(catalog -> {
            EndedSinks ended = new EndedSinks(cluster, catalog, committing, this::warn);
            return (committing.mayChangeAnything()
                            ? guard.pass(job, () -> committing.commit(job))
                            : committing.commit(job))
                    .thenCompose(_ -> ended.release());
        });
    }

    private void warn(SqlError warning) {
        if (settings.wantsWarnings()) {
            Backend.report(output.buffer(), Backend.Severity.WARNING, warning, null);
        }
    }

    /** Runs a statement. One that stands alone must never conflict, so it is committed here, and run again if it does. */
    public <T> CompletableFuture<T> withoutConflict(Job job, Supplier<CompletableFuture<T>> statement) {
        if (!current().isSingleStatement()) {
            return statement.get();
        }
        // The commands before it, such as SET, are not run again.
        Runnable restart = restart();
        Absences absences = new Absences(cluster.env());
        CompletableFuture<T> outcome = new CompletableFuture<>();
        return Futures.repeat(() -> Futures.attempt(statement)
                        .thenCompose(result -> commit(job).thenApply(_ -> !outcome.complete(result)))
                        .exceptionallyCompose(failure -> {
                            if (!Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE) || awaitsNothing(failure)) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            String absent = current == null ? null : current.absent;
                            boolean waits = absent != null || awaitsAFill(failure);
                            absences.note(absent);
                            restart.run();
                            // Going first can't bring a source back or end a fill, and would hold up other writers
                            // meanwhile.
                            expectRerun(waits ? reruns : reruns + 1);
                            current().startStatement(true);
                            return Futures.againAfter(job.sleep(
                                    waits
                                            ? Snapshot.RETRY_DELAY
                                            : Duration.ofMillis(
                                                    cluster.env().random().nextInt(5))));
                        }))
                .thenCompose(_ -> outcome);
    }

    private boolean awaitsAFill(Throwable conflict) {
        return Futures.cause(conflict) instanceof PendingConflict
                && !cluster.catalog().replacements().drafts().isEmpty();
    }

    /** Whether a statement keeps conflicting with a replacement that can only be its own. */
    private boolean awaitsNothing(Throwable conflict) {
        return reruns >= POLITE_TRIES && Futures.cause(conflict) instanceof PendingConflict && !awaitsAFill(conflict);
    }

    /** The source that a moment of the open transaction has lacked, if that may write. */
    public @Nullable String absentSource() {
        return current == null || !current.writable() ? null : current.absent;
    }

    /** Waits for a source to come back, or gives 57P03. The open transaction, which has failed, holds up no writer meanwhile. */
    public CompletableFuture<Done> awaitReturn(Job job, String source) {
        current().sources().lockFor(Duration.ZERO);
        return Absences.awaitReturn(cluster, job, source);
    }

    /** Says how often the next transaction has conflicted already, or with zero that the open one is no such rerun any more. */
    public void expectRerun(int conflicts) {
        if (conflicts == 0) {
            contested.clear();
        }
        if (conflicts != reruns) {
            reruns = conflicts;
            lockIfDue();
        }
    }

    /** Whether the last transaction let other writers go ahead while it waited for a replica or a view. */
    public boolean lastGaveWay() {
        return lastGaveWay;
    }

    /** From its third try a transaction goes first. The patience doubles, since its query may take long between two calls. */
    private void lockIfDue() {
        if (current != null) {
            current.aim = reruns == 0 ? null : lastAim;
            current.sources()
                    .lockFor(
                            reruns < POLITE_TRIES
                                    ? Duration.ZERO
                                    : FIRST_PATIENCE.multipliedBy(
                                            1L << Math.min(reruns - POLITE_TRIES, MOST_DOUBLINGS)));
        }
    }

    public void rollback() {
        end(false);
    }

    /** Sets a savepoint. A rollback to it also runs {@code undoSession}, and that or an error {@code unlock}. Nothing may be queued. */
    public void savepoint(String name, Runnable undoSession, Runnable unlock) {
        Savepoints savepoints = savepoints("SAVEPOINT");
        Runnable undoWork = current().undo();
        Runnable undoSettings = settings.undo();
        Runnable onError = () -> {
            undoSettings.run();
            unlock.run();
        };
        savepoints.add(
                name, settings.takeNewBytes(), settings.mostBytes(), current().undoModes(), onError, () -> {
                    undoWork.run();
                    onError.run();
                    undoSession.run();
                });
    }

    public void release(String savepoint) {
        savepoints("RELEASE SAVEPOINT").release(savepoint);
    }

    public CompletableFuture<Done> rollBackTo(Job job, String savepoint) {
        Runnable undo = savepoints("ROLLBACK TO SAVEPOINT").backTo(savepoint);
        return LockWaits.outlast(cluster, job, () -> {
            restore(undo);
            return Futures.done();
        });
    }

    private void restore(Runnable undo) {
        try {
            undo.run();
        } catch (RuntimeException e) {
            if (!LockWaits.isRefusal(e)) {
                // What is half restored must never commit, as it could after a rollback to another savepoint.
                loseWork();
            }
            throw e;
        }
        failed = false;
    }

    private Savepoints savepoints(String command) {
        if (!inBlock()) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
        return current().savepoints;
    }

    /**
     * After an error a block refuses everything but a rollback. Its work is kept only if it has a savepoint. As in
     * PostgreSQL, the settings go back to the latest one's at once.
     */
    public void abort() {
        if (current != null && !current.savepoints.isEmpty()) {
            failed = true;
            current.savepoints.noteError();
        } else {
            loseWork();
        }
    }

    private void loseWork() {
        TransactionModes modes = lostModes == null && inBlock() ? current().begunModes() : lostModes;
        end(false);
        failed = modes != null;
        lostModes = modes;
    }

    private void end(boolean committed) {
        failed = false;
        lostModes = null;
        if (current != null) {
            lastAim = current.aim;
            lastGaveWay = current.gaveWay;
            current.close();
            current = null;
        }
        onEnd.accept(committed);
        settings.endTransaction(committed);
    }
}
