package io.freshet.gateway.system;

import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogObject;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The session on whose behalf a system relation or function is computed.
 *
 * @param transaction gives the session's open transaction
 * @param requestMicros gives the time at which the client's current request was taken up
 */
public record Caller(
        Cluster cluster,
        User login,
        Settings settings,
        int processId,
        Supplier<Transaction> transaction,
        LongSupplier requestMicros) {
    /** The name of the only database. */
    public static final String DATABASE = CatalogObject.DATABASE.name();

    /** The one who logged in, or the role that it has set. */
    public User user() {
        return login.as(settings.role(), cluster.catalog());
    }

    List<String> searchPath() {
        return user().searchPath(catalog(), settings);
    }

    Catalog catalog() {
        return transaction.get().catalog();
    }
}
