package io.freshet.e2e.differential;

import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** What a view holds: rows in text form, sorted, or the SQLSTATEs of its errors. */
record Answer(List<String> rows, Set<String> errors) {
    /** Values that the types say can be written in several ways are given in one of them. With no types, none is. */
    static String row(List<String> values, List<Type> types) {
        StringJoiner row = new StringJoiner(" | ", "(", ")");
        for (int i = 0; i < values.size(); i++) {
            String text = values.get(i);
            if (i < types.size() && types.get(i) == Type.TIED) {
                text = "any";
            } else if (text != null && i < types.size() && types.get(i).isLoose()) {
                ValueType type =
                        ValueType.of(SqlType.named(types.get(i).declarations.getFirst(), List.of()));
                text = type.format(type.key(type.parse(text)));
            }
            row.add(text == null ? "NULL" : text);
        }
        return row.toString();
    }

    static Answer of(List<List<String>> rows, List<Type> types) {
        return of(Lists.map(rows, values -> row(values, types)));
    }

    static Answer of(List<String> rows) {
        return new Answer(rows.stream().sorted().toList(), Set.of());
    }

    boolean isEmpty() {
        return rows.isEmpty() && errors.isEmpty();
    }

    /** PostgreSQL stops at the first error, which may be any of those that there are. */
    boolean agreesWith(Answer postgres) {
        return postgres.errors.isEmpty() ? equals(postgres) : errors.containsAll(postgres.errors);
    }

    @Override
    public String toString() {
        return errors.isEmpty()
                ? rows.size() + " rows " + rows.subList(0, Math.min(rows.size(), 30))
                : "errors " + errors;
    }
}
