package io.freshet.gateway.system;

import io.freshet.expr.function.Identifiers;
import io.freshet.plan.Catalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.IndexDef;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.sql.print.QueryText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view or an index, as PostgreSQL's catalogs show it.
 *
 * @param kind {@code relkind}
 *
 * @param query gives a view's
 */
record Relation(
        long id,
        long oid,
        char kind,
        String schema,
        String name,
        List<ColumnDef> columns,
        Supplier<@Nullable String> query,
        List<String> accessList,
        List<Index> indexes) {
    static final char TABLE = 'r';
    static final char VIEW = 'm';
    static final char PLAIN_VIEW = 'v';
    static final char INDEX = 'i';

    /** Views and their indexes, and nothing else, have OIDs from here on.  */
    static final long FIRST_VIEW_OID = 1L << 30;

    private static final long FIRST_TABLE_OID = 1L << 29;

    /** A table's primary key, whose constraint has the same name and OID, or an index on a view. */
    record Index(long id, long oid, String name, boolean primary, List<SortKey> keys) {}

    /** An index with the relation that it is on. */
    record Indexed(Relation on, Index index) {
        Relation asRelation() {
            return new Relation(
                    index.id, index.oid, INDEX, on.schema, index.name, List.of(), () -> null, List.of(), List.of());
        }

        List<Integer> keyNumbers() {
            return index.keys.stream().map(key -> key.column() + 1).toList();
        }

        /** {@code indoption}. */
        List<Integer> options() {
            return index.keys.stream()
                    .map(key -> (key.descending() ? 1 : 0) + (key.nullsFirst() ? 2 : 0))
                    .toList();
        }

        /** The key's columns as SQL lists them. */
        String keyList() {
            return index.keys.stream().map(this::describe).collect(Collectors.joining(", "));
        }

        String definition() {
            return "CREATE " + (index.primary ? "UNIQUE " : "") + "INDEX " + Identifiers.quote(index.name) + " ON "
                    + Identifiers.quote(on.schema) + "." + Identifiers.quote(on.name) + " USING btree (" + keyList()
                    + ")";
        }

        private String describe(SortKey key) {
            return new IndexDef.Key(on.columns.get(key.column()).name(), key.descending(), key.nullsFirst()).toSql();
        }
    }

    /** One column of a relation, numbered from 1. */
    record Attribute(Relation relation, int number, ColumnDef column) {}

    /** The tables and views that the caller may use. */
    static List<Relation> of(Caller caller) {
        Catalog catalog = caller.catalog();
        Set<Long> taken = new HashSet<>();
        List<Relation> all = new ArrayList<>();
        for (TableDef table : caller.user().tables(catalog)) {
            long oid = oid(FIRST_TABLE_OID, catalog.relationOf(table), taken);
            List<SortKey> key = table.primaryKey().stream()
                    .map(place -> SortKey.ascending(table.visiblePlaces().indexOf(place)))
                    .toList();
            all.add(new Relation(
                    catalog.relationOf(table),
                    oid,
                    TABLE,
                    table.source(),
                    table.name(),
                    table.visibleColumns(),
                    () -> null,
                    RoleCatalog.accessList(caller, catalog.relationOf(table)),
                    key.isEmpty() ? List.of() : List.of(new Index(0, oid + 1, table.keyConstraint(), true, key))));
        }
        for (ViewDef view : caller.user().views(catalog)) {
            List<ColumnDef> columns = view.columns().stream()
                    .map(column -> ColumnDef.of(column.name(), column.type()))
                    .toList();
            long oid = oid(FIRST_VIEW_OID, view.relation(), taken);
            List<Index> indexes = catalog.indexesOf(view).stream()
                    .map(index -> new Index(
                            index.id(), oid(FIRST_VIEW_OID, index.id(), taken), index.name(), false, index.order(view)))
                    .toList();
            all.add(new Relation(
                    view.relation(),
                    oid,
                    VIEW,
                    view.qualifiedName().schema(),
                    view.qualifiedName().name(),
                    columns,
                    () -> QueryText.of(view, catalog),
                    RoleCatalog.accessList(caller, view.relation()),
                    indexes));
        }
        for (InlinedDef view : catalog.inlined()) {
            if (view instanceof InlinedDef.PlainView && caller.user().mayUse(catalog, view.id())) {
                all.add(new Relation(
                        view.id(),
                        oid(FIRST_VIEW_OID, view.id(), taken),
                        PLAIN_VIEW,
                        view.name().schema(),
                        view.name().name(),
                        view.columns(),
                        () -> QueryText.of(view, catalog),
                        RoleCatalog.accessList(caller, view.id()),
                        List.of()));
            }
        }
        return all;
    }

    @Nullable
    String definition() {
        return query.get();
    }

    static List<Relation> ofKind(char kind, Caller caller) {
        return of(caller).stream().filter(relation -> relation.kind == kind).toList();
    }

    static List<Relation> withIndexes(Caller caller) {
        return of(caller).stream()
                .flatMap(relation ->
                        Stream.concat(Stream.of(relation), relation.indexed().map(Indexed::asRelation)))
                .toList();
    }

    static List<Indexed> allIndexes(Caller caller) {
        return of(caller).stream().flatMap(Relation::indexed).toList();
    }

    static List<Indexed> primaryKeys(Caller caller) {
        return allIndexes(caller).stream().filter(each -> each.index.primary).toList();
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

    Stream<Indexed> indexed() {
        return indexes.stream().map(index -> new Indexed(this, index));
    }

    /** Whether its name alone stands for it. */
    boolean isVisible(Caller caller) {
        List<String> path = caller.searchPath();
        return path.contains(schema)
                && path.subList(0, path.indexOf(schema)).stream()
                        .noneMatch(earlier -> caller.catalog()
                                .relationNamed(new QualifiedName(earlier, name))
                                .isPresent());
    }

    /** The name as a statement would write it. */
    String qualifiedName(Caller caller) {
        return isVisible(caller) ? Identifiers.quote(name) : new QualifiedName(schema, name).quoted();
    }
}
