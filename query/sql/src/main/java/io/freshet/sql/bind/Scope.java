package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.sql.rel.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The names that are visible at a place in a statement: its own level's, then those of the queries around it. */
record Scope(@Nullable Scope parent, Level level, Namespace names, Map<String, CommonTable> tables) {
    /** The scope of a statement, in which nothing is visible yet. */
    static Scope root(Clause clause) {
        return new Scope(null, new Level(clause), Namespace.EMPTY, Map.of());
    }

    /** The scope of a query inside this one. */
    Scope nested(Clause clause) {
        return new Scope(this, new Level(clause), Namespace.EMPTY, Map.of());
    }

    /** The same level, seeing these names instead. */
    Scope seeing(Namespace visible) {
        return new Scope(parent, level, visible, tables);
    }

    /** A scope for the query that a WITH list belongs to. */
    Scope withTables(Map<String, CommonTable> commonTables) {
        return new Scope(this, new Level(Clause.FROM), Namespace.EMPTY, commonTables);
    }

    @Nullable
    CommonTable table(String name) {
        CommonTable table = tables.get(name);
        return table != null || parent == null ? table : parent.table(name);
    }

    Expr column(List<String> qualifier, String name) {
        Field field = qualifier.isEmpty()
                ? bareColumn(name)
                : Namespace.find(rangeWith(qualifier, name).fields(), name);
        if (field != null) {
            return field.value();
        }

        if (name.matches("ctid|tableoid|[xc](min|max)")) {
            throw SqlException.unsupported("the system column " + name);
        }
        String written = qualifier.isEmpty() ? "\"" + name + "\"" : qualifier.getLast() + "." + name;
        throw new SqlException(SqlState.UNDEFINED_COLUMN, "column " + written + " does not exist");
    }

    /** The FROM item that a bare name stands for, if no column has that name. */
    Namespace.@Nullable Range wholeRow(String name) {
        Namespace.Range range = hasColumn(name) ? null : findRange(List.of(name));
        return range != null && parameters().ranges().contains(range) && bareColumn(name) != null ? null : range;
    }

    private boolean hasColumn(String name) {
        return level.clause() != Clause.PARAMETERS
                && (Namespace.find(names.fields(), name) != null || (parent != null && parent.hasColumn(name)));
    }

    private Namespace parameters() {
        return level.clause() == Clause.PARAMETERS ? names : parent == null ? Namespace.EMPTY : parent.parameters();
    }

    /** What a column's qualifier names. That is the function, if a table of its name lacks the column. */
    Namespace.Range rangeWith(List<String> qualifier, String column) {
        Namespace.Range range = range(qualifier);
        return Namespace.find(range.fields(), column) == null
                ? Objects.requireNonNullElse(parameters().range(qualifier), range)
                : range;
    }

    private @Nullable Field bareColumn(String name) {
        Field field = Namespace.find(names.fields(), name);
        return field != null || parent == null ? field : parent.bareColumn(name);
    }

    Namespace.Range range(List<String> qualifier) {
        Namespace.Range range = findRange(qualifier);
        if (range == null
                && level.clause() == Clause.RETURNING
                && qualifier.getLast().matches("old|new")) {
            throw SqlException.unsupported("OLD or NEW in RETURNING");
        }
        if (range == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + qualifier.getLast() + "\"");
        }
        return range;
    }

    private Namespace.@Nullable Range findRange(List<String> qualifier) {
        Namespace.Range range = names.range(qualifier);
        return range != null || parent == null ? range : parent.findRange(qualifier);
    }

    /** The level that an aggregate over these columns belongs to: the innermost one that gives any of them. */
    Level levelOf(BitSet columns) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.level.owns(columns)) {
                return scope.level;
            }
        }
        return level;
    }

    /** Those of these columns that a FROM of this query, or of one around it, gives. */
    List<Expr> inputsAmong(BitSet columns) {
        List<Expr> own = level.inputs().stream()
                .filter(input -> columns.get(input.index()))
                .<Expr>map(input -> input)
                .toList();
        return parent == null ? own : Lists.concat(own, parent.inputsAmong(columns));
    }

    /** Whether a visible WITH query is correlated with any of these columns. */
    boolean hasTableUsing(BitSet columns) {
        return tables.values().stream().anyMatch(table -> table.dependsOn(columns))
                || (parent != null && parent.hasTableUsing(columns));
    }
}
