package io.freshet.sql.bound;

import io.freshet.catalog.Catalog;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The relations and functions that the caller computes itself. One-off statements may use them, but views may not. A
 * name written without a schema is looked up in {@code pg_catalog}.
 */
public interface SystemObjects {
    SystemObjects NONE = new SystemObjects() {};

    /** The columns of a relation such as {@code freshet.views}. It is read by a {@code Plan.SystemScan}. */
    default Optional<List<ColumnDef>> relation(String schema, String name) {
        return Optional.empty();
    }

    /** The OID under which {@code pg_class} lists a relation, if it does. */
    default OptionalLong oidOf(String schema, String name) {
        return OptionalLong.empty();
    }

    /** The same for a table or view of the catalog's, or 0 if there is no such list. */
    default long oidOf(Catalog catalog, long relation) {
        return 0;
    }

    /** A function for FROM, such as {@code freshet.changes}. It is read by a {@code Plan.SystemScan}. */
    default Optional<TableFunction> tableFunction(String schema, String name, int arguments) {
        return Optional.empty();
    }

    /**
     * A function whose value the session knows, such as {@code version} or {@code current_setting}. Keywords such as
     * {@code current_user} are functions without arguments. Each use becomes a {@link SessionCall}.
     */
    default Optional<SessionFunction> function(String schema, String name, int arguments) {
        return Optional.empty();
    }

    /**
     * The overloads of a function that reads the catalog, and may be applied to each row. A cast to {@code regclass} or
     * {@code regclass[]} is a function of that name.
     */
    default List<CatalogFunction> catalogFunctions(String schema, String name) {
        return List.of();
    }

    record TableFunction(List<SqlType> parameters, List<ColumnDef> columns) {}

    /**
     * What a function of the session takes and gives.
     *
     * @param acts whether it has an effect outside the session, and so must be called only if a row needs it
     */
    record SessionFunction(List<SqlType> parameters, SqlType result, boolean acts) {}

    /**
     * One overload of a function of the catalog.
     *
     * @param signature names the overload in a call, as in {@code pg_get_viewdef(oid, bool)}
     */
    record CatalogFunction(String signature, List<SqlType> parameters, SqlType result) {}
}
