package io.freshet.pgcatalog;

import io.freshet.catalog.QualifiedName;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The relations of {@code pg_catalog} and {@code information_schema}, and their columns. */
public final class SystemTables {
    private static final Map<QualifiedName, Relation> BY_NAME = new LinkedHashMap<>();
    private static final Map<Long, Relation> BY_OID = new HashMap<>();

    static {
        for (Facts.Fact fact : Facts.of("relations")) {
            List<Relation.Column> columns = new ArrayList<>();
            for (String column : fact.text("columns").split(" ", -1)) {
                String[] parts = column.split("[:!]", -1);
                long type = Long.parseLong(parts[1]);
                columns.add(new Relation.Column(
                        columns.size() + 1,
                        new ColumnDef(parts[0], Types.standIn(type), column.endsWith("!"), null),
                        type,
                        0,
                        false));
            }
            Relation relation = new Relation(
                    0,
                    fact.oid(),
                    fact.text("relkind").charAt(0),
                    fact.text("schema"),
                    fact.text("relname"),
                    columns,
                    List.of());
            BY_NAME.put(relation.qualifiedName(), relation);
            BY_OID.put(relation.oid(), relation);
        }
    }

    private SystemTables() {}

    public static Optional<List<ColumnDef>> columnsOf(String schema, String name) {
        return find(new QualifiedName(schema, name))
                .map(relation -> Lists.map(relation.columns(), Relation.Column::definition));
    }

    public static OptionalLong oidOf(String schema, String name) {
        return find(new QualifiedName(schema, name)).stream()
                .mapToLong(Relation::oid)
                .findAny();
    }

    static Collection<Relation> all() {
        return BY_NAME.values();
    }

    static Optional<Relation> find(QualifiedName name) {
        return Optional.ofNullable(BY_NAME.get(name));
    }

    static Optional<Relation> find(long oid) {
        return Optional.ofNullable(BY_OID.get(oid));
    }

    /** The names in {@code pg_catalog} all start with {@code pg_}, and no others do. */
    static Relation named(String name) {
        return find(new QualifiedName(name.startsWith("pg_") ? Schemas.SYSTEM : Schemas.STANDARD, name))
                .orElseThrow();
    }

    static long oid(String name) {
        return named(name).oid();
    }
}
