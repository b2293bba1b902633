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
import io.freshet.sql.bound.Computed;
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
        Computed computed = rows.taken() > 0 ? before.planned().prepared().afterFirstRow() : Computed.NONE;
        return job.evaluate(() -> before.conversionTo(moved, computed).stream()
                        .map(Evaluator::compile)
                        .toList())
                .thenApply(conversion -> {
                    convert(rows, conversion);
                    query = new OpenQuery(moved, before.kept());
                    return Done.DONE;
                });
    }

    private void convert(RowCursor rows, List<Evaluator> conversion) {
        if (!conversion.isEmpty()) {
            rows.convertRest(rest -> Rows.project(rest, conversion.size(), conversion, bindings, false));
        }
    }
}
