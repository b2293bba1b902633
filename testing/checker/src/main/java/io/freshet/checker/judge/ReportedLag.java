package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;

/**
 * How old a client was told that a frontier is.
 *
 * @param latest how far the view can have gone on from the frontier by then
 * @param notBefore the earliest monotonic time at which the gateway can have measured it
 * @param notAfter the latest
 */
public record ReportedLag(
        String client,
        Route route,
        String view,
        Frontier frontier,
        Frontier latest,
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

    /** The same report, for a view that may have reached this frontier when it was made. */
    public ReportedLag upTo(Frontier reached) {
        return new ReportedLag(client, route, view, frontier, reached, millis, notBefore, notAfter);
    }

    @Override
    public String toString() {
        return "%s was told by %s that %s at %s is %,d ms behind".formatted(client, route, view, frontier, millis);
    }
}
