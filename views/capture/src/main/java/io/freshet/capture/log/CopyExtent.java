package io.freshet.capture.log;

import java.util.Collection;

/**
 * How far some copies have come.
 *
 * @param share of their addresses that have been read, from 0 to 1
 */
public record CopyExtent(long rows, double share) {
    /** A segment that has yet to be measured counts as an average one. */
    public static CopyExtent of(Collection<PartCopy> copies) {
        long rows = 0;
        double read = 0;
        double left = 0;
        int segments = 0;
        int measured = 0;
        for (PartCopy copy : copies) {
            rows += copy.rows();
            read += (double) copy.read();
            left += (double)
                    copy.done().values().stream().mapToLong(Spans::missing).sum();
            segments += copy.part().segments().size();
            measured += copy.done().size();
        }
        return new CopyExtent(rows, read / Math.max(1, read + left) * measured / Math.max(1, segments));
    }

    /** An estimate, or 0 if there is none yet. */
    long rowsToCome() {
        return share == 0 ? 0 : (long) (rows / share) - rows;
    }
}
