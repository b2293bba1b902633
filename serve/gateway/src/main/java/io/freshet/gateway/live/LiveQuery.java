package io.freshet.gateway.live;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.query.Constants;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A SELECT that can be kept up to date, with constants for its parameters. Its plan only filters and projects one relation, but for
 * subqueries, each of which is such a query again.
 *
 * @param shown how many of the plan's columns the client gets. The others are for the order.
 */
public record LiveQuery(Plan plan, int shown, List<SortKey> order, long offset, long limit) {
    /** The query with this execution's values. It fails with 0A000 if it has another form. */
    public static LiveQuery of(Bound.Select select, Bindings bindings) {
        Plan plan = Constants.fix(select.plan(), bindings);
        long offset = count(select.offset(), 0, bindings);
        long limit = count(select.limit(), Plan.TopK.NO_LIMIT, bindings);
        LiveQuery query = select.order().isEmpty() && offset == 0 && limit == Plan.TopK.NO_LIMIT
                ? ofRows(plan)
                : new LiveQuery(plan, select.columns().size(), select.order(), offset, limit);
        query.check();
        return query;
    }

    /** A LIMIT that has only projections above it becomes the query's own. */
    static LiveQuery ofRows(Plan rows) {
        List<Expr> outputs = columnsOf(rows);
        Plan below = rows;
        for (;
                below instanceof Plan.Project || (below instanceof Plan.TopK fence && fence.isFence());
                below = below.inputs().getFirst()) {
            if (below instanceof Plan.Project project) {
                outputs = outputs.stream()
                        .map(output -> Exprs.substitute(output, project.outputs()))
                        .toList();
            }
        }
        // An error would tell of a row that a plain view's OFFSET hides.
        if (!(below instanceof Plan.TopK top)
                || top.numbered()
                || !top.partition().isEmpty()
                || (top.offset() > 0 && outputs.stream().anyMatch(Exprs::canFail))) {
            return new LiveQuery(rows, outputs.size(), List.of(), 0, Plan.TopK.NO_LIMIT);
        }
        List<Expr> all = new ArrayList<>(outputs);
        List<SortKey> order = new ArrayList<>();
        for (SortKey key : top.order()) {
            order.add(new SortKey(all.size(), key.descending(), key.nullsFirst()));
            all.add(columnsOf(top).get(key.column()));
        }
        return new LiveQuery(new Plan.Project(top.input(), all), outputs.size(), order, top.offset(), top.limit());
    }

    static List<Expr> columnsOf(Plan rows) {
        List<SqlType> types = rows.types();
        return IntStream.range(0, types.size())
                .<Expr>mapToObj(i -> new Expr.Column(i, types.get(i)))
                .toList();
    }

    private static long count(Expr expression, long ifNull, Bindings bindings) {
        Datum value = Evaluator.compile(expression).value(bindings);
        return value.isNull() ? ifNull : value.word();
    }

    static SqlException refusal(String form) {
        return new SqlError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        form + " in a live query is not supported",
                        "A live query filters, orders and cuts one materialized view, and may test subqueries with IN or EXISTS."
                                + " Put the rest in a materialized view.")
                .toException();
    }

    /** The view or table whose rows it gives. */
    Plan scan() {
        Plan node = plan;
        while (!node.inputs().isEmpty()) {
            node = node.inputs().getFirst();
        }
        return node;
    }

    /** Its own subqueries, the innermost first. */
    List<Subquery> subqueries() {
        List<Subquery> found = new ArrayList<>();
        for (Plan node = plan; !node.inputs().isEmpty(); node = node.inputs().getFirst()) {
            if (node instanceof Plan.Join join) {
                found.addFirst(Subquery.of(join));
            }
        }
        return found;
    }

    private void check() {
        for (Plan node = plan;
                !(node instanceof Plan.ViewScan || node instanceof Plan.TableScan);
                node = node.inputs().getFirst()) {
            switch (node) {
                case Plan.Filter _, Plan.Project _, Plan.Join _ -> {}
                case Plan.TopK top when top.isFence() -> {}
                case Plan.TopK _ -> throw refusal("an inner LIMIT or DISTINCT ON");
                case Plan.Aggregate _ -> throw refusal("an aggregate or DISTINCT");
                case Plan.Window _ -> throw refusal("a window function");
                case Plan.UnionAll _ -> throw refusal("UNION");
                case Plan.Recursive _, Plan.RecursiveScan _ -> throw refusal("recursion");
                case Plan.Expand _ -> throw refusal("a function that returns a set");
                case Plan.ViewScan _, Plan.TableScan _, Plan.SystemScan _, Plan.Values _ ->
                    throw refusal("reading anything but a view or table");
            }
        }
        subqueries().forEach(subquery -> subquery.rows().check());
    }

    /**
     * The query that it is while its subqueries have these answers.
     *
     * @throws SqlException if they are too big, or one that stands for a value has several rows
     */
    ClosedQuery closed(List<Subquery> subqueries, List<Answer> answers) {
        FilteredScan rows = FilteredScan.of(withAnswers(plan, subqueries, answers, subqueries.size()))
                .orElseThrow(() -> new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "with the rows of its subqueries, the live query's filter is too long"));
        return new ClosedQuery(
                rows.scan(),
                Subquery.simplified(rows.filter()),
                rows.outputs().stream().map(Subquery::simplified).toList(),
                shown,
                order,
                offset,
                limit);
    }

    private static Plan withAnswers(Plan node, List<Subquery> subqueries, List<Answer> answers, int left) {
        return node instanceof Plan.Join join
                ? subqueries
                        .get(left - 1)
                        .applyTo(withAnswers(join.left(), subqueries, answers, left - 1), answers.get(left - 1))
                : node.mapInputs(input -> withAnswers(input, subqueries, answers, left));
    }

    /** The columns of its {@link #scan} that it may read, whatever its subqueries give. */
    BitSet columnsRead() {
        BitSet read = ColumnUse.all(plan);
        for (Plan node = plan; !node.inputs().isEmpty(); node = node.inputs().getFirst()) {
            if (!(node instanceof Plan.TopK)) {
                read = ColumnUse.ofInputs(node, read).getFirst();
            }
        }
        return read;
    }
}
