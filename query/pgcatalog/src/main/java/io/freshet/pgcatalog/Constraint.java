package io.freshet.pgcatalog;

import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ValueType;
import io.freshet.sql.rel.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A table's primary key, or a column's NOT NULL. */
record Constraint(long oid, String name, Relation table, List<Relation.Column> columns, boolean isKey) {
    /** By their OIDs. */
    static Map<Long, Constraint> all(Image image) {
        return image.once(Constraint.class, () -> {
            Map<Long, Constraint> all = new LinkedHashMap<>();
            image.relations(Relation.TABLE).flatMap(Constraint::of).forEach(each -> all.put(each.oid, each));
            return all;
        });
    }

    private static Stream<Constraint> of(Relation table) {
        return Stream.concat(
                table.liveColumns().stream()
                        .filter(column -> column.definition().notNull())
                        .map(column ->
                                new Constraint(column.oid(), nameOf(table, column), table, List.of(column), false)),
                table.indexed()
                        .filter(each -> each.index().primary())
                        .map(key ->
                                new Constraint(key.index().oid(), key.index().name(), table, key.columns(), true)));
    }

    private static String nameOf(Relation table, Relation.Column column) {
        return ValueType.of(SqlType.NAME)
                .parse(table.name() + "_" + column.name() + "_not_null")
                .text();
    }

    String definition() {
        String names = String.join(", ", Lists.map(columns, column -> Identifiers.quote(column.name())));
        return isKey ? "PRIMARY KEY (" + names + ")" : "NOT NULL " + names;
    }
}
