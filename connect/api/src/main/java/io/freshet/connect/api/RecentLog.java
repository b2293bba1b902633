package io.freshet.connect.api;

import java.util.OptionalLong;
import java.util.function.Predicate;

/** The end of a source's log, in which {@link ProbeReadings} are found. Its commits are those that changed a table. */
public interface RecentLog {
    interface CommitTest {
        /** The id is as the stream gave it. */
        boolean passes(long position, int id);
    }

    Standing standing();

    /** What was last reported. */
    SourceStatus status();

    /** Whether a commit in {@code (after, upto]} passes. Capture refuses a finding that is older than the commits which it remembers. */
    boolean anyCommit(long after, long upto, CommitTest test);

    /**
     * The position of a reading that the log has passed, if that is still known: that of the last cursor which the reading has all
     * of, or of the last commit in a row after it that the reading has.
     */
    OptionalLong lastWithin(Predicate<Cursor> hasAll, CommitTest has);
}
