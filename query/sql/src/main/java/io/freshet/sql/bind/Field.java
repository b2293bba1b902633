package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.stream.IntStream;

/** A named value: a column that a FROM item offers, or one of a query's results. */
record Field(String name, Expr value) {
    Field with(Expr newValue) {
        return new Field(name, newValue);
    }

    static List<Expr> values(List<Field> fields) {
        return Lists.map(fields, Field::value);
    }

    static List<String> names(List<Field> fields) {
        return Lists.map(fields, Field::name);
    }

    static List<Field> zip(List<String> names, List<? extends Expr> values) {
        return IntStream.range(0, values.size())
                .mapToObj(i -> new Field(names.get(i), values.get(i)))
                .toList();
    }

    /** The fields, with the first ones under the names of a column list. */
    static List<Field> rename(List<Field> fields, List<String> names, String owner) {
        if (names.size() > fields.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    owner + " has " + fields.size() + " columns available but " + names.size() + " columns specified");
        }
        return Lists.concat(
                zip(names, values(fields.subList(0, names.size()))), fields.subList(names.size(), fields.size()));
    }

    ColumnDef toColumn() {
        return ColumnDef.of(name, value.type());
    }
}
