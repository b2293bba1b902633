package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.limit.Pace;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Frontend;
import io.freshet.plan.Write;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult.Effect;
import io.freshet.sql.bound.Bound;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.booleans.BooleanArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One whole transaction of prepared writes to one source: Bind, perhaps Describe, and Execute for each, and then Sync. */
final class PreparedWrites {
    /** A longer one may need the ordinary path's pauses and limits. */
    static final long MOST_BYTES = 32 << 10;

    final List<Frontend.Request> requests = new ArrayList<>(4);
    final List<Operation.Change> changes = new ArrayList<>(2);
    final long nowMicros;

    private final Session session;
    private final Catalog catalog;
    private final BooleanArrayList described = new BooleanArrayList(2);
    private String text = "";
    private long bytes;

    private PreparedWrites(Session session, Catalog catalog, long nowMicros) {
        this.session = session;
        this.catalog = catalog;
        this.nowMicros = nowMicros;
    }

    /** Reads up to the next Sync, with no effect on the session. It is null for any other kind of transaction, or one that a check refuses. */
    static @Nullable PreparedWrites read(
            Session session, Catalog catalog, long nowMicros, Iterator<Frontend.Request> ahead) {
        PreparedWrites writes = new PreparedWrites(session, catalog, nowMicros);
        try {
            return new Effort()
                            .ifLight(() -> Allowance.within(() -> writes.gather(ahead)))
                            .orElse(false)
                    ? writes
                    : null;
        } catch (SqlException | StackOverflowError _) {
            return null;
        }
    }

    String source() {
        return changes.getFirst().write().table().source();
    }

    /** Its last statement. */
    String text() {
        return text;
    }

    /** The weight of its messages. */
    long bytes() {
        return bytes;
    }

    boolean mayReadItsTables() {
        return changes.stream()
                .allMatch(change -> session.caller
                        .user()
                        .mayRead(catalog, change.write().table().id()));
    }

    /** Writes the replies to the first statements. */
    void answer(List<Effect> effects, int statements) {
        for (int i = 0; i < statements; i++) {
            answerBind(i);
            Backend.commandComplete(
                    session.output.buffer(),
                    Writes.tag(changes.get(i).write(), effects.get(i).count()));
        }
    }

    void answerBind(int statement) {
        ByteBuf out = session.output.buffer();
        Backend.signal(out, Backend.Signal.BIND_COMPLETE);
        if (described.getBoolean(statement)) {
            Backend.signal(out, Backend.Signal.NO_DATA);
        }
    }

    private boolean gather(Iterator<Frontend.Request> ahead) {
        while (next(ahead) instanceof Frontend.Bind bind) {
            Frontend.Request following = next(ahead);
            boolean describes = following instanceof Frontend.Describe(Frontend.Target target, String name)
                    && target == Frontend.Target.PORTAL
                    && name.isEmpty();
            described.add(describes);
            if (!((describes ? next(ahead) : following) instanceof Frontend.Execute execute)
                    || !execute.portal().isEmpty()
                    || !bind.portal().isEmpty()
                    || bytes > MOST_BYTES
                    || !add(bind)) {
                return false;
            }
        }
        if (changes.isEmpty() || !(requests.getLast() instanceof Frontend.Sync)) {
            return false;
        }
        Pace pace = session.cluster.pace(source());
        return !pace.isLimited()
                || changes.stream()
                        .noneMatch(change -> pace.slows(change.write().table().id()));
    }

    private Frontend.@Nullable Request next(Iterator<Frontend.Request> ahead) {
        if (!ahead.hasNext()) {
            return null;
        }
        Frontend.Request request = ahead.next();
        requests.add(request);
        bytes += Inbox.weight(request);
        return request;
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
                || !session.cluster.names().isSettled(session.searchOf(planned))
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
}
