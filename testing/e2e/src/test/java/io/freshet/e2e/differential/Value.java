package io.freshet.e2e.differential;

import java.util.List;

/**
 * Something that an expression can use.
 *
 * @param isColumn whether it is a plain column, which subqueries can use too
 * @param isKey whether it is a table's {@code id}
 */
record Value(Fragment sql, Type type, boolean isColumn, boolean isKey) {
    static Value column(String name, Type type) {
        return new Value(Fragment.of(name), type, true, name.endsWith(".id"));
    }

    static Value computed(Fragment sql, Type type) {
        return new Value(sql, type, false, false);
    }

    static List<Fragment> sql(List<Value> values) {
        return values.stream().map(Value::sql).toList();
    }
}
