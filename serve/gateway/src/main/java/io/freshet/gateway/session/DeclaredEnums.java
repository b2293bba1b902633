package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.gateway.wire.Backend;
import io.freshet.sql.bind.EnumParameters;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what has become of the enums that a session has declared for parameters. Only columns say what labels they have. */
final class DeclaredEnums {
    /** Two sources' enums may look the same, and differ only in their labels' ids. */
    private record Version(SqlType type, List<Long> ids) {}

    /** By the ids of its labels, the source of each enum that has been declared. */
    private final Map<List<Long>, String> sources = new HashMap<>();

    private final Map<Version, SqlType> found = new HashMap<>();
    private WeakReference<@Nullable Catalog> searched = new WeakReference<>(null);

    /** Call it when a statement is prepared with these types. */
    void note(List<SqlType> declared, Catalog catalog) {
        for (SqlType type : declared) {
            if (type.scalar().detail() instanceof TypeDetail.Enumeration labels && !sources.containsKey(labels.ids())) {
                catalog.followed().stream()
                        .filter(source -> versionOf(labels, ofSource(source.name(), catalog))
                                .isPresent())
                        .findFirst()
                        .ifPresent(source -> sources.put(labels.ids(), source.name()));
            }
        }
    }

    /** These types, as the catalog has them. It gives 0A000 if that can't be told. */
    @SuppressWarnings("ReferenceEquality") // Two transactions' uncommitted catalogs may have the same version.
    List<SqlType> latest(List<SqlType> declared, Catalog catalog) {
        if (searched.get() != catalog) {
            found.clear();
            searched = new WeakReference<>(catalog);
        }
        return declared.stream()
                .map(type -> type.scalar().detail() instanceof TypeDetail.Enumeration old
                                && !EnumParameters.isByName(type)
                        ? type.withDetail(found.computeIfAbsent(
                                        new Version(type.scalar(), old.ids()), _ -> find(type.scalar(), old, catalog))
                                .detail())
                        : type)
                .toList();
    }

    private SqlType find(SqlType type, TypeDetail.Enumeration old, Catalog catalog) {
        // After a RESYNC the labels have other ids.
        String source = sources.get(old.ids());
        Stream<SqlType> namesakes =
                source == null ? Stream.empty() : ofSource(source, catalog).filter(other -> other.oid() == type.oid());
        return versionOf(old, ofTables(catalog))
                .or(namesakes::findFirst)
                .or(() -> versionOf(old, ofViews(catalog)))
                .orElseThrow(Backend.STALE_PLAN::toException);
    }

    private static Optional<SqlType> versionOf(TypeDetail.Enumeration old, Stream<SqlType> types) {
        return types.filter(type -> old.isVersionOf(type.detail())).findFirst();
    }

    private static Stream<SqlType> ofTables(Catalog catalog) {
        return catalog.followed().stream().flatMap(source -> ofSource(source.name(), catalog));
    }

    private static Stream<SqlType> ofSource(String source, Catalog catalog) {
        return catalog.followed(source).stream()
                .flatMap(_ -> catalog.tablesOf(source).stream())
                .flatMap(table -> table.visibleColumns().stream())
                .map(column -> column.type().scalar());
    }

    private static Stream<SqlType> ofViews(Catalog catalog) {
        return catalog.views().stream()
                .flatMap(view -> view.columns().stream())
                .map(column -> column.type().scalar());
    }
}
