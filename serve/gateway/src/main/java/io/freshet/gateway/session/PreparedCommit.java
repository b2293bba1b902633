package io.freshet.gateway.session;

import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Pace;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.transaction.Refusals;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Frontend;
import io.freshet.plan.Catalog;
import io.freshet.plan.Write;
import io.freshet.runtime.Timer;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult;
import io.freshet.source.TransactionResult.Effect;
import io.freshet.sql.bound.Bound;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.booleans.BooleanArrayList;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The short path for a whole transaction of prepared writes that arrives in one piece: Bind, perhaps Describe, and Execute for
 * each, and then Sync. It needs no portal, transaction or future. It decides nothing by itself. Whatever one of the ordinary
 * path's checks refuses is left to that path untouched, and so is a commit that would have to be run again.
 */
final class PreparedCommit {
    private final Session session;
    private final Cluster cluster;
    private final BooleanConsumer onEnd;
    private boolean running;
    private @Nullable SqlError failure;

    /** @param onEnd hears whether the client has been answered. If not, there is a failure to take or messages to serve. */
    PreparedCommit(Session session, BooleanConsumer onEnd) {
        this.session = session;
        this.cluster = session.cluster;
        this.onEnd = onEnd;
    }

    boolean isRunning() {
        return running;
    }

    /** The error that the client has yet to be told, for a transaction whose Sync has been taken. */
    @Nullable
    SqlError takeFailure() {
        SqlError taken = failure;
        failure = null;
        return taken;
    }

    /** Takes the next transaction from the inbox of a session that is at rest, unless it is of another kind. */
    boolean tryStart() {
        if (!session.inbox.hasSync() || !session.inbox.nextIsBind() || !session.presence.isEvident()) {
            return false;
        }
        Commit commit = new Commit();
        try {
            if (!new Effort().ifLight(() -> Allowance.within(commit::gather)).orElse(false)) {
                return false;
            }
        } catch (SqlException | StackOverflowError _) {
            return false;
        }
        commit.send();
        return true;
    }

    private final class Commit {
        private final Catalog catalog = cluster.catalog();
        private final long nowMicros = cluster.env().wallMicros();
        private final List<Frontend.Request> requests = new ArrayList<>(4);
        private final List<Operation.Change> changes = new ArrayList<>(2);
        private final BooleanArrayList described = new BooleanArrayList(2);
        private String text = "";

        /** Reads up to the Sync, with no effect on the session. */
        boolean gather() {
            Iterator<Frontend.Request> ahead = session.inbox.lookAhead();
            while (next(ahead) instanceof Frontend.Bind bind) {
                Frontend.Request following = next(ahead);
                boolean describes = following instanceof Frontend.Describe(Frontend.Target target, String name)
                        && target == Frontend.Target.PORTAL
                        && name.isEmpty();
                described.add(describes);
                if (!((describes ? next(ahead) : following) instanceof Frontend.Execute execute)
                        || !execute.portal().isEmpty()
                        || !bind.portal().isEmpty()
                        || !add(bind)) {
                    return false;
                }
            }
            if (!(requests.getLast() instanceof Frontend.Sync)) {
                return false;
            }
            Pace pace = cluster.pace(source());
            return !pace.isLimited()
                    || changes.stream()
                            .noneMatch(
                                    change -> pace.slows(change.write().table().id()));
        }

        private Frontend.Request next(Iterator<Frontend.Request> ahead) {
            requests.add(ahead.next());
            return requests.getLast();
        }

        private boolean add(Frontend.Bind bind) {
            PreparedStatement prepared = session.prepared.get(bind.statement());
            CachedStatement statement = prepared.statement();
            String zone = session.settings.zone();
            Planned planned = statement == null
                    ? null
                    : Statements.readyPlan(statement, catalog, session.caller.user(), session.settings);
            List<SqlType> types = prepared.shape().parameters();
            if (planned == null
                    || !(planned.prepared().statement() instanceof Bound.Modify modify)
                    || modify.writes().size() != 1
                    || modify.writes().getFirst() instanceof Write.Truncate
                    || !modify.returned().isEmpty()
                    || !planned.prepared().sessionCalls().isEmpty()
                    || planned.prepared().lookups().inlines()
                    || !session.cluster.isSettled(session.searchOf(planned))
                    || !planned.shape().parameters().equals(types)
                    || prepared.shape().takesAnEnum()
                    || bind.values().size() != types.size()
                    || !bind.parameterFormats().fits(types.size())) {
                return false;
            }
            text = Check.notNull(statement, "the statement").text();
            Write write = modify.writes().getFirst();
            Transaction.checkWrite(session.settings.readOnlyByDefault(), write.table(), Writes.command(write), catalog);
            Bindings bindings = new Bindings(ExtendedProtocol.decode(bind, types, zone), nowMicros);
            changes.add(new Operation.Change(write, Constants.encode(bindings), nowMicros));
            return write.table().source().equals(source());
        }

        private String source() {
            return changes.getFirst().write().table().source();
        }

        void send() {
            for (int i = 0; i < requests.size(); i++) {
                var _ = session.inbox.poll();
            }
            running = true;
            session.caller.activity().begin(text, nowMicros);
            session.rerun.forget();
            session.habit.noteWrite();
            cluster.meters().preparedCommits().increment();
            session.presence.setCommitting(true);
            Job job = session.begin();
            Timer limit = session.limit(job, session.settings.statementTimeoutMillis());
            long start = cluster.env().nanoTime();
            io.freshet.source.Transaction transaction = cluster.writer(source()).begin();
            job.onCancel(transaction::cancel);
            transaction.prepare(session.settings.prepare());
            transaction.askedBy(job.requester());
            transaction.commit(Collections.unmodifiableList(changes), result -> {
                running = false;
                session.presence.setCommitting(false);
                limit.cancel();
                var _ = transaction.abandon();
                switch (result) {
                    case TransactionResult.Done done -> succeed(done, start);
                    case TransactionResult.Failed failed -> fail(failed, job);
                }
                session.finish(job);
                onEnd.accept(result instanceof TransactionResult.Done);
            });
        }

        private void succeed(TransactionResult.Done done, long startNanos) {
            answer(done.effects(), changes.size());
            Pace pace = cluster.pace(source());
            for (int i = 0; i < changes.size(); i++) {
                pace.committed(
                        changes.get(i).write().table().id(),
                        done.effects().get(i).count());
            }
            cluster.meters().commits().record(cluster.env().nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            if (done.position() != TransactionResult.NO_POSITION) {
                session.settings.recordCommit(source(), done.position());
                for (Operation.Change change : changes) {
                    session.transactions.ownCommits().add(change.write().table().id(), done.position(), catalog);
                }
            }
            session.readyForQuery();
        }

        private void fail(TransactionResult.Failed failed, Job job) {
            SqlError error = failed.error();
            if (!session.inbox.channel.isOpen()) {
                return;
            }
            if (Refusals.meansOvertaken(error) || error.state() == SqlState.SERIALIZATION_FAILURE) {
                error = job.cancellation();
                if (error == null) {
                    session.inbox.putBack(requests);
                    return;
                }
            }
            // The last statement's reply would stand for the commit.
            int complete = Math.min(failed.effects().size(), changes.size() - 1);
            answer(failed.effects(), complete);
            begin(complete);
            boolean mayRead = changes.stream()
                    .allMatch(change -> session.caller
                            .user()
                            .mayRead(catalog, change.write().table().id()));
            failure = mayRead ? error : Refusals.withoutRows(error);
        }

        /** Writes the replies to the first statements. */
        private void answer(List<Effect> effects, int statements) {
            for (int i = 0; i < statements; i++) {
                begin(i);
                Backend.commandComplete(
                        session.output.buffer(),
                        Writes.tag(changes.get(i).write(), effects.get(i).count()));
            }
        }

        private void begin(int statement) {
            ByteBuf out = session.output.buffer();
            Backend.signal(out, Backend.Signal.BIND_COMPLETE);
            if (described.getBoolean(statement)) {
                Backend.signal(out, Backend.Signal.NO_DATA);
            }
        }
    }
}
