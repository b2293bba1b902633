package io.freshet.gateway.system;

import io.freshet.expr.function.Identifiers;
import io.freshet.plan.Catalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view or a primary key's index, as PostgreSQL's catalogs show it.
 *
 * @param kind {@code relkind}
 * @param key the places of the primary key's columns; none for a view
 * @param definition a view's query
 */
record Relation(
        long oid,
        char kind,
        String schema,
        String name,
        List<ColumnDef> columns,
        List<Integer> key,
        @Nullable String definition,
        List<String> accessList) {
    static final char TABLE = 'r';
    static final char VIEW = 'm';
    static final char INDEX = 'i';

    /** Views, and only views, have OIDs from here on. They are all that the search path finds. */
    static final long FIRST_VIEW_OID = 1L << 30;

    private static final long FIRST_TABLE_OID = 1L << 29;

    /** One column of a relation, numbered from 1. */
    record Attribute(Relation relation, int number, ColumnDef column) {}

    /** The tables and views that the caller may use. */
    static List<Relation> of(Caller caller) {
        Catalog catalog = caller.catalog();
        Set<Long> taken = new HashSet<>();
        List<Relation> all = new ArrayList<>();
        for (TableDef table : caller.user().tables(catalog)) {
            long oid = oid(FIRST_TABLE_OID, table.id(), taken);
            all.add(new Relation(
                    oid,
                    TABLE,
                    table.source(),
                    table.name(),
                    table.visibleColumns(),
                    table.primaryKey().stream()
                            .map(table.visiblePlaces()::indexOf)
                            .toList(),
                    null,
                    RoleCatalog.accessList(caller, table.id())));
        }
        for (ViewDef view : caller.user().views(catalog)) {
            List<ColumnDef> columns = view.columns().stream()
                    .map(column -> ColumnDef.of(column.name(), column.type()))
                    .toList();
            long oid = oid(FIRST_VIEW_OID, view.relation(), taken);
            all.add(new Relation(
                    oid,
                    VIEW,
                    Catalog.VIEW_SCHEMA,
                    view.name(),
                    columns,
                    List.of(),
                    view.sql(),
                    RoleCatalog.accessList(caller, view.relation())));
        }
        return all;
    }

    static List<Relation> tables(Caller caller) {
        return of(caller).stream().filter(relation -> relation.kind == TABLE).toList();
    }

    static List<Relation> views(Caller caller) {
        return of(caller).stream().filter(relation -> relation.kind == VIEW).toList();
    }

    static List<Relation> withIndexes(Caller caller) {
        List<Relation> all = of(caller);
        all.addAll(all.stream()
                .filter(relation -> relation.kind == TABLE)
                .map(Relation::index)
                .toList());
        return all;
    }

    static List<Attribute> attributes(Caller caller) {
        return of(caller).stream()
                .flatMap(relation -> IntStream.range(0, relation.columns.size())
                        .mapToObj(i -> new Attribute(relation, i + 1, relation.columns.get(i))))
                .toList();
    }

    /** An OID comes from the id, so it stays the same between a client's queries. The odd one after it is the index's. */
    private static long oid(long first, long id, Set<Long> taken) {
        long oid = first + 2 * (id % (FIRST_TABLE_OID / 4));
        while (!taken.add(oid)) {
            oid += 2;
        }
        return oid;
    }

    /** A table's primary key. The constraint has the same name and OID. */
    Relation index() {
        return new Relation(oid + 1, INDEX, schema, name + "_pkey", List.of(), List.of(), null, List.of());
    }

    List<Integer> keyNumbers() {
        return key.stream().map(place -> place + 1).toList();
    }

    /** The key's columns as SQL lists them. */
    String keyList() {
        return key.stream()
                .map(place -> Identifiers.quote(columns.get(place).name()))
                .collect(Collectors.joining(", "));
    }

    /** The name as a statement would write it. */
    String qualifiedName() {
        return (kind == VIEW ? "" : Identifiers.quote(schema) + ".") + Identifiers.quote(name);
    }
}
