package io.freshet.gateway.system;

import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.settings.Settings;
import io.freshet.plan.Catalog;
import java.util.function.Supplier;

/**
 * The session on whose behalf a system relation or function is computed.
 *
 * @param catalogs gives the catalog as the session's transaction sees it
 */
public record Caller(Cluster cluster, User user, Settings settings, int processId, Supplier<Catalog> catalogs) {
    /** The name of the only database. */
    public static final String DATABASE = "freshet";

    Catalog catalog() {
        return catalogs.get();
    }
}
