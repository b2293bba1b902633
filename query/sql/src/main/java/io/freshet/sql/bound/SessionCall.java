package io.freshet.sql.bound;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A call that the session answers once for each execution.
 *
 * @param arguments they read no column, but may read parameters and earlier calls
 * @param seesAllRows whether it stands in a plain view from whose owner no other view hides a row
 */
public record SessionCall(String schema, String name, List<Expr> arguments, SqlType type, boolean seesAllRows) {
    public SessionCall(String schema, String name, List<Expr> arguments, SqlType type) {
        this(schema, name, arguments, type, false);
    }
    /** Gives the handle through which rows call the functions of the catalog. */
    public static final String CATALOG = "$catalog";

    /** Gives the handle through which rows ask for calls that the session makes only once the result turns out to need them. */
    public static final String ON_DEMAND = "$on_demand";

    /** Whether it only reads the catalog, and so gives the same throughout a statement. */
    public boolean readsCatalog() {
        return name.equals(CATALOG) || name.endsWith(")");
    }
}
