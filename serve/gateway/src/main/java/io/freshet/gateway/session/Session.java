package io.freshet.gateway.session;

import io.freshet.catalog.NameSearch;
import io.freshet.consensus.client.Requester;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.activity.Activity;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.system.Caller;
import io.freshet.gateway.transaction.Transactions;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Backend.TransactionStatus;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's session, for as long as it stays on one loop. What has to last longer is among its {@link SessionFacts}. */
final class Session {
    private static final SqlError TIMED_OUT =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    private static final SqlError FINISHED = new SqlError(SqlState.QUERY_CANCELED, "the statement has ended");

    final SqlServer server;
    final Cluster cluster;
    final SessionFacts facts;
    final Inbox inbox;
    final Output output;
    final Settings settings;
    final Presence presence;
    final Transactions transactions;
    final Portals portals = new Portals();
    final PreparedStatements prepared;
    final Rerun rerun = new Rerun(this);
    final UnattendedCommit unattended = new UnattendedCommit(this);
    final Habit habit;
    final Caller caller;

    /** When the client's current request was taken up. */
    long requestMicros;

    /** Whether a query of several statements is running, which counts as a block for some of them. */
    boolean inScript;

    private @Nullable Job running;
    private @Nullable SqlError ended;

    Session(SqlServer server, SessionFacts facts) {
        this.server = server;
        this.cluster = server.cluster();
        this.facts = facts;
        this.inbox = facts.inbox();
        this.output = facts.output();
        this.settings = facts.settings();
        this.prepared = facts.prepared();
        this.habit = facts.habit();
        this.presence = new Presence(cluster.env(), new ClientLine(inbox, unattended), facts.acknowledgements());
        this.transactions = new Transactions(
                cluster, facts.login(), settings, output, facts.ownCommits(), presence, this::endTransaction);
        this.caller = new Caller(
                cluster,
                facts.login(),
                settings,
                transactions::current,
                () -> requestMicros,
                new OwnObjects(this, facts.activity()));
    }

    private void endTransaction(boolean committed) {
        portals.endTransaction(committed, settings);
        server.directory().locks().releaseAll(caller.activity(), true);
        if (committed) {
            rerun.forget();
            transactions.expectRerun(0);
        }
    }

    /** Whether nothing that it holds belongs to its loop. */
    boolean canMove() {
        return transactions.isIdle() && portals.isEmpty() && output.size() == 0 && output.hasRoom();
    }

    /** The same session on another loop. Call it there. */
    Session movedTo(SqlServer other) {
        prepared.moveTo(other.statements());
        return new Session(other, facts);
    }

    /** Runs one statement or message as a job, which the client can cancel and {@code statement_timeout} limits. */
    <T> CompletableFuture<T> step(Function<Job, CompletableFuture<T>> work) {
        long timeout = settings.statementTimeoutMillis();
        Job job = begin();
        CompletableFuture<T> result = Futures.attempt(() -> work.apply(job)).exceptionallyCompose(failure -> {
            job.failed();
            return CompletableFuture.failedFuture(facts.unanswered().ofStatement(job, failure));
        });
        if (result.isDone()) {
            finish(job);
            return result;
        }
        Timer timer = limit(job, timeout);
        presence.watch();
        return Futures.andFinally(result, () -> {
            timer.cancel();
            finish(job);
        });
    }

    private Requester requester() {
        return new Requester(inbox.seenNanos(), inbox.arrivedNanos(), transactions.begunNanos());
    }

    /** Starts the job that a cancel request or the session's end stops, until it is {@linkplain #finish finished}. */
    Job begin() {
        Job job = new Job(cluster.env(), this::requester);
        running = job;
        if (ended != null) {
            job.cancel(ended);
        }
        return job;
    }

    Timer limit(Job job, long timeoutMillis) {
        return timeoutMillis == 0
                ? () -> {}
                : cluster.env().schedule(Duration.ofMillis(timeoutMillis), () -> job.cancel(TIMED_OUT));
    }

    boolean isRunning() {
        return running != null;
    }

    boolean isAwaitingRequest() {
        return running == null && ended == null && inbox.isAwaited();
    }

    /** A statement that fails may leave other waits of its own behind. */
    void finish(Job job) {
        running = null;
        if (job.hasCommitted()) {
            facts.unanswered().note();
        }
        job.cancel(FINISHED);
    }

    /** Cancels what is running, if anything is. */
    void cancel(SqlError reason) {
        if (running != null) {
            running.cancel(reason);
        }
    }

    /** Cancels what is running, and all that would run after it. */
    void end(SqlError reason) {
        ended = reason;
        cancel(reason);
    }

    /** Fails if the block has failed, unless the statement can end that. */
    void checkRunnable(@Nullable CachedStatement statement) {
        if (statement != null && !statement.endsFailure()) {
            transactions.checkNotFailed();
        }
    }

    /** Whether other statements share the running one's transaction, as PostgreSQL sees it. */
    boolean isInAnyBlock() {
        return transactions.inBlock() || inScript || transactions.current().isPipelined();
    }

    void notice(String message) {
        notice(SqlState.SUCCESSFUL_COMPLETION, message);
    }

    void notice(SqlState state, String message) {
        if (settings.wantsNotices()) {
            Backend.report(output.buffer(), Backend.Severity.NOTICE, new SqlError(state, message), null);
        }
    }

    void warn(SqlState state, String message) {
        if (settings.wantsWarnings()) {
            Backend.report(output.buffer(), Backend.Severity.WARNING, new SqlError(state, message), null);
        }
    }

    /** Reports the settings that have changed, and tells the client that it is its turn. */
    void readyForQuery() {
        readyInPipeline();
        caller.activity()
                .rest(
                        transactions.status() == TransactionStatus.FAILED
                                ? Activity.State.IN_FAILED_TRANSACTION
                                : transactions.inBlock() ? Activity.State.IN_TRANSACTION : Activity.State.IDLE,
                        cluster.env().wallMicros());
        server.ticks().note(caller.activity().pid());
        facts.acknowledgements().beforeAnswer(cluster.env().nanoTime());
        output.flush();
        facts.unanswered().noteAnswer();
    }

    /** The same, for a transaction whose answer waits to go out with the next one's. */
    void readyInPipeline() {
        rerun.forget();
        transactions.expectRerun(0);
        unattended.noteAnswer();
        settings.report((name, value) -> Backend.parameterStatus(output.buffer(), name, value));
        Backend.readyForQuery(output.buffer(), transactions.status());
        if (!transactions.inBlock()) {
            habit.endTransaction();
        }
    }

    NameSearch searchOf(Planned planned) {
        return caller.user().searchFor(planned.prepared().lookups().searched(), planned.catalog(), settings);
    }
}
