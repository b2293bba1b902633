package io.freshet.gateway.subscribe;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a stalled view is behind, and why.
 *
 * @param isLowerBound whether the gateway has no moment of the view, and knows only that the subscriber is this far behind
 * @param isCutOff whether the gateway hears neither the controller nor the view's store, so that another may do better
 */
public record Lag(String view, long millis, boolean isLowerBound, String waitingFor, boolean isCutOff) {
    Lag(String view, long millis, boolean isLowerBound, String waitingFor) {
        this(view, millis, isLowerBound, waitingFor, false);
    }

    Lag asCutOff() {
        return new Lag(view, millis, isLowerBound, waitingFor, true);
    }

    /** The lag of a view that stands at this moment, if it is stalled. */
    public static Optional<Lag> ifStalled(Cluster cluster, User user, ViewDef view, Moment published) {
        long millis = cluster.controller().lagMillis(published);
        return millis > Cluster.STALLED_MILLIS ? of(cluster, user, view, published, millis) : Optional.empty();
    }

    /** It may also wait for a table, or for a moment that has all its sources. */
    static Optional<Lag> ifLiveQueryStalled(Cluster cluster, User user, List<ViewDef> views, Moment reached) {
        long millis = cluster.controller().lagMillis(reached);
        return millis <= Cluster.STALLED_MILLIS
                ? Optional.empty()
                : views.stream()
                        .flatMap(view -> of(cluster, user, view, reached.restrict(view.sources()), millis).stream())
                        .findFirst()
                        .or(() -> Optional.of(new Lag(
                                views.getFirst().name(),
                                millis,
                                true,
                                "a moment at which all that the live query reads can be read")));
    }

    static Lag ofSlowed(Cluster cluster, ViewDef view, Moment served) {
        return new Lag(
                view.name(),
                cluster.controller().lagMillis(served),
                true,
                "its turn, since no index serves its filter and such filters have used up their budget");
    }

    static Optional<Lag> of(Cluster cluster, User user, ViewDef view, @Nullable Moment published, long millis) {
        return Optional.ofNullable(
                        cluster.waitingFor(cluster.catalog().successor(view).orElse(view), published))
                .map(reason -> new Lag(view.name(), millis, published == null, user.sees(cluster.catalog(), reason)));
    }

    public String message() {
        String form = isLowerBound
                ? "this subscription to view \"%s\" is at least %s ms behind, waiting for: %s"
                : "view \"%s\" is %s ms behind, waiting for: %s";
        return form.formatted(view, millis, waitingFor);
    }
}
