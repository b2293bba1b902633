package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;

/**
 * How old a client was told that a frontier is.
 *
 * @param orUpTo the same frontier, or if the report may be about a later one, the latest
 * @param notBefore the earliest monotonic time at which the gateway can have measured it
 * @param notAfter the latest
 */
public record ReportedLag(
        String client,
        Route route,
        String view,
        Frontier frontier,
        Frontier orUpTo,
        long millis,
        long notBefore,
        long notAfter) {
    /** Where a lag is given. */
    public enum Route {
        SETTING,
        HTTP_READ,
        CATALOG,
        SQL_NOTICE,
        HTTP_EVENT
    }

    @Override
    public String toString() {
        return "%s was told by %s that %s at %s is %,d ms behind".formatted(client, route, view, frontier, millis);
    }
}
