package io.freshet.capture.log;

import io.freshet.connect.api.Origin;
import io.freshet.core.codec.Tag;
import java.util.List;

/**
 * A change of what the log knows of its tables, all at once.
 *
 * @param snapshot the one that is under way from now on
 * @param soundFrom no earlier position is taken for a moment
 * @param ended ids of copies
 */
public record Revision(Origin origin, Snapshot snapshot, long soundFrom, List<PartCopy> started, List<Long> ended) {
    /** A copy of all the tables, during which there is no moment. */
    public enum Snapshot {
        @Tag(1)
        NONE,
        @Tag(2)
        FIRST,
        /** An operator has asked for it, so it may be of any history. */
        @Tag(3)
        ASKED,
        /** It continues the history that views have shown. */
        @Tag(4)
        NEEDED
    }
}
