package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Shape;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Backend.Signal;
import io.freshet.gateway.wire.Formats;
import io.freshet.gateway.wire.Frontend;
import io.freshet.pgcatalog.EnumNamesakes;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Parse, Bind, Describe, Execute, Close and Flush. */
final class ExtendedProtocol {
    private static final long LIGHT_PARAMETER_BYTES = 64 << 10;

    private final Session session;
    private final StatementRunner runner;

    ExtendedProtocol(Session session, StatementRunner runner) {
        this.session = session;
        this.runner = runner;
    }

    CompletableFuture<Done> handle(Job job, Frontend.Extended message) {
        return (mustSeeEarlierErrors(message) ? session.transactions.settle(job) : session.transactions.makeRoom(job))
                .thenCompose(_ -> switch (message) {
                    case Frontend.Parse parse -> parse(job, parse);
                    case Frontend.Bind bind -> bind(job, bind);
                    case Frontend.Describe describe -> describe(describe);
                    case Frontend.Execute execute -> execute(job, execute);
                    case Frontend.Close close -> close(close);
                    case Frontend.Flush _ -> flush();
                });
    }

    /** A message is skipped if a write before it fails. That matters only if the client would see its effect. */
    private boolean mustSeeEarlierErrors(Frontend.Extended message) {
        return switch (message) {
            case Frontend.Parse parse -> !parse.statement().isEmpty();
            case Frontend.Close close ->
                close.target() == Frontend.Target.STATEMENT || !close.name().isEmpty();
            case Frontend.Flush _ -> !session.inbox.nextIsSync();
            case Frontend.Bind _, Frontend.Describe _, Frontend.Execute _ -> false;
        };
    }

    private CompletableFuture<Done> flush() {
        if (!session.transactions.hasQueuedWrites() && !session.rerun.defersFlush()) {
            session.output.flush();
        }
        return Futures.done();
    }

    private CompletableFuture<Done> parse(Job job, Frontend.Parse message) {
        if (message.statement().isEmpty()) {
            session.transactions.ifSkipped(session.prepared.dropUnnamed());
        }
        List<SqlType> declared = Arrays.stream(message.parameterTypes())
                .mapToObj(oid -> SqlType.ofOid(oid)
                        .or(() -> SystemCatalog.typeWithOid(session.caller, oid))
                        .orElseThrow(() -> SqlException.unsupported("a parameter of the type with OID " + oid)))
                .toList();
        return runner.preparer
                .prepare(
                        job,
                        message.statement(),
                        message.sql(),
                        declared,
                        Arrays.stream(message.parameterTypes()).boxed().toList())
                .thenCompose(_ -> signal(Signal.PARSE_COMPLETE));
    }

    private CompletableFuture<Done> bind(Job job, Frontend.Bind message) {
        return runner.preparer
                .current(job, message.statement())
                .thenCompose(statement -> bind(job, message, statement));
    }

    private CompletableFuture<Done> bind(Job job, Frontend.Bind message, PreparedStatement statement) {
        List<SqlType> types = statement.shape().parameters();
        int supplied = message.values().size();
        if (supplied != types.size()) {
            throw violation("bind message supplies " + supplied + " parameters, but prepared statement \""
                    + message.statement() + "\" requires " + types.size());
        }
        if (!message.parameterFormats().fits(supplied)) {
            throw violation("bind message has the wrong number of parameter formats");
        }
        List<ColumnDef> columns = columns(statement);
        if (columns != null && !message.results().fits(columns.size())) {
            throw violation("bind message has the wrong number of result formats");
        }
        String zone = session.settings.zone();
        return job.compute(Inbox.weight(message) > LIGHT_PARAMETER_BYTES, () -> decode(message, types, zone))
                .thenCompose(parameters -> open(job, message, statement, parameters));
    }

    private CompletableFuture<Done> open(
            Job job, Frontend.Bind message, PreparedStatement statement, List<Datum> parameters) {
        // The portal belongs to a transaction, and goes when that ends.
        session.transactions.current();
        Portal portal = new Portal(statement, parameters, message.results());
        session.portals.add(message.portal(), portal);
        session.portals.hold(message.portal(), Inbox.weight(message));
        CachedStatement query = statement.statement();
        return query != null && query.isPlainQuery() && !session.inbox.nextExecutes(message.portal())
                ? readAhead(job, message.portal(), portal, query).thenCompose(_ -> signal(Signal.BIND_COMPLETE))
                : signal(Signal.BIND_COMPLETE);
    }

    /** A query sees what there was at its Bind, so it starts here if anything may happen before its Execute. */
    private CompletableFuture<Done> readAhead(Job job, String name, Portal portal, CachedStatement query) {
        return session.transactions
                .settle(job)
                .thenCompose(_ -> Futures.attempt(() -> start(job, name, portal, query, false))
                        .handle((_, failure) -> {
                            job.checkpoint();
                            portal.failure = failure;
                            return Done.DONE;
                        }));
    }

    private CompletableFuture<Result> start(
            Job job, String name, Portal portal, CachedStatement statement, boolean last) {
        portal.started = true;
        session.caller.activity().begin(statement.text(), session.requestMicros);
        Shape shape = portal.statement.shape();
        Invocation invocation = new Invocation(
                statement, shape.parameters(), portal.parameters, shape.columns(), portal.formats, last, true);
        return runner.start(job, invocation).thenApply(result -> {
            if (result instanceof Result.Rows rows) {
                portal.rows = rows;
                session.portals.closeIfRowsAreLost(job, name, rows.cursor());
                session.portals.hold(name, job.memory().release());
            }
            return result;
        });
    }

    /** The values of a Bind that has one for each type. */
    static List<Datum> decode(Frontend.Bind message, List<SqlType> types, @Nullable String zone) {
        List<Datum> parameters = new ArrayList<>(types.size());
        for (int i = 0; i < types.size(); i++) {
            parameters.add(decode(
                    types.get(i).inZone(zone),
                    message.values().get(i),
                    message.parameterFormats().binary(i)));
        }
        return parameters;
    }

    private static Datum decode(SqlType type, byte @Nullable [] value, boolean binary) {
        if (value == null) {
            return Datum.NULL;
        }
        return binary
                ? ValueType.of(type).receive(value)
                : Spellings.read(type, ValueType.of(type), value, 0, value.length);
    }

    private @Nullable List<ColumnDef> columns(PreparedStatement prepared) {
        return prepared.statement() != null && prepared.statement().syntax() instanceof Command command
                ? runner.columns(command)
                : prepared.shape().columns();
    }

    private CompletableFuture<Done> describe(Frontend.Describe message) {
        if (message.target() == Frontend.Target.STATEMENT) {
            PreparedStatement statement = session.prepared.get(message.name());
            List<ColumnDef> columns = describable(statement);
            Backend.parameterDescription(session.output.buffer(), statement.parameterOids(session.cluster));
            return describeRows(statement, columns, Formats.TEXT);
        }
        Portal portal = session.portals.get(message.name(), "portal");
        return describeRows(portal.statement, describable(portal.statement), portal.formats);
    }

    /** A block that has failed describes only what gives no rows. */
    private @Nullable List<ColumnDef> describable(PreparedStatement statement) {
        List<ColumnDef> columns = columns(statement);
        if (columns != null) {
            session.transactions.checkNotFailed();
        }
        return columns;
    }

    private CompletableFuture<Done> describeRows(
            PreparedStatement statement, @Nullable List<ColumnDef> columns, Formats formats) {
        if (columns == null) {
            return signal(Signal.NO_DATA);
        }
        Backend.rowDescription(
                session.output.buffer(),
                EnumNamesakes.told(columns, session.cluster.catalog()),
                statement.shape().origins(),
                formats);
        return Futures.done();
    }

    private CompletableFuture<Done> execute(Job job, Frontend.Execute message) {
        Portal portal = session.portals.get(message.portal(), "portal");
        long limit = message.maxRows() == 0 ? RowCursor.ALL : message.maxRows();
        boolean last = session.inbox.nextIsSync();
        Result.Rows resumed = portal.rows;
        if (resumed != null) {
            session.transactions.checkNotFailed();
            session.portals.closeIfRowsAreLost(job, message.portal(), resumed.cursor());
            CachedStatement fetching = portal.statement.statement();
            if (fetching != null && fetching.syntax() instanceof Command.Fetch fetch) {
                session.portals.closeIfRowsAreLost(job, fetch.cursor(), resumed.cursor());
            }
            return session.transactions
                    .settle(job)
                    .thenCompose(_ -> resumed.beforeFetch(session, job))
                    .thenCompose(_ -> runner.send(job, resumed, portal.formats, limit, last))
                    .thenApply(this::notePipelined);
        }
        CachedStatement statement = portal.statement.statement();
        if (statement == null) {
            return signal(Signal.EMPTY_QUERY);
        }
        if (portal.failure != null) {
            session.transactions.checkNotFailed();
            return CompletableFuture.failedFuture(portal.failure);
        }
        if (portal.started) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + message.portal() + "\" cannot be run");
        }
        return start(job, message.portal(), portal, statement, last)
                .thenCompose(result -> result instanceof Result.Rows rows
                        ? runner.send(job, rows, portal.formats, limit, last)
                        : runner.complete(job, result, last))
                .thenApply(this::notePipelined);
    }

    private Done notePipelined(Done done) {
        if (!session.transactions.isIdle()) {
            session.transactions.current().notePipelined();
        }
        return done;
    }

    private CompletableFuture<Done> close(Frontend.Close message) {
        switch (message.target()) {
            case STATEMENT -> session.prepared.remove(message.name());
            case PORTAL -> session.portals.close(message.name());
        }
        return signal(Signal.CLOSE_COMPLETE);
    }

    private CompletableFuture<Done> signal(Signal signal) {
        Backend.signal(session.output.buffer(), signal);
        return Futures.done();
    }

    private static SqlException violation(String message) {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
