package io.freshet.sinks.run;

import org.jspecify.annotations.Nullable;

/**
 * What one inspection has found in a target. A statement, a claim and the end of a load all decide by it.
 *
 * @param last whoever claimed the target last, if anybody has
 * @param intactAt the version that the progress names, if the target is still as it was left then
 */
public record Survey(
        @Nullable Holder last,
        Authorship authorship,
        @Nullable ViewVersion intactAt) {
    /** Who wrote the data that is there now. That a sink once was there says nothing of it. */
    public enum Authorship {
        /** Sinks wrote all of it, or there is none. */
        SINKS,
        /** It is the last sink's, but others may have changed it. */
        MIXED,
        /** Nothing shows that a sink wrote it. */
        OTHERS
    }

    /** Whether the last claim was this sink's. */
    public boolean isOf(Holder holder) {
        return last != null && holder.continues(last);
    }

    /**
     * The version that this holder goes on from, or null if it must load. Only the sink that was there mends what others have changed.
     *
     * @param refusal what to say of data that the holder may not delete
     */
    public @Nullable ViewVersion admit(Holder holder, String refusal) throws TargetException {
        if (authorship == Authorship.OTHERS || (authorship == Authorship.MIXED && !isOf(holder))) {
            throw TargetException.refusal(refusal);
        }
        return isOf(holder) ? intactAt : null;
    }
}
