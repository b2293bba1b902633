package io.freshet.gateway.session;

import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.rows.Rows;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.OpenQuery;
import io.freshet.gateway.statement.Planned;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps the rows that a portal has yet to give in the time zone that PostgreSQL would compute them in. */
final class ZonedRows {
    private final CachedStatement statement;
    private final Bindings bindings;
    private OpenQuery query;
    private ReadSettings unchecked;
    private boolean stale;
    private boolean held;
    private @Nullable String heldIn;

    ZonedRows(CachedStatement statement, OpenQuery query, Bindings bindings, Settings settings) {
        this.unchecked = ReadSettings.of(query.planned().prepared(), settings);
        this.statement = statement;
        this.query = query;
        this.bindings = bindings;
    }

    /** A cursor WITH HOLD is computed to its end as its transaction commits. */
    void hold(Settings settings) {
        check(settings);
        held = true;
        heldIn = settings.zone();
    }

    private void check(Settings settings) {
        stale |= unchecked.differFrom(settings);
        unchecked = ReadSettings.NONE;
    }

    CompletableFuture<Done> beforeFetch(Session session, Job job, RowCursor rows) {
        check(session.settings);
        if (stale) {
            throw ReadSettings.changed();
        }
        String zone = held ? heldIn : session.settings.zone();
        return Objects.equals(zone, query.planned().zone())
                ? Futures.done()
                : session.server
                        .statements()
                        .planInZone(job, statement, session.transactions.current(), query.planned(), zone)
                        .thenCompose(moved -> move(job, moved, rows));
    }

    private CompletableFuture<Done> move(Job job, Planned moved, RowCursor rows) {
        OpenQuery before = query;
        boolean computed = rows.taken() > 0 && sorts(statement.syntax());
        return job.evaluate(() -> before.conversionTo(moved, computed).stream()
                        .map(Evaluator::compile)
                        .toList())
                .thenApply(conversion -> {
                    convert(rows, conversion);
                    query = new OpenQuery(moved, before.kept());
                    return Done.DONE;
                });
    }

    /** The plan's order doesn't tell, since it may only be the one in which PostgreSQL happens to give the rows. */
    private static boolean sorts(Statement syntax) {
        return (syntax instanceof Statement.DeclareCursor cursor ? cursor.rows() : syntax)
                        instanceof Statement.Select(Query written)
                && !written.order().isEmpty();
    }

    private void convert(RowCursor rows, List<Evaluator> conversion) {
        if (!conversion.isEmpty()) {
            rows.convertRest(rest -> Rows.project(rest, conversion.size(), conversion, bindings, false));
        }
    }
}
