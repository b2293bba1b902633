package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.plan.ColumnDef;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An enum's OID comes from its name, and the catalogs list it in {@code public}. If a later source has another of that name, they list
 * that one in its source's schema, with an OID of its own, which results and parameters carry too.
 */
public final class EnumNamesakes {
    /** No schema of PostgreSQL's has it in its name, so no other enum's OID is made from the same text. */
    private static final String MARK = "\0";

    /** Those that the last result needed, since finding them takes a pass over the followed columns. */
    private static volatile @Nullable EnumNamesakes kept;

    private final WeakReference<@Nullable Catalog> searched;

    /** By the id of each of their labels, the sources of those that are listed apart. */
    private final Map<Long, String> sources = new HashMap<>();

    EnumNamesakes(Catalog catalog) {
        searched = new WeakReference<>(catalog);
        Map<Integer, Enumeration> firsts = new HashMap<>();
        for (SourceDef source : catalog.followed()) {
            catalog.tablesOf(source.name()).stream()
                    .flatMap(table -> table.visibleColumns().stream())
                    .map(column -> column.type().scalar())
                    .forEach(type -> {
                        if (type.detail() instanceof Enumeration own
                                && !firsts.computeIfAbsent(type.oid(), _ -> own).equals(own)) {
                            own.ids().forEach(id -> sources.put(id, source.name()));
                        }
                    });
        }
    }

    /** A result's columns, with the types that a client is told of. */
    public static List<ColumnDef> told(List<ColumnDef> columns, Catalog catalog) {
        for (ColumnDef column : columns) {
            if (column.type().scalar().detail() instanceof Enumeration) {
                return of(catalog).listed(columns);
            }
        }
        return columns;
    }

    /** The OID that a client is told of. */
    public static int oidOf(SqlType type, Catalog catalog) {
        return (type.scalar().detail() instanceof Enumeration ? of(catalog).listed(type) : type).oid();
    }

    @SuppressWarnings("ReferenceEquality") // A catalog never changes, and comparing two would cost more than the pass.
    private static EnumNamesakes of(Catalog catalog) {
        EnumNamesakes found = kept;
        if (found == null || found.searched.get() != catalog) {
            found = new EnumNamesakes(catalog);
            kept = found;
        }
        return found;
    }

    /** The source in whose schema a type of {@link #listed} columns is, if it is not in {@code public}. */
    static Optional<String> sourceOf(SqlType type) {
        return type.scalar().detail() instanceof Enumeration own && own.schema().contains(MARK)
                ? Optional.of(own.schema().substring(0, own.schema().indexOf(MARK)))
                : Optional.empty();
    }

    /** A type of {@link #listed} columns, as plans have it. */
    static SqlType inPlans(SqlType type) {
        return type.scalar().detail() instanceof Enumeration own && own.schema().contains(MARK)
                ? type.withDetail(new Enumeration(
                        own.schema().substring(own.schema().indexOf(MARK) + 1), own.name(), own.labels(), own.ids()))
                : type;
    }

    /** The columns, with the types that the catalogs give them. */
    List<ColumnDef> listed(List<ColumnDef> columns) {
        return sources.isEmpty() ? columns : columns.stream().map(this::listed).toList();
    }

    private ColumnDef listed(ColumnDef column) {
        return new ColumnDef(column.name(), listed(column.type()), column.notNull(), column.defaultValue());
    }

    private SqlType listed(SqlType type) {
        if (!(type.scalar().detail() instanceof Enumeration own)) {
            return type;
        }
        return own.ids().stream()
                .filter(sources::containsKey)
                .findFirst()
                .map(id -> type.withDetail(
                        new Enumeration(sources.get(id) + MARK + own.schema(), own.name(), own.labels(), own.ids())))
                .orElse(type);
    }
}
