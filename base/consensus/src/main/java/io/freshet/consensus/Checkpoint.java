package io.freshet.consensus;

import io.freshet.core.storage.DiskMap;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A state machine's state at one instant, read out in pieces. */
public interface Checkpoint {
    /** Returns the next piece, ideally of a megabyte or less, or null after the last. */
    byte @Nullable [] nextPiece();

    /**
     * Whether {@link #nextPiece} reads nothing that the loop changes. If so it is called off the loop, one call at a
     * time. Otherwise it is called on the loop between other events, and should take about a millisecond.
     */
    default boolean isThreadSafe() {
        return false;
    }

    /** The maps on disk that the pieces refer to, by index. They are saved with the pieces. */
    default List<DiskMap> maps() {
        return List.of();
    }

    /** Called on the loop when no more pieces are wanted, whether or not all were read. */
    default void close() {}

    /** A checkpoint of a small state that is already encoded. */
    static Checkpoint of(byte[]... pieces) {
        Iterator<byte[]> remaining = List.of(pieces).iterator();
        return () -> remaining.hasNext() ? remaining.next() : null;
    }
}
