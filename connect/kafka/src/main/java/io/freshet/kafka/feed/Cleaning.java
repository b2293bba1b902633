package io.freshet.kafka.feed;

import io.freshet.core.codec.Since;

/** Whether a topic is compacted, and for how long it then keeps a delete. */
@Since(8)
public record Cleaning(boolean compacts, long tombstoneMillis) {
    /** The most that the cleaner may have done, under one and then the other. */
    Cleaning or(Cleaning other) {
        if (compacts != other.compacts) {
            return compacts ? this : other;
        }
        return tombstoneMillis <= other.tombstoneMillis ? this : other;
    }
}
