package io.freshet.gateway.query;

import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Wanted;
import io.freshet.source.Operation;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A leaf of a query with its filter. Each gives rows with all the leaf's columns, though unread ones may be NULL. */
sealed interface Input {
    /** A stored view. The query's own LIMIT is known only when it runs, and until then {@code wanted} has {@link #LIMIT} for it. */
    record View(ViewDef view, Expr filter, Wanted wanted) implements Input {
        static final long LIMIT = -1;

        /** What is wanted if the query has need of so many rows. */
        Wanted wanted(long limit) {
            if (wanted instanceof Wanted.First(List<SortKey> order, long rows) && rows == LIMIT) {
                return limit == Long.MAX_VALUE ? Wanted.ALL : new Wanted.First(order, limit);
            }
            return wanted;
        }
    }

    /**
     * A source's table.
     *
     * @param scan the read as a primary runs it
     * @param columns those that the query or the filter reads, ascending
     */
    record Table(Operation.Scan scan, int[] columns, Evaluator filter) implements Input {
        /** These columns of the rows that meet a condition, which {@code filter} tests. */
        static Table of(TableDef table, BitSet read, Expr where, Evaluator filter) {
            List<SqlType> types = table.types();
            List<Expr> outputs = IntStream.range(0, types.size())
                    .<Expr>mapToObj(i -> read.get(i) ? new Expr.Column(i, types.get(i)) : Exprs.nullOf(types.get(i)))
                    .toList();
            BitSet columns = (BitSet) read.clone();
            columns.or(Exprs.columns(where));
            DeclaredTables.guardOf(table).ifPresent(columns::set);
            return new Table(
                    new Operation.Scan(table, where, outputs, Long.MAX_VALUE),
                    columns.stream().toArray(),
                    filter);
        }

        String source() {
            return scan.table().source();
        }
    }

    /** A system relation, of which only these columns are read. */
    record Computed(String schema, String name, List<Evaluator> arguments, BitSet columns, int width, Evaluator filter)
            implements Input {}

    record Values(List<List<Evaluator>> rows, int width, Evaluator filter) implements Input {}
}
