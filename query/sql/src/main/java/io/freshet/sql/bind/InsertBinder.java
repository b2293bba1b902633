package io.freshet.sql.bind;

import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.Serial;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
        if (!(insert.rows().body() instanceof Query.Values values
                && insert.rows().isBare())) {
            if (insert.rows().body() instanceof Query.Select select) {
                context.ownRows.noteOutermost(select.from());
            }
            Selection query = new QueryBinder(context).bind(insert.rows(), scope);
            if (!context.ownRows.hasOneRowAtMost(insert.rows())) {
                context.ownRows.requireUnseen(table, List.of());
            }
            return finish(
                    query, List.of(wholeRow(query.values())), query.values().size());
        }
        List<List<Expr>> rows = rows(values.rows());
        if (rows.size() > 1) {
            context.ownRows.requireUnseen(table, List.of());
        }
        int width = values.rows().getFirst().size();
        if (rows.stream().flatMap(List::stream).anyMatch(context.subqueries::occurIn)) {
            return finishAsQuery(rows, width);
        }
        if (insert.onConflict() == null && insert.returning().isEmpty()) {
            return new Bound.Modify(List.of(new Write.Insert(table, rows, targets.subList(0, width))), List.of());
        }
        return finish(null, rows, width);
    }

    /** Serial numbers are the source's to give, so they stay out of the query. */
    private Bound finishAsQuery(List<List<Expr>> rows, int width) {
        int key = table.primaryKey().isEmpty() ? 0 : table.primaryKey().getFirst();
        Expr first = rows.getFirst().get(key);
        boolean numbered = rows.stream().allMatch(row -> Serial.isDefault(row.get(key)));
        if (numbered) {
            rows.forEach(row -> row.set(key, Exprs.nullOf(first.type())));
        }
        Selection written = new QueryBinder(context).inOrder(rows, table.types());
        List<Expr> values = new ArrayList<>(written.values());
        if (numbered) {
            values.set(key, first);
        }
        return finish(written, List.of(values), width);
    }

    /** Adds ON CONFLICT and RETURNING. If there is a query, the one row is computed for each of its rows. */
    private Bound finish(@Nullable Selection query, List<List<Expr>> rows, int width) {
        Relations relations = new Relations(context);
        Input target = relations.target(table);
        Input excluded = relations.target(table);
        Namespace names = target.names().as(insert.table().alias());
        RowInputs inputs = new RowInputs(
                Lists.concat(target.rel().columns(), excluded.rel().columns()), query != null);
        Write.Insert plain = new Write.Insert(
                table, Lists.map(rows, row -> Lists.map(row, inputs::before)), targets.subList(0, width));
        Statement.OnConflict onConflict = insert.onConflict();
        if (onConflict != null) {
            checkTarget(onConflict);
        }
        Write write = onConflict == null || table.awaitsKey()
                ? plain
                : upsert(
                        plain,
                        onConflict,
                        names.plus(excluded.names().as(new From.Alias("excluded", List.of()))),
                        inputs,
                        query != null);
        Returned returned =
                Returned.bind(insert.returning(), scope.nested(Clause.RETURNING).seeing(names), context);
        write = returned.of(write, inputs);
        if (query == null) {
            return new Bound.Modify(List.of(write), returned.columns());
        }
        Selection each = new Selection(query.rel(), inputs.supplied(), query.order(), query.offset(), query.limit());
        return new Bound.ModifyEach(StatementBinder.select(each, context), write, returned.columns());
    }

    private Write upsert(
            Write.Insert plain, Statement.OnConflict clause, Namespace names, RowInputs inputs, boolean perRow) {
        ExpressionBinder expressions =
                new ExpressionBinder(context, scope.nested(Clause.UPDATE).seeing(names));
        List<Write.Assignment> assignments =
                ChangeBinder.assignments(clause.assignments(), table, expressions, context);
        Expr where = expressions.condition(clause.where(), Clause.WHERE);
        if (Lists.append(Lists.map(assignments, Write.Assignment::value), where).stream()
                .anyMatch(context.subqueries::occurIn)) {
            throw SqlException.unsupported("a subquery in ON CONFLICT");
        }
        return new Write.Upsert(
                plain,
                Lists.map(assignments, a -> new Write.Assignment(a.column(), inputs.atSource(a.value()))),
                inputs.atSource(where),
                perRow);
    }

    /** The primary key is the only constraint that a row can conflict on. */
    private void checkTarget(Statement.OnConflict clause) {
        String constraint = clause.constraint();
        if (constraint != null && (table.awaitsKey() || !constraint.equals(table.keyConstraint()))) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"" + constraint + "\" for table \"" + table.name() + "\" does not exist");
        }
        if (constraint == null
                && clause.columns().isEmpty()
                && !clause.assignments().isEmpty()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires inference specification or constraint name");
        }
        if (constraint != null || !clause.columns().isEmpty()) {
            context.needs.add(new Need(Privilege.SELECT, table.id()));
        }
        Set<Integer> named = Set.copyOf(Lists.map(clause.columns(), name -> Relations.column(table, name)));
        if (!named.isEmpty() && (table.awaitsKey() || !named.equals(Set.copyOf(table.primaryKey())))) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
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
                values.add(
                        value instanceof Expression.Default
                                ? column.defaultOrNull(context.environment.zone())
                                : expressions.bind(value));
            }
            rows.add(wholeRow(values));
        }
        return rows;
    }

    /** The given values in their columns, and defaults in the others. */
    private List<Expr> wholeRow(List<Expr> values) {
        checkWidth(values.size());
        List<Expr> row = new ArrayList<>(table.columns().size());
        table.columns().forEach(column -> row.add(column.defaultOrNull(context.environment.zone())));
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
