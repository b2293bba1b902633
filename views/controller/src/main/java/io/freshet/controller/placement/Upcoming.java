package io.freshet.controller.placement;

import io.freshet.source.BigTransaction;

/** A big transaction that has yet to commit, and that shadows compute ahead. */
public record Upcoming(String source, BigTransaction.Id id) {
    @Override
    public String toString() {
        return "transaction " + id.start() + " of " + source;
    }
}
