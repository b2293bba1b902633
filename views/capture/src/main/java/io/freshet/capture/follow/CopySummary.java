package io.freshet.capture.follow;

import io.freshet.capture.log.CopyExtent;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** How far the copies that are under way have come. */
record CopySummary(long rows, int percent, List<String> troubles) {
    static final CopySummary NONE = new CopySummary(0, 0, List.of());

    static CopySummary of(Collection<CopyJob> jobs, LongFunction<String> names, long now) {
        CopyExtent extent = CopyExtent.of(jobs.stream().map(job -> job.copy).toList());
        Set<String> troubles = new LinkedHashSet<>();
        for (CopyJob job : jobs) {
            String trouble = job.writers != null && job.writers.trouble != null ? job.writers.trouble : job.trouble;
            if (trouble != null) {
                troubles.add("table " + names.apply(job.copy.tableId())
                        + " could not be copied, and will be tried again: " + trouble);
            } else if (job.writers != null && job.writers.isLong(now)) {
                troubles.add("table " + names.apply(job.copy.tableId())
                        + " will be copied once the transactions that were open on it have ended");
            }
        }
        return new CopySummary(extent.rows(), (int) (100 * extent.share()), List.copyOf(troubles));
    }
}
