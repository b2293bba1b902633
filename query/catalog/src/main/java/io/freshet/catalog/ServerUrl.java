package io.freshet.catalog;

import java.util.Map;

/**
 * How to log in to one server.
 *
 * @param sealedPassword encrypted with the cluster's secret, which the catalog does not hold
 * @param parameters those of the URL, such as {@code sslmode}
 */
public record ServerUrl(
        String host, int port, String database, String user, String sealedPassword, Map<String, String> parameters) {
    /** Whether a parameter's value is encrypted too. */
    public static boolean isSealed(String parameter) {
        return parameter.contains("password");
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
