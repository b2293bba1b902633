package io.freshet.gateway.subscribe;

import io.freshet.core.Moment;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.ViewDef;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How far a stalled view is behind, and why. */
public record Lag(String view, long millis, String waitingFor) {
    /** The lag of a view that stands at this moment, if it is stalled. */
    public static Optional<Lag> ifStalled(Cluster cluster, ViewDef view, Moment published) {
        long millis = cluster.controller().lagMillis(published);
        return millis > Cluster.STALLED_MILLIS ? of(cluster, view, published, millis) : Optional.empty();
    }

    static Optional<Lag> of(Cluster cluster, ViewDef view, @Nullable Moment published, long millis) {
        return Optional.ofNullable(
                        cluster.waitingFor(cluster.catalog().successor(view).orElse(view), published))
                .map(reason -> new Lag(view.name(), millis, reason));
    }

    public String message() {
        return "view \"" + view + "\" is " + millis + " ms behind, waiting for: " + waitingFor;
    }
}
