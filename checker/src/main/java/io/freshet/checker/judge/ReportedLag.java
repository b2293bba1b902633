package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;

/**
 * How old a client was told that a frontier is.
 *
 * @param mayBeOfLater whether the view may have gone on from the frontier, by however much
 * @param notBefore the earliest monotonic time at which the gateway can have measured it
 * @param notAfter the latest
 */
public record ReportedLag(
        String client,
        Route route,
        String view,
        Frontier frontier,
        boolean mayBeOfLater,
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
