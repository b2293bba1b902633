package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.ArrayList;
import java.util.List;

/** Binds INSERT. */
final class InsertBinder {
    private final Context context;
    private final Statement.Insert insert;
    private final Scope scope;
    private final TableDef table;
    private final List<Integer> targets;

    InsertBinder(Context context, Statement.Insert insert) {
        this.context = context;
        this.insert = insert;
        this.scope = CommonTable.define(insert.with(), Scope.root(Clause.VALUES), context);
        this.table = new Relations(context).table(insert.table().name());
        this.targets = Relations.columns(table, insert.columns());
    }

    Bound bind() {
        if (insert.onConflict() != null || !insert.returning().isEmpty()) {
            throw SqlException.unsupported(insert.onConflict() != null ? "ON CONFLICT" : "RETURNING");
        }
        if (!(insert.rows().body() instanceof Query.Values values
                && insert.rows().isBare())) {
            Selection query = new QueryBinder(context).bind(insert.rows(), scope);
            return insertEach(query, wholeRow(query.values()));
        }
        List<List<Expr>> rows = rows(values.rows());
        if (rows.stream().flatMap(List::stream).noneMatch(context.subqueries::occurIn)) {
            return new Bound.Modify(List.of(new Write.Insert(table, rows)));
        }
        Rel rel = new QueryBinder(context).rows(rows, table.types());
        return insertEach(Selection.of(rel, List.of()), List.copyOf(rel.columns()));
    }

    private Bound insertEach(Selection query, List<Expr> row) {
        List<Field> fields = Field.zip(Lists.map(table.columns(), ColumnDef::name), row);
        Selection rows = new Selection(query.rel(), fields, query.order(), query.offset(), query.limit());
        Write write = new Write.Insert(table, List.of(ChangeBinder.parameters(row)));
        return new Bound.ModifyEach(StatementBinder.select(rows, context), write);
    }

    private List<List<Expr>> rows(List<List<Expression>> written) {
        ExpressionBinder expressions = new ExpressionBinder(context, scope.nested(Clause.VALUES));
        List<List<Expr>> rows = new ArrayList<>(written.size());
        for (List<Expression> row : written) {
            if (row.size() != written.getFirst().size()) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
            }
            checkWidth(row.size());
            List<Expr> values = new ArrayList<>(row.size());
            for (Expression value : row) {
                ColumnDef column = table.columns().get(targets.get(values.size()));
                values.add(value instanceof Expression.Default ? column.defaultOrNull() : expressions.bind(value));
            }
            rows.add(wholeRow(values));
        }
        return rows;
    }

    /** The given values in their columns, and defaults in the others. */
    private List<Expr> wholeRow(List<Expr> values) {
        checkWidth(values.size());
        List<Expr> row = new ArrayList<>(table.columns().size());
        table.columns().forEach(column -> row.add(column.defaultOrNull()));
        for (int i = 0; i < values.size(); i++) {
            ColumnDef column = table.columns().get(targets.get(i));
            row.set(targets.get(i), context.resolver.assign(values.get(i), column.type(), column.name()));
        }
        return row;
    }

    private void checkWidth(int width) {
        if (width > targets.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        }
        if (width < insert.columns().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
    }
}
