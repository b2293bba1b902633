package io.freshet.postgres.log;

import java.util.List;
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
 */
public record Origin(
        Timeline timeline,
        long resyncs,
        byte[] layout,
        long describedAt,
        byte @Nullable [] ledger,
        @Nullable List<Long> runs,
        @Nullable List<History.Promotion> promotions) {
    private static final int MOST_RUNS = 32;

    public Origin(Timeline timeline, long resyncs, long describedAt, byte[] ledger) {
        this(timeline, resyncs, new byte[0], describedAt, ledger, null, null);
    }

    public History history() {
        return new History(timeline, promotions == null ? List.of() : promotions);
    }

    /** A run that had the earlier timeline may yet be promoted to a rival of this one. */
    public Origin on(History later) {
        return new Origin(later.timeline(), resyncs, layout, describedAt, ledger, null, later.promotions());
    }

    public Origin described(long position, byte[] laterLedger) {
        return new Origin(timeline, resyncs, layout, position, laterLedger, runs, promotions);
    }

    public Origin seeing(List<Long> more) {
        List<Long> all = Stream.concat(more.stream(), runs == null ? Stream.empty() : runs.stream())
                .limit(MOST_RUNS)
                .toList();
        return new Origin(timeline, resyncs, layout, describedAt, ledger, all, promotions);
    }

    public boolean hasSeen(long run) {
        return runs != null && runs.contains(run);
    }
}
