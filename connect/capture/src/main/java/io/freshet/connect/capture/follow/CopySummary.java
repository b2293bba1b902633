package io.freshet.connect.capture.follow;

import io.freshet.connect.capture.log.PartCopy;
import io.freshet.connect.capture.log.Spans;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** How far the copies that are under way have come. */
record CopySummary(long rows, int percent, List<String> troubles) {
    static final CopySummary NONE = new CopySummary(0, 0, List.of());

    /** A segment that has yet to be measured counts as an average one. */
    static CopySummary of(Collection<CopyJob> jobs, LongFunction<String> names) {
        long rows = 0;
        double read = 0;
        double left = 0;
        int segments = 0;
        int measured = 0;
        Set<String> troubles = new LinkedHashSet<>();
        for (CopyJob job : jobs) {
            PartCopy copy = job.copy;
            rows += copy.rows();
            read += (double) copy.read();
            left += (double)
                    copy.done().values().stream().mapToLong(Spans::missing).sum();
            segments += copy.part().segments().size();
            measured += copy.done().size();
            if (job.trouble != null) {
                troubles.add("table " + names.apply(copy.tableId()) + " could not be copied, and will be tried again: "
                        + job.trouble);
            }
        }
        return new CopySummary(
                rows,
                (int) (100 * read / Math.max(1, read + left) * measured / Math.max(1, segments)),
                List.copyOf(troubles));
    }
}
