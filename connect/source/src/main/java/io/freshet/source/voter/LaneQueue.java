package io.freshet.source.voter;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for the lane. One may be passed while it waits for a job that was running when it came, or a long job
 * would hold up every table that shares a request with its own. After that it keeps its place, so none waits for ever.
 */
final class LaneQueue {
    /** @param startedBefore how many jobs had started when it came */
    record Entry(Submission submission, Footprint footprint, long startedBefore) {}

    private final Deque<Entry> entries = new ArrayDeque<>();

    void add(Submission submission, Footprint footprint, long startedBefore) {
        entries.add(new Entry(submission, footprint, startedBefore));
    }

    /** Takes the first that may start beside these jobs, if any may. */
    @Nullable
    Entry takeNext(Collection<LaneJob> running) {
        LongSet reserved = new LongOpenHashSet(0);
        boolean areRowsReserved = false;
        for (Iterator<Entry> each = entries.iterator(); each.hasNext(); ) {
            Entry entry = each.next();
            Footprint needed = entry.footprint;
            if (running.stream().noneMatch(job -> job.footprint.overlaps(needed))
                    && !needed.overlaps(new Footprint(reserved, areRowsReserved))) {
                each.remove();
                return entry;
            }
            if (running.stream().noneMatch(job -> job.number < entry.startedBefore && job.footprint.overlaps(needed))) {
                reserved.addAll(needed.tables());
                areRowsReserved |= needed.returnsRows();
            }
        }
        return null;
    }

    boolean anyWaitsFor(Footprint footprint) {
        return entries.stream().anyMatch(entry -> entry.footprint.overlaps(footprint));
    }

    int size() {
        return entries.size();
    }

    long byteSize() {
        return entries.stream().mapToLong(entry -> entry.submission.byteSize()).sum();
    }

    void removeIf(Predicate<Submission> which) {
        entries.removeIf(entry -> which.test(entry.submission));
    }
}
