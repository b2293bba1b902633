package io.freshet.source.execute;

import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.KeyEncoder;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.KeyLists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that a WHERE clause allows some columns to have, when it allows only a list of them. */
final class Equalities {
    private static final int MOST_LISTED_ROWS = 128;

    private final KeyEncoder encoder;
    private final List<Scalar[]> alternatives;

    private final boolean keepsNulls;

    private Equalities(KeyEncoder encoder, List<List<Expr>> lists, boolean keepsNulls) {
        this.encoder = encoder;
        this.alternatives = lists.stream()
                .map(values -> values.stream().map(Scalar::compile).toArray(Scalar[]::new))
                .toList();
        this.keepsNulls = keepsNulls;
    }

    /** Null unless every row that passes has, in all these columns, one of a list of values. */
    static @Nullable Equalities find(Expr where, List<Integer> columns, KeyEncoder encoder) {
        List<List<Expr>> lists = KeyLists.of(where, columns);
        return lists == null ? null : new Equalities(encoder, lists, false);
    }

    /** The same for the primary key. If that may hold a NULL, a row that is found has yet to be tested. */
    static @Nullable Equalities ofKey(Expr where, TableDef table) {
        List<List<Expr>> lists = KeyLists.ofKey(where, table);
        return lists == null ? null : new Equalities(KeyEncoder.ofPrimaryKey(table), lists, table.hasNullableKey());
    }

    /** The primary keys of a VALUES list. Null if the table makes them up, or there are many. */
    static @Nullable Equalities ofRows(List<List<Expr>> rows, TableDef table) {
        if (table.hasSerialKey() || rows.size() > MOST_LISTED_ROWS) {
            return null;
        }
        List<List<Expr>> lists = rows.stream()
                .map(row -> table.primaryKey().stream().map(row::get).toList())
                .toList();
        return new Equalities(KeyEncoder.ofPrimaryKey(table), lists, table.hasNullableKey());
    }

    /** The values that the columns may have. A NULL is left out, unless a key may hold one. Any thread may call it. */
    List<Datum[]> values(Bindings bindings) {
        List<Datum[]> all = new ArrayList<>(alternatives.size());
        for (Scalar[] alternative : alternatives) {
            Datum[] values = new Datum[alternative.length];
            boolean hasNull = false;
            for (int part = 0; part < values.length; part++) {
                values[part] = alternative[part].value(bindings);
                hasNull |= values[part].isNull();
            }
            if (keepsNulls || !hasNull) {
                all.add(values);
            }
        }
        return all;
    }

    /** The different canonical keys of those {@link #values}. */
    List<Slice> keys(List<Datum[]> values) {
        List<Slice> keys = new ArrayList<>(values.size());
        values.forEach(each -> keys.add(encoder.ofValues(each).copy()));
        return keys.size() > 1 ? keys.stream().distinct().toList() : keys;
    }
}
