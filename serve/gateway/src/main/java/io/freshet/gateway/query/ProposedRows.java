package io.freshet.gateway.query;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowSource;
import io.freshet.plan.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The rows of an upsert's query. Each batch is held back until the table's rows under its keys have passed a check. */
final class ProposedRows implements RowSource {
    private static final int KEYS_PER_CHECK = 1000;

    private final RowSource rows;
    private final Write.Insert insert;
    private final Function<Expr, CompletableFuture<?>> check;
    private @Nullable RowBatch held;
    private CompletableFuture<Done> checked = Futures.done();

    /** @param check takes a condition on the table's rows */
    ProposedRows(RowSource rows, Write.Insert insert, Function<Expr, CompletableFuture<?>> check) {
        this.rows = rows;
        this.insert = insert;
        this.check = check;
    }

    @Override
    public @Nullable RowBatch poll() {
        if (held == null) {
            RowBatch next = rows.poll();
            if (next == null) {
                return null;
            }
            held = next;
            checked = Futures.inTurn(conditions(next), check);
        }
        if (!checked.isDone()) {
            return null;
        }
        if (checked.isCompletedExceptionally()) {
            throw Futures.toError(checked.exceptionNow()).toException();
        }
        RowBatch passed = held;
        held = null;
        return passed;
    }

    private List<Expr> conditions(RowBatch batch) {
        List<Expr> keys = new ArrayList<>();
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            keys.add(hasKeyOf(row));
        }
        return keys.stream()
                .gather(Gatherers.windowFixed(KEYS_PER_CHECK))
                .map(some -> Exprs.or(some))
                .toList();
    }

    /** The query's columns are the write's parameters. */
    private Expr hasKeyOf(RowBatch.Cursor row) {
        List<Expr> tests = new ArrayList<>();
        for (int place : insert.table().primaryKey()) {
            Expr column =
                    new Expr.Column(place, insert.table().columns().get(place).type());
            Expr.Param parameter = (Expr.Param) insert.rows().getFirst().get(place);
            Datum value = Datum.decode(row.data(), RowFormat.skip(row.data(), row.offset(), parameter.index()));
            tests.add(new Expr.Compare(Comparison.EQUAL, column, new Expr.Literal(value, parameter.type())));
        }
        return Exprs.and(tests);
    }

    @Override
    public boolean ended() {
        return held == null && rows.ended();
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return held == null ? rows.await(job) : checked;
    }

    @Override
    public void close() {
        rows.close();
    }
}
