package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.copy.CopyEncoder;
import io.freshet.gateway.copy.CopyOptionsParser;
import io.freshet.gateway.live.LiveQuery;
import io.freshet.gateway.query.Answer;
import io.freshet.gateway.query.CatchingUp;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.query.Discretion;
import io.freshet.gateway.query.OwnCommits;
import io.freshet.gateway.query.QueryExplainer;
import io.freshet.gateway.query.QueryRunner;
import io.freshet.gateway.query.ViewExplainer;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.OpenQuery;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.statement.Shape;
import io.freshet.gateway.subscribe.Feed;
import io.freshet.gateway.subscribe.FeedRequest;
import io.freshet.gateway.subscribe.FeedRows;
import io.freshet.gateway.subscribe.FeedWriter;
import io.freshet.gateway.subscribe.Lag;
import io.freshet.gateway.subscribe.Manner;
import io.freshet.gateway.subscribe.Terms;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.gateway.wire.Formats;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** SELECT and SUBSCRIBE: on their own, in a COPY, or behind a cursor. */
final class Reads {
    private final Session session;

    Reads(Session session) {
        this.session = session;
    }

    CompletableFuture<Result.Rows> rows(Job job, CachedStatement text, Bound.Rows statement, Execution execution) {
        Planned planned = execution.planned();
        Bindings bindings = execution.bindings();
        if (statement instanceof Bound.Subscribe subscribe) {
            return subscribe(job, planned, subscribe, bindings)
                    .thenApply(feed -> result(statement, planned, execution.rowsOf(new FeedRows(feed)), null));
        }
        // A statement that may set the zone itself has been planned for that.
        if (planned.prepared().sessionCalls().stream()
                .anyMatch(call -> call.name().equals(SystemFunctions.SET_CONFIG))) {
            return select(job, planned, bindings)
                    .thenApply(rows -> result(statement, planned, execution.rowsOf(rows), null));
        }
        OpenQuery query = planned.prepared().statement() instanceof Bound.DeclareCursor
                ? OpenQuery.ofCursor(planned)
                : new OpenQuery(planned, List.of());
        return (query.kept().isEmpty()
                        ? select(job, planned, bindings)
                        : job.offload(query::toRun).thenCompose(wider -> select(job, wider, bindings)))
                .thenApply(rows -> result(
                        statement,
                        planned,
                        execution.rowsOf(rows),
                        new ZonedRows(text, query, bindings, session.settings)));
    }

    private static Result.Rows result(
            Bound.Rows statement, Planned planned, RowSource rows, @Nullable ZonedRows zoned) {
        return new Result.Rows(
                statement.columns(),
                Formats.TEXT,
                new RowCursor(rows),
                count -> "SELECT " + count,
                zoned,
                planned.shape().origins());
    }

    CompletableFuture<RowSource> select(Job job, Planned planned, Bindings bindings) {
        Discretion discretion = Discretion.of(
                planned.prepared(), planned.catalog(), session.caller.user().roleIn(planned.catalog()));
        return namingRows(
                        job,
                        planned.query().views(),
                        discretion.await(() -> QueryRunner.run(
                                session.cluster,
                                job,
                                session.transactions.current(),
                                SystemCatalog.rowsFor(session.caller),
                                planned.query(),
                                planned.prepared().lookups().premises(),
                                bindings)))
                .thenCompose(answer -> confirmNames(job, planned, answer))
                .thenApply(answer -> {
                    requireNames(planned, answer);
                    Moment moment = answer.moment();
                    if (moment != null) {
                        session.settings.record(
                                Setting.FRONTIER,
                                session.cluster
                                        .history()
                                        .shown(
                                                moment.frontier(),
                                                planned.query().views())
                                        .toString());
                        session.settings.record(
                                Setting.LAG_MS,
                                Long.toString(session.cluster.controller().lagMillis(moment)));
                        noticeStall(planned, moment);
                    }
                    return discretion.over(answer.rows());
                });
    }

    /** This comes after the read, whose rows so can't be newer than the end of a name's meaning. */
    private CompletableFuture<Answer> confirmNames(Job job, Planned planned, Answer answer) {
        if (answer.moment() != null || !planned.prepared().lookups().inlines()) {
            return CompletableFuture.completedFuture(answer);
        }
        return Futures.attempt(() -> InlinedNames.confirm(session, job, planned))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        answer.rows().close();
                    }
                })
                .thenApply(_ -> answer);
    }

    private void requireNames(Planned planned, Answer answer) {
        try {
            if (answer.moment() != null
                    && !answer.moment().isNamedBy(planned.catalog().version())) {
                throw Cluster.namesChanged();
            }
            session.transactions
                    .current()
                    .requireNamesAtMoment(planned.prepared().lookups().premises());
        } catch (SqlException e) {
            answer.rows().close();
            throw e;
        }
    }

    /** Waits until the view has all that was committed before now. One that the transaction has made is computed when it is read. */
    CompletableFuture<Result> refresh(Job job, ViewDef view, Catalog bound) {
        // If the name has passed to another view before that moment, it is the other that must get there.
        Predicate<Moment> isMeant = moment -> moment.isNamedBy(bound.version());
        return (session.transactions.current().isStored(view)
                        ? namingRows(job, List.of(view), CatchingUp.await(session.cluster, job, view, isMeant))
                        : Futures.done())
                .thenApply(_ -> new Result.Tag("REFRESH MATERIALIZED VIEW"));
    }

    /** A transaction's own moment grows old without any view being stalled. */
    private void noticeStall(Planned planned, Moment moment) {
        if (session.cluster.controller().lagMillis(moment) > Cluster.STALLED_MILLIS
                && session.transactions.current().snapshot() == null) {
            planned.query().views().stream()
                    .flatMap(view -> Lag.ifStalled(session.cluster, session.caller.user(), view, moment).stream())
                    .forEach(lag -> session.notice(lag.message()));
        }
    }

    CompletableFuture<Result> explain(Job job, Bound.Explain statement, Planned planned, Bindings bindings) {
        ViewExplainer views = new ViewExplainer(session.cluster, job, planned.catalog(), session.caller.user());
        CompletableFuture<List<String>> lines = switch (statement) {
            case Bound.ExplainView(ViewDef view) -> views.explain(view);
            case Bound.ExplainCreate(ViewDef view) -> views.explainNew(view);
            case Bound.ExplainQuery explain -> explainQuery(job, explain, planned, bindings, views);
        };
        return lines.thenApply(text -> {
            RowBatch.Builder rows = RowBatch.builder();
            text.forEach(line -> rows.add(1, new RowBuilder().addText(line)));
            return new Result.Rows(
                    Bound.Explain.COLUMNS,
                    Formats.TEXT,
                    new RowCursor(RowSource.of(List.of(rows.build()))),
                    _ -> "EXPLAIN");
        });
    }

    private CompletableFuture<List<String>> explainQuery(
            Job job, Bound.ExplainQuery explain, Planned planned, Bindings bindings, ViewExplainer views) {
        List<String> lines = new ArrayList<>();
        LongPredicate mayRead = relation -> session.caller.user().mayRead(planned.catalog(), relation);
        return QueryExplainer.explain(
                        session.cluster, job, session.transactions.current(), planned.query(), bindings, mayRead)
                .thenApply(lines::addAll)
                .thenCompose(_ -> explain.analyze()
                        ? analyze(job, planned, bindings)
                        : CompletableFuture.completedFuture(List.<String>of()))
                .thenApply(lines::addAll)
                .thenCompose(_ -> Futures.all(planned.query().views().stream()
                        .filter(view -> mayRead.test(view.id()))
                        .map(views::explain)
                        .toList()))
                .thenApply(ofViews -> {
                    for (List<String> own : ofViews) {
                        lines.add("");
                        lines.addAll(own);
                    }
                    return lines;
                });
    }

    private CompletableFuture<List<String>> analyze(Job job, Planned planned, Bindings bindings) {
        long start = session.cluster.env().nanoTime();
        return select(job, planned, bindings)
                .thenApply(RowCursor::new)
                .thenCompose(cursor ->
                        Futures.andFinally(cursor.read(job, RowCursor.ALL, _ -> {}, job::share), cursor::close))
                .thenApply(rows -> List.of(
                        "Rows: " + rows,
                        String.format(
                                Locale.ROOT,
                                "Execution Time: %.3f ms",
                                (session.cluster.env().nanoTime() - start) / 1e6)));
    }

    /** A view's own error is passed on with the rows that cause it. */
    private <T> CompletableFuture<T> namingRows(Job job, List<ViewDef> views, CompletableFuture<T> read) {
        return session.cluster.failingRows().name(job, session.caller.user(), views, read);
    }

    private CompletableFuture<Feed> subscribe(Job job, Planned planned, Bound.Subscribe statement, Bindings bindings) {
        Plan read = statement.query() == null
                ? statement.view().scan()
                : statement.query().plan();
        for (Plan.ViewScan scan : read.find(Plan.ViewScan.class)) {
            if (!session.transactions
                    .current()
                    .isStored(planned.catalog().view(scan.viewId()).orElse(statement.view()))) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "materialized view \"" + scan.name()
                                + "\" can be subscribed to once the transaction that creates it has committed");
            }
        }
        session.transactions.current().noteStream("a subscription");
        OwnCommits own = session.transactions.current().ownCommits();
        Manner manner = Manner.of(session.settings, session.cluster)
                .atLeast(own == null ? Frontier.EMPTY : own.to(read, planned.catalog()));
        User user = session.caller.user();
        long role = user.roleIn(planned.catalog());
        List<String> path = user.searchPath(planned.catalog(), session.settings);
        return job.evaluate(() -> {
                    Terms terms = Terms.of(planned, statement, bindings, role, path);
                    Frontier after = after(statement.after(), bindings);
                    return statement.query() != null && statement.isLive()
                            ? FeedRequest.ofLive(
                                    session.cluster,
                                    planned.catalog(),
                                    List.of(LiveQuery.of(statement.query(), bindings)),
                                    false,
                                    terms,
                                    manner,
                                    after)
                            : FeedRequest.ofView(
                                    session.cluster,
                                    statement.view(),
                                    Constants.fixViewFilter(statement.filter(), bindings),
                                    terms,
                                    manner,
                                    after);
                })
                .thenCompose(request -> session.server.feeds().open(job, user, _ -> {}, request, lag -> {
                    session.notice(
                            lag.isCutOff() ? SqlState.CANNOT_CONNECT_NOW : SqlState.SUCCESSFUL_COMPLETION,
                            lag.message());
                    session.output.flush();
                }));
    }

    private static @Nullable Frontier after(@Nullable Expr after, Bindings bindings) {
        Datum text = after == null ? Datum.NULL : Evaluator.compile(after).value(bindings);
        return text.isNull() ? null : Frontier.parse(text.text());
    }

    CompletableFuture<Result> copyOut(Job job, Bound.CopyOut copy, Planned planned, Bindings bindings) {
        String zone = session.settings.zone();
        List<ColumnDef> columns = ColumnDef.inZone(zone, copy.rows().columns());
        List<String> names = columns.stream().map(ColumnDef::name).toList();
        CopyEncoder encoder = new CopyEncoder(columns, CopyOptionsParser.forOutput(copy.options(), names));
        return switch (copy.rows()) {
            case Bound.Select _ ->
                select(job, planned, bindings)
                        .thenApply(rows ->
                                new Result.Transfer(() -> copyRows(job, new RowCursor(rows), encoder, columns.size())));
            case Bound.Subscribe subscribe ->
                subscribe(job, planned, subscribe, bindings)
                        .thenApply(feed -> new Result.Transfer(() -> {
                            session.unattended.noteStream();
                            encoder.begin(session.output.buffer());
                            return namingRows(
                                            job,
                                            feed.views(),
                                            FeedWriter.stream(
                                                    job,
                                                    feed,
                                                    FeedRows.format(
                                                            feed,
                                                            encoder,
                                                            List.of(copy.options(), names, ColumnDef.types(columns))),
                                                    session.output))
                                    .thenApply(_ -> new Result.Tag("COPY"));
                        }));
        };
    }

    private CompletableFuture<Result> copyRows(Job job, RowCursor cursor, CopyEncoder encoder, int width) {
        encoder.begin(session.output.buffer());
        CompletableFuture<Long> sent = cursor.read(
                job,
                RowCursor.ALL,
                row -> encoder.encode(row, session.output.bufferFor(row, width)),
                () -> session.output.room(job));
        return Futures.andFinally(sent, cursor::close).thenApply(count -> {
            encoder.end(session.output.buffer());
            return new Result.Tag("COPY " + count);
        });
    }

    /** A subscription reads nothing of its transaction, so one declared outside a block lasts until it is closed. */
    CompletableFuture<Result> declare(Job job, CachedStatement text, Bound.DeclareCursor cursor, Execution execution) {
        Transaction transaction = session.transactions.current();
        boolean hold = cursor.withHold() || (cursor.rows() instanceof Bound.Subscribe && !transaction.isExplicit());
        if (!hold && !session.isInAnyBlock()) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
        }
        session.portals.checkFree(cursor.name());
        return rows(job, text, cursor.rows(), execution).thenApply(rows -> {
            Portal portal = new Portal(
                    new PreparedStatement(null, List.of(), new Shape(List.of(), rows.columns()), 0),
                    List.of(),
                    cursor.binary() ? Formats.BINARY : Formats.TEXT);
            portal.rows = rows;
            portal.life = hold ? Portal.Life.HOLD_IF_COMMITTED : Portal.Life.TRANSACTION;
            session.portals.add(cursor.name(), portal);
            session.portals.hold(cursor.name(), job.memory().release());
            return new Result.Tag("DECLARE CURSOR");
        });
    }
}
