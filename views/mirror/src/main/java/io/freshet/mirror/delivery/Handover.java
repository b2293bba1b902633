package io.freshet.mirror.delivery;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.follow.FollowedView;

/**
 * The rows that a subscriber has from a definition that is being replaced. It is sent the successor's rows less these.
 *
 * @param rows changes that add up to that definition's rows at some later point
 * @param later what changed between the subscriber's frontier and that point
 */
record Handover(long definition, Changes rows, Changes later) {
    static Handover of(FollowedView view, Filter filter, Changes later) {
        return new Handover(view.ref().id(), view.contents().candidates(filter), later);
    }

    Query differenceTo(FollowedView successor, Filter filter) {
        return new Query(filter, successor.contents().candidates(filter).plus(later), rows);
    }

    /** The definition that published a frontier, as far as one with the same columns is still kept. */
    static ViewDef publisherOf(Frontier frontier, ViewDef view, Catalog catalog) {
        ViewDef.Switch since = view.since();
        if (since == null || !since.mayHaveEarlierRows(frontier) || isPublishedTwice(frontier, view)) {
            return view;
        }
        return catalog.predecessor(view)
                .filter(earlier -> earlier.columns().equals(view.columns()))
                .map(earlier -> publisherOf(frontier, earlier, catalog))
                .orElse(view);
    }

    /** If the sources stood still over the switch, one definition's last frontier is the next one's first. */
    static boolean isPublishedTwice(Frontier frontier, ViewDef view) {
        ViewDef.Switch since = view.since();
        return since != null
                && frontier.sources().equals(view.sources())
                && since.tombstones().frontiers().contains(frontier);
    }
}
