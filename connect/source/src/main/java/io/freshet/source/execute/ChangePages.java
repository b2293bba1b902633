package io.freshet.source.execute;

import io.freshet.source.log.Changes;

/** What a workspace changes, a page at a time, with the old rows. A row that ends as it began is left out. */
public interface ChangePages {
    boolean hasMore();

    /** Whether the next page can be had only when a {@linkplain Helpers helper} has finished. */
    default boolean isWaiting() {
        return false;
    }

    /** Visits the next few hundred changes. The visitor must not change the tables. */
    void nextPage(Changes.Visitor visitor);
}
