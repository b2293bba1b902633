package io.freshet.mirror;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.expr.Expr;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to subscribe to.
 *
 * @param filter as {@link Mirror} describes it
 * @param after a frontier that the view has published, to get only what changed since; null for the whole contents
 * @param atLeast what the first frontier must cover; entries for other sources are ignored
 * @param progressInterval the time between frontiers that change no row; zero sends every one
 */
public record SubscriptionRequest(
        ViewDef view, Expr filter, @Nullable Frontier after, Frontier atLeast, Duration progressInterval, Steps steps) {
    /** What a subscriber needs to know of the steps between its updates. */
    public enum Steps {
        /** Nothing: they may be merged. */
        MERGED,

        /** Each that changes its rows is an update of its own. Where that can't be, the stream ends with 72000. */
        EVERY,

        /** They may be merged, but {@link Subscription#reached} and {@link Update#isUnbroken} tell where none was. */
        TRACKED
    }

    public SubscriptionRequest(
            ViewDef view, Expr filter, @Nullable Frontier after, Frontier atLeast, Duration progressInterval) {
        this(view, filter, after, atLeast, progressInterval, Steps.MERGED);
    }
}
