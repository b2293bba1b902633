package io.freshet.gateway.subscribe;

import io.freshet.gateway.net.Output;
import io.freshet.mirror.Update;

/**
 * How updates are written to a socket. An update is written in pieces, so that a big one is never encoded all at once.
 */
public interface UpdateFormat {
    /** Equal for two formats exactly when they write the same bytes for the same update. */
    Object key();

    /**
     * The bytes for one batch of the update's changes. The last piece also closes the frontier, and an update without
     * changes has only that one.
     */
    byte[] encode(Update update, int piece);

    static int pieces(Update update) {
        return Math.max(1, update.changes().size());
    }

    /** Asked once a piece has been written. A format may cut a heavy update in its own way. */
    default boolean endsWith(Update update, int piece) {
        return piece == pieces(update) - 1;
    }

    /** Writes what a stream has in place of the start of its first bytes, and says how many of those that stands for. */
    default int open(byte[] first, Output output) {
        return 0;
    }

    /** Hears that its stream has ended with only some pieces of an update written. */
    default void onCutShort() {}

    /** Whether it has heard that. Only formats that must not be followed by an error then need to say. */
    default boolean isCutShort() {
        return false;
    }

    /** Whether the update is to be encoded off the loop, and for this reader alone. */
    default boolean isHeavy(Update update) {
        return update.isStreamed();
    }
}
