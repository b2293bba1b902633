package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Pace;
import io.freshet.gateway.transaction.Refusals;
import io.freshet.gateway.wire.Frontend;
import io.freshet.runtime.Timer;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The short path for transactions of {@link PreparedWrites} that have arrived whole. Those that follow each other and write to one source
 * travel together, and are answered in one write. It needs no portal, transaction or future. It decides nothing by itself. Whatever one of the
 * ordinary path's checks refuses is left to that path untouched, and so is a commit that would have to be run again.
 */
final class PreparedCommit {
    private static final int MOST_TOGETHER = 128;

    /** What a source hasn't run is sent again, so fewer go together while it keeps stopping early. */
    private static final int LEAST_TOGETHER = 8;

    private record Failure(PreparedWrites writes, TransactionResult.Failed result) {}

    private final Session session;
    private final Cluster cluster;
    private final BooleanConsumer onEnd;
    private final Queue<Failure> failures = new ArrayDeque<>(1);
    private int together = MOST_TOGETHER;
    private boolean running;

    /** @param onEnd hears whether the client has been answered. If not, there are failures to take or messages to serve. */
    PreparedCommit(Session session, BooleanConsumer onEnd) {
        this.session = session;
        this.cluster = session.cluster;
        this.onEnd = onEnd;
    }

    boolean isRunning() {
        return running;
    }

    /** The next error that the client has yet to be told, for a transaction whose Sync has been taken. It writes the replies before that. */
    @Nullable
    SqlError takeFailure() {
        Failure failure = failures.poll();
        if (failure == null) {
            return null;
        }
        PreparedWrites writes = failure.writes;
        // The last statement's reply would stand for the commit.
        int complete = Math.min(failure.result.effects().size(), writes.changes.size() - 1);
        writes.answer(failure.result.effects(), complete);
        writes.answerBind(complete);
        return writes.mayReadItsTables() ? failure.result.error() : Refusals.withoutRows(failure.result.error());
    }

    /** Takes the next transactions from the inbox of a session that is at rest, unless the first is of another kind. */
    boolean tryStart() {
        if (!session.inbox.hasSync() || !session.inbox.nextIsBind()) {
            return false;
        }
        Catalog catalog = cluster.catalog();
        List<PreparedWrites> transactions = gather(catalog);
        if (transactions.isEmpty()) {
            return false;
        }
        new Commit(catalog, transactions).start();
        return true;
    }

    private List<PreparedWrites> gather(Catalog catalog) {
        List<PreparedWrites> transactions = new ArrayList<>(1);
        Iterator<Frontend.Request> ahead = session.inbox.lookAhead();
        long nowMicros = cluster.env().wallMicros();
        long bytes = 0;
        while (ahead.hasNext() && transactions.size() < together && bytes < PreparedWrites.MOST_BYTES) {
            // No two of a session's transactions have the same now().
            PreparedWrites next = PreparedWrites.read(session, catalog, nowMicros++, ahead);
            if (next == null
                    || (!transactions.isEmpty()
                            && !next.source().equals(transactions.getFirst().source()))) {
                break;
            }
            transactions.add(next);
            bytes += next.bytes();
        }
        return transactions;
    }

    private final class Commit {
        private final Catalog catalog;
        private final List<PreparedWrites> transactions;
        private final String source;
        private final long startNanos = cluster.env().nanoTime();
        private final Job job = session.begin();
        private final Timer limit = session.limit(job, session.settings.statementTimeoutMillis());

        Commit(Catalog catalog, List<PreparedWrites> transactions) {
            this.catalog = catalog;
            this.transactions = transactions;
            this.source = transactions.getFirst().source();
        }

        void start() {
            running = true;
            session.caller.activity().begin(transactions.getFirst().text(), transactions.getFirst().nowMicros);
            session.rerun.forget();
            if (session.presence.isEvident()) {
                send();
                return;
            }
            Futures.onDone(Futures.attempt(() -> session.presence.confirm(job)), () -> {
                if (job.cancellation() == null) {
                    send();
                } else {
                    giveUp();
                }
            });
        }

        private void giveUp() {
            takeRequests();
            end(List.of(new TransactionResult.Failed(List.of(), Check.notNull(job.cancellation(), "a reason"))));
        }

        private void takeRequests() {
            for (PreparedWrites writes : transactions) {
                session.inbox.skip(writes.requests.size());
            }
        }

        private void send() {
            takeRequests();
            List<List<Operation.Change>> changes = new ArrayList<>(transactions.size());
            for (PreparedWrites writes : transactions) {
                changes.add(writes.changes);
            }
            session.presence.setCommitting(job);
            job.onCancel(cluster.writer(source)
                    .commitInOrder(changes, job.requester(), session.settings.prepare(), this::end));
        }

        private void end(List<TransactionResult> results) {
            running = false;
            session.presence.setCommitting(null);
            limit.cancel();
            boolean isWhole = results.size() == transactions.size();
            together = Math.clamp(2L * (isWhole ? together : results.size()), LEAST_TOGETHER, MOST_TOGETHER);
            for (int i = transactions.size() - 1; i >= results.size(); i--) {
                session.inbox.putBack(transactions.get(i).requests);
            }
            long nanos = cluster.env().nanoTime() - startNanos;
            for (int i = 0; i < results.size(); i++) {
                session.habit.noteWrite();
                cluster.meters().preparedCommits().increment();
                switch (results.get(i)) {
                    case TransactionResult.Done done -> {
                        succeed(transactions.get(i), done, nanos);
                        if (i < results.size() - 1) {
                            session.readyInPipeline();
                        } else {
                            session.readyForQuery();
                        }
                    }
                    case TransactionResult.Failed failed -> fail(transactions.get(i), failed);
                }
            }
            session.finish(job);
            onEnd.accept(results.getFirst() instanceof TransactionResult.Done);
        }

        private void succeed(PreparedWrites writes, TransactionResult.Done done, long nanos) {
            session.facts.unanswered().note();
            writes.answer(done.effects(), writes.changes.size());
            Pace pace = cluster.pace(source);
            boolean hasPosition = done.position() != TransactionResult.NO_POSITION;
            for (int i = 0; i < writes.changes.size(); i++) {
                long table = writes.changes.get(i).write().table().id();
                pace.committed(table, done.effects().get(i).count());
                if (hasPosition) {
                    session.facts.ownCommits().add(table, done.position(), catalog);
                }
            }
            cluster.meters().commits().record(nanos, TimeUnit.NANOSECONDS);
            if (hasPosition) {
                session.settings.recordCommit(
                        source, done.position(), cluster.writer(source).life());
            }
        }

        private void fail(PreparedWrites writes, TransactionResult.Failed failed) {
            if (!session.inbox.channel.isOpen()) {
                return;
            }
            SqlError error = failed.error();
            if (error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                session.facts.unanswered().note();
            }
            if (Refusals.meansOvertaken(error) || error.state() == SqlState.SERIALIZATION_FAILURE) {
                error = job.cancellation();
                if (error == null) {
                    session.inbox.putBack(writes.requests);
                    return;
                }
            }
            failures.add(new Failure(writes, new TransactionResult.Failed(failed.effects(), error)));
        }
    }
}
