package io.freshet.gateway.subscribe;

import io.freshet.core.Moment;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.ViewDef;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a stalled view is behind, and why.
 *
 * @param millis null if this gateway has no moment of the view to measure from
 */
public record Lag(String view, @Nullable Long millis, String waitingFor) {
    /** The lag of a view that stands at this moment, if it is stalled. */
    public static Optional<Lag> ifStalled(Cluster cluster, User user, ViewDef view, Moment published) {
        long millis = cluster.controller().lagMillis(published);
        return millis > Cluster.STALLED_MILLIS ? of(cluster, user, view, published, millis) : Optional.empty();
    }

    static Optional<Lag> of(
            Cluster cluster, User user, ViewDef view, @Nullable Moment published, @Nullable Long millis) {
        return Optional.ofNullable(
                        cluster.waitingFor(cluster.catalog().successor(view).orElse(view), published))
                .map(reason -> new Lag(view.name(), millis, user.sees(cluster.catalog(), reason)));
    }

    public String message() {
        return "view \"" + view + "\" is " + (millis == null ? "behind by an unknown time" : millis + " ms behind")
                + ", waiting for: " + waitingFor;
    }
}
