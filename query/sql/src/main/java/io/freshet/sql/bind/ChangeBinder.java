package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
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

/** Binds UPDATE and DELETE. One that reads only the row that it changes goes to the source as it is. */
final class ChangeBinder {
    private final Context context;
    private final TableDef table;
    private final List<Column> row;
    private final boolean joined;
    private final Rel from;
    private final Scope scope;
    private final ExpressionBinder expressions;

    ChangeBinder(Context context, Query.With with, From.Relation target, List<From> others) {
        this.context = context;
        Scope empty =
                CommonTable.define(with, Scope.root(Clause.UPDATE), context).nested(Clause.UPDATE);
        Relations relations = new Relations(context);
        this.table = relations.table(target.name());
        Input scan = relations.scan(table);
        Input input = new Input(scan.rel(), scan.names().as(target.alias()));
        empty.level().addInputs(input.rel());
        this.row = input.rel().columns();
        this.joined = !others.isEmpty();
        if (joined) {
            context.ownRows.noteOutermost(others);
            FromBinder items = new FromBinder(context, empty);
            input = items.product(input, items.bind(others));
        }
        this.from = input.rel();
        this.scope = empty.seeing(input.names());
        this.expressions = new ExpressionBinder(context, scope);
    }

    Bound update(Statement.Update update) {
        Expr where = expressions.condition(update.where(), Clause.WHERE);
        List<Write.Assignment> assignments = assignments(update.assignments(), table, expressions, context);
        return change(where, assignments, Returned.bind(update.returning(), scope, context));
    }

    Bound delete(Statement.Delete delete) {
        Expr where = expressions.condition(delete.where(), Clause.WHERE);
        return change(where, List.of(), Returned.bind(delete.returning(), scope, context));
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
                    ? column.defaultOrNull(context.environment.zone())
                    : expressions.bind(assignment.value());
            assignments.add(new Write.Assignment(place, context.resolver.assign(value, column.type(), column.name())));
        }
        return assignments;
    }

    /** With no assignments, the rows are deleted. */
    private Bound change(Expr where, List<Write.Assignment> assignments, Returned returned) {
        if (!context.effects.volatileCalls().isEmpty()
                && !context.ownRows.picksByKey(where, scope.names().ranges().getFirst())) {
            context.ownRows.requireUnseen(table, Lists.map(assignments, Write.Assignment::column));
        }
        Subqueries subqueries = context.subqueries;
        List<Expr> values = Lists.map(assignments, Write.Assignment::value);
        boolean perRow = joined || subqueries.occurIn(where) || values.stream().anyMatch(subqueries::occurIn);
        RowInputs inputs = new RowInputs(row, perRow);
        List<Column> key = Lists.map(table.primaryKey(), row::get);
        Expr condition = perRow
                ? Exprs.and(Lists.<Column, Expr>map(
                        key, k -> new Expr.Compare(table.keyComparison(), inputs.atSource(k), inputs.before(k))))
                : inputs.atSource(where);
        Write change = assignments.isEmpty()
                ? new Write.Delete(table, condition)
                : new Write.Update(
                        table,
                        Lists.map(assignments, a -> new Write.Assignment(a.column(), inputs.before(a.value()))),
                        condition);
        Write write = returned.of(change, inputs);
        if (!perRow) {
            return new Bound.Modify(List.of(write), returned.columns());
        }
        Rel rows = subqueries.attach(subqueries.filter(from, where), values);
        if (joined) {
            // A row that matches several others is changed only once.
            rows = rows.keep(ColumnIds.usedBy(Field.values(inputs.supplied()))).topK(key, List.of(), 0, 1, null);
        }
        return new Bound.ModifyEach(
                StatementBinder.select(Selection.of(rows, inputs.supplied()), context), write, returned.columns());
    }
}
