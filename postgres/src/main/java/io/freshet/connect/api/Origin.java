package io.freshet.connect.api;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the log's contents came from.
 *
 * @param resyncs the source's count of these when its snapshot was taken
 * @param layout what an earlier release kept instead of a ledger, which is not read
 * @param describedAt how far the server had come when it last described its tables. They may have been anything between
 *     the description before and this one, so no earlier position is taken for a moment.
 * @param ledger the published tables and their copies; only the feeder reads it
 * @param runs the latest runs of servers that were seen with the log's history, each known by when it started
 * @param promotions those that led to the timeline
 * @param reaches for the runs that have been read or were standbys, how much of the log each is known to have. A standby that
 *     lags can go on to follow another history with no restart.
 */
public record Origin(
        Timeline timeline,
        long resyncs,
        byte[] layout,
        long describedAt,
        byte @Nullable [] ledger,
        @Nullable List<Long> runs,
        @Nullable List<History.Promotion> promotions,
        @Nullable Map<Long, Long> reaches) {
    private static final int MOST_RUNS = 32;

    /** The reach of the run that is being read. */
    private static final long ALL = Long.MAX_VALUE;

    public Origin(Timeline timeline, long resyncs, long describedAt, byte[] ledger) {
        this(timeline, resyncs, new byte[0], describedAt, ledger, null, null, null);
    }

    public History history() {
        return new History(timeline, promotions == null ? List.of() : promotions);
    }

    /** A run that had the earlier timeline may yet be promoted to a rival of this one. */
    public Origin on(History later) {
        return new Origin(later.timeline(), resyncs, layout, describedAt, ledger, null, later.promotions(), null);
    }

    public Origin described(long position, byte[] laterLedger) {
        return new Origin(timeline, resyncs, layout, position, laterLedger, runs, promotions, reaches);
    }

    /** These runs of primaries have the log's history, and so all that a standby of theirs will send. */
    public Origin seeing(List<Long> primaries) {
        Map<Long, Long> others = knownReaches();
        primaries.forEach(others::remove);
        return with(primaries, others);
    }

    /** This run of a standby has the log's history up to a position. */
    public Origin seeing(long run, long upto) {
        Map<Long, Long> all = knownReaches();
        all.merge(run, upto, Math::max);
        return with(List.of(run), all);
    }

    /** What the log takes after this position comes from this run, and no longer from the one before. */
    public Origin readFrom(long run, long head) {
        Map<Long, Long> all = knownReaches();
        all.replaceAll((_, reach) -> reach == ALL ? head : reach);
        all.put(run, ALL);
        return with(List.of(run), all);
    }

    public boolean hasSeen(long run) {
        return runs != null && runs.contains(run);
    }

    /** Whether a run is known to have the log's history up to a position. Earlier releases kept no reach for standbys. */
    public boolean vouchesFor(long run, boolean standby, long position) {
        return hasSeen(run) && knownReaches().getOrDefault(run, standby ? -1 : ALL) >= position;
    }

    private Map<Long, Long> knownReaches() {
        return reaches == null ? new TreeMap<>() : new TreeMap<>(reaches);
    }

    /** The oldest runs are forgotten, but never the one that is being read. */
    private Origin with(List<Long> latest, Map<Long, Long> theirReaches) {
        List<Long> all = Stream.concat(
                        latest.stream().filter(run -> !hasSeen(run)), runs == null ? Stream.empty() : runs.stream())
                .sorted(Comparator.comparing(run -> theirReaches.getOrDefault(run, 0L) != ALL))
                .limit(MOST_RUNS)
                .toList();
        theirReaches.keySet().retainAll(all);
        return new Origin(timeline, resyncs, layout, describedAt, ledger, all, promotions, theirReaches);
    }
}
