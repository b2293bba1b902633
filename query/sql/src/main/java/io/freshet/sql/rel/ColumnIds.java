package io.freshet.sql.rel;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the identities of one statement's columns. */
public final class ColumnIds {
    /** Every operator holds sets of identities, so their number bounds the memory that binding takes. */
    private static final int MAX_COLUMNS = 50_000;

    /** The default collation of the databases that each column comes from, in a statement whose databases disagree. */
    private final Map<Integer, Collated> defaults = new HashMap<>();

    private int next;

    public Column fresh(SqlType type) {
        if (next == MAX_COLUMNS) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement's tables and subqueries have more than " + MAX_COLUMNS + " columns in all");
        }
        return new Column(next++, type);
    }

    public List<Column> fresh(List<SqlType> types) {
        return types.stream().map(this::fresh).toList();
    }

    /** A fresh column for a value. */
    public Column freshFor(Expr value) {
        return madeFrom(List.of(value), value.type());
    }

    /** A fresh column for what is computed from these. */
    public Column madeFrom(List<? extends Expr> operands, SqlType type) {
        Column column = fresh(type);
        if (!defaults.isEmpty()) {
            operands.forEach(operand -> giveDefault(column, defaultOf(operand)));
        }
        return column;
    }

    /** Fresh columns for the union of these rows. */
    public List<Column> uniting(List<? extends List<? extends Expr>> rows, List<SqlType> types) {
        return IntStream.range(0, types.size())
                .mapToObj(place ->
                        madeFrom(rows.stream().<Expr>map(row -> row.get(place)).toList(), types.get(place)))
                .toList();
    }

    public void giveDefault(Column column, @Nullable Collated ofDatabase) {
        if (ofDatabase != null) {
            defaults.merge(column.index(), ofDatabase, Collated::meet);
        }
    }

    /** The default collation of the databases whose columns a value is made from, or null if there are none. */
    public @Nullable Collated defaultOf(Expr value) {
        if (value instanceof Column column) {
            return column.type().scalar().detail() instanceof TypeDetail.DatabaseCollation(Collation own)
                    ? new Collated(own, Collated.Strength.DEFAULT)
                    : defaults.get(column.index());
        }
        Collated met = null;
        for (Expr child : value.children()) {
            met = Collated.meet(met, defaultOf(child));
        }
        return met;
    }

    /** A fresh column for each value, of that value's type. */
    public List<Column> freshFor(List<? extends Expr> values) {
        return values.stream().map(this::freshFor).toList();
    }

    /** The identities of the columns that these expressions read. */
    public static BitSet usedBy(Collection<? extends Expr> expressions) {
        BitSet used = new BitSet();
        for (Expr expression : expressions) {
            Exprs.forEach(expression, node -> {
                if (node instanceof Column column) {
                    used.set(column.index());
                }
            });
        }
        return used;
    }

    public static boolean uses(Expr expression, BitSet columns) {
        return Exprs.anyMatch(expression, node -> node instanceof Column column && columns.get(column.index()));
    }
}
