package io.freshet.sinks.kafka;

import org.jspecify.annotations.Nullable;

/**
 * A record to be sent.
 *
 * @param value null in a tombstone
 * @param isRepeat whether it says only what the committed records do, to undo an aborted one
 */
record Outgoing(int partition, byte[] key, byte @Nullable [] value, boolean isRepeat) {
    Outgoing repeated() {
        return new Outgoing(partition, key, value, true);
    }

    int bytes() {
        return key.length + (value == null ? 0 : value.length);
    }
}
