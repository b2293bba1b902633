package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Subqueries;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Binds UPDATE and DELETE. One that reads only the row that it changes goes to the source as it is. */
final class ChangeBinder {
    private final Context context;
    private final TableDef table;
    private final List<Column> row;
    private final boolean joined;
    private final Rel from;
    private final ExpressionBinder expressions;

    ChangeBinder(Context context, Query.With with, From.Relation target, List<From> others) {
        this.context = context;
        Scope scope =
                CommonTable.define(with, Scope.root(Clause.UPDATE), context).nested(Clause.UPDATE);
        Relations relations = new Relations(context);
        this.table = relations.table(target.name());
        Input scan = relations.scan(table);
        Input input = new Input(scan.rel(), scan.names().as(target.alias()));
        scope.level().addInputs(input.rel());
        this.row = input.rel().columns();
        this.joined = !others.isEmpty();
        if (joined) {
            FromBinder items = new FromBinder(context, scope);
            input = items.product(input, items.bind(others));
        }
        this.from = input.rel();
        this.expressions = new ExpressionBinder(context, scope.seeing(input.names()));
    }

    Bound update(Statement.Update update) {
        refuseReturning(update.returning());
        Expr where = expressions.condition(update.where(), Clause.WHERE);
        List<Write.Assignment> assignments = assignments(update.assignments(), table, expressions, context);
        return change(where, Lists.map(assignments, Write.Assignment::value), (condition, values) -> {
            List<Write.Assignment> placed = IntStream.range(0, values.size())
                    .mapToObj(i -> new Write.Assignment(assignments.get(i).column(), values.get(i)))
                    .toList();
            return new Write.Update(table, placed, condition);
        });
    }

    Bound delete(Statement.Delete delete) {
        refuseReturning(delete.returning());
        Expr where = expressions.condition(delete.where(), Clause.WHERE);
        return change(where, List.of(), (condition, _) -> new Write.Delete(table, condition));
    }

    private static void refuseReturning(List<Query.Item> items) {
        if (!items.isEmpty()) {
            throw SqlException.unsupported("RETURNING");
        }
    }

    static List<Write.Assignment> assignments(
            List<Statement.Assignment> written, TableDef table, ExpressionBinder expressions, Context context) {
        List<Write.Assignment> assignments = new ArrayList<>();
        BitSet assigned = new BitSet();
        for (Statement.Assignment assignment : written) {
            int place = Relations.column(table, assignment.column());
            ColumnDef column = table.columns().get(place);
            if (assigned.get(place)) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + column.name() + "\"");
            }
            assigned.set(place);
            Expr value = assignment.value() instanceof Expression.Default
                    ? column.defaultOrNull()
                    : expressions.bind(assignment.value());
            assignments.add(new Write.Assignment(place, context.resolver.assign(value, column.type(), column.name())));
        }
        return assignments;
    }

    private Bound change(Expr where, List<Expr> values, BiFunction<Expr, List<Expr>, Write> write) {
        Subqueries subqueries = context.subqueries;
        if (!joined && !subqueries.occurIn(where) && values.stream().noneMatch(subqueries::occurIn)) {
            return new Bound.Modify(List.of(write.apply(inRow(where), Lists.map(values, this::inRow))));
        }
        List<Column> key = Lists.map(table.primaryKey(), row::get);
        List<Expr> outputs = Lists.concat(key, values);
        Rel rows = subqueries.attach(subqueries.filter(from, where), values);
        if (joined) {
            // A row that matches several others is changed only once.
            rows = rows.keep(ColumnIds.usedBy(outputs)).topK(key, List.of(), 0, 1, null);
        }
        List<Expr> parameters = parameters(outputs);
        Expr byKey = Exprs.and(IntStream.range(0, key.size())
                .mapToObj(i -> new Expr.Compare(Comparison.EQUAL, inRow(key.get(i)), parameters.get(i)))
                .toList());
        Selection query = Selection.of(rows, Lists.map(outputs, output -> new Field("", output)));
        return new Bound.ModifyEach(
                StatementBinder.select(query, context),
                write.apply(byKey, parameters.subList(key.size(), parameters.size())));
    }

    /** The expression with places in the table's row, whose columns were drawn one after another. */
    private Expr inRow(Expr expression) {
        return Exprs.shiftColumns(expression, -row.getFirst().index());
    }

    /** A parameter for each value. */
    static List<Expr> parameters(List<Expr> values) {
        return IntStream.range(0, values.size())
                .<Expr>mapToObj(i -> new Expr.Param(i, values.get(i).type()))
                .toList();
    }
}
