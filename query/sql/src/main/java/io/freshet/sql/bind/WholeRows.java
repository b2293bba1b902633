package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.sql.ast.From;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What one statement needs to know of its FROM items to use their rows as values. */
final class WholeRows {
    /** Each FROM item's columns, and those of them that are never NULL in it. */
    private final Map<List<Expr>, List<Expr>> required = new HashMap<>();

    private final Map<List<Expr>, List<Field>> relations = new HashMap<>();

    /** The columns that an outer join may fill with NULLs. */
    private final BitSet padded = new BitSet();

    /** The results of functions in FROM that give one column, and so a value rather than a row. */
    private final Set<Expr> scalars = new HashSet<>();

    private final Set<Namespace.Range> joinAliases = new HashSet<>();

    /** The fields of each row that has been made JSON. */
    private final Map<Expr, List<Expr>> jsonRows = new HashMap<>();

    private final Set<Expr> whole = new HashSet<>();

    Expr noteJson(Expr row, List<Field> fields) {
        jsonRows.put(row, Field.values(fields));
        return row;
    }

    Expr noteWhole(Expr row) {
        whole.add(row);
        return row;
    }

    /** Whether a value was made of a FROM item's row, rather than of fields that are written out. */
    boolean isWhole(Expr value) {
        return whole.contains(value);
    }

    /** The values that decide, one after another, how a value compares: a row's fields, or else itself. */
    List<Expr> partsOf(Expr value) {
        if (value instanceof Expr.Case padding && RowValues.isRow(value)) {
            Expr.When present = padding.branches().getFirst();
            return Lists.concat(List.of(Exprs.not(present.condition())), partsOf(present.result()));
        }
        List<Expr> fields = jsonRows.get(value);
        return fields == null
                ? List.of(value)
                : fields.stream().flatMap(field -> partsOf(field).stream()).toList();
    }

    void noteItem(Input item) {
        List<Expr> values = Field.values(item.names().fields());
        required.put(
                values,
                values.stream()
                        .filter(value ->
                                value instanceof Expr.Column && !item.rel().mayBeNull(value))
                        .toList());
    }

    /** A view that is bound again knows only the {@code named} columns that there were, but a whole row has all that there are. */
    void noteRelation(List<Field> named, List<Field> row) {
        relations.putIfAbsent(Field.values(named), row);
    }

    /** The fields of an item's row. Those of a table or view keep their own names, whatever its alias calls them. */
    List<Field> fieldsOf(Namespace.Range range) {
        return relations.getOrDefault(Field.values(range.fields()), range.fields());
    }

    void noteJoin(From.Side keeps, Rel left, Rel right) {
        if (keeps == From.Side.LEFT || keeps == From.Side.BOTH) {
            padded.or(right.columnSet());
        }
        if (keeps == From.Side.RIGHT || keeps == From.Side.BOTH) {
            padded.or(left.columnSet());
        }
    }

    /** The alias of a join stands for a row, even if its only column is a function's. */
    void noteJoinAlias(Namespace.Range range) {
        joinAliases.add(range);
    }

    void noteScalar(Expr column) {
        scalars.add(column);
    }

    /** The value that a function's name stands for, if it gives one column. */
    Optional<Expr> scalar(Namespace.Range range) {
        return Field.values(range.fields()).stream()
                .filter(value -> range.fields().size() == 1 && scalars.contains(value) && !joinAliases.contains(range))
                .findFirst();
    }

    /** A value made of an item's fields, but NULL where an outer join found no row. */
    Expr unlessPadded(List<Field> fields, Expr value) {
        List<Expr> values = Field.values(fields);
        if (!ColumnIds.usedBy(values).intersects(padded)) {
            return value;
        }
        Expr witness = required.getOrDefault(values, List.of()).stream()
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported(
                        "a whole-row reference, across an outer join, to a row without a NOT NULL column"));
        return Conditions.choose(Conditions.isNotNull(witness), value, Exprs.nullOf(value.type()), value.type());
    }
}
