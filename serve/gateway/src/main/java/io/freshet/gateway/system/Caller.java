package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.core.SqlException;
import io.freshet.gateway.activity.Activity;
import io.freshet.gateway.activity.SessionDirectory;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.pgcatalog.Sheet;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The session on whose behalf a system relation or function is computed.
 *
 * @param transaction gives the session's open transaction
 * @param requestMicros gives the time at which the client's current request was taken up
 * @param session null for a request over HTTP
 */
public record Caller(
        Cluster cluster,
        User login,
        Settings settings,

        Supplier<Transaction> transaction,
        LongSupplier requestMicros,
        @Nullable Own session) {
    /** What only the session itself can do. */
    public interface Own {
        SessionDirectory directory();

        Activity activity();

        void warn(String message);

        void listPreparedStatements(Sheet sheet);

        void listCursors(Sheet sheet);
    }

    /** The name of the only database. */
    public static final String DATABASE = CatalogObject.DATABASE.name();

    /** The one who logged in, or the role that it has set. */
    public User user() {
        return login.as(settings.role(), cluster.catalog());
    }

    Own own() {
        if (session == null) {
            throw SqlException.unsupported("over HTTP, a view that asks about its session");
        }
        return session;
    }

    SessionDirectory directory() {
        return own().directory();
    }

    public Activity activity() {
        return own().activity();
    }

    List<String> searchPath() {
        return user().searchPath(catalog(), settings);
    }

    Catalog listedCatalog() {
        return session == null ? catalog() : transaction.get().listedCatalog().withCommittedViews();
    }

    Catalog catalog() {
        return (session == null ? cluster.catalog() : transaction.get().catalog()).withCommittedViews();
    }
}
