package io.freshet.controller.placement;

import io.freshet.core.Moment;
import io.freshet.core.codec.Tag;

/** How far a key range has come with its run's part in a big transaction. */
public sealed interface Readiness {
    /** The answer to {@link Part.Save}: the range's latest try at a checkpoint, and whether it has that one. */
    @Tag(1)
    record Saved(long request, Moment moment, boolean isWhole) implements Readiness {}

    /**
     * A shadow that has yet to compute the seal. Only range 0 knows the last two.
     *
     * @param through the sequence number up to which it has read the pieces
     * @param lastPieceAt the version of the step that read the last piece, or {@code Long.MAX_VALUE}
     * @param mirrored the version up to which the mirrors have its difference
     * @param isLevel whether the stores' drafts are as recent as the holder's steps need to be
     */
    @Tag(2)
    record Ahead(long through, long lastPieceAt, long mirrored, boolean isLevel) implements Readiness {}

    /** It has computed the seal, and is a run like any other from now on. */
    @Tag(3)
    record Sealed() implements Readiness {}
}
