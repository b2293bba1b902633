package io.freshet.postgres.feed;

import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.Standing;
import io.freshet.core.codec.Codec;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Timeline;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Origin}, with what it keeps of the servers' history.
 *
 * @param resyncs the source's count of these when its snapshot was taken
 *
 * @param describedAt how far the server had come when it last described its tables
 * @param ledger the published tables and their copies
 * @param runs the latest runs of servers that were seen with the log's history, each known by when it started
 * @param promotions those that led to the timeline
 * @param reaches for the runs that have been read or were standbys, how much of the log each is known to have. A standby that
 *     lags can go on to follow another history with no restart.
 * @param reused the positions that had been given up by its latest snapshot. Views stay at them for a while longer.
 * @param waymarks the latest {@link Waymarks}, one for each file of the log, newest first
 */
record Provenance(
        Timeline timeline,
        long resyncs,

        long describedAt,
        byte @Nullable [] ledger,
        @Nullable List<Long> runs,
        @Nullable List<History.Promotion> promotions,
        @Nullable Map<Long, Long> reaches,
        @Nullable ReusedPositions reused,
        @Nullable List<Upstream.Witness> waymarks) {
    private static final int MOST_RUNS = 32;

    /** The reach of the run that is being read. */
    private static final long ALL = Long.MAX_VALUE;

    private static final Codec<Kept> KEPT = Codec.of(Kept.class);

    private record Kept(
            @Nullable List<Long> runs,
            @Nullable List<History.Promotion> promotions,
            @Nullable Map<Long, Long> reaches,
            @Nullable ReusedPositions reused,
            @Nullable List<Upstream.Witness> waymarks) {}

    Provenance(Timeline timeline, long resyncs, long describedAt, byte[] ledger, @Nullable ReusedPositions reused) {
        this(timeline, resyncs, describedAt, ledger, null, null, null, reused, null);
    }

    static Provenance of(Origin origin) {
        Kept kept = KEPT.decode(origin.history());
        return new Provenance(
                Timeline.of(origin.historyId()),
                origin.resyncs(),
                origin.describedAt(),
                origin.tables(),
                kept.runs,
                kept.promotions,
                kept.reaches,
                kept.reused,
                kept.waymarks);
    }

    static @Nullable Provenance of(Standing log) {
        return log.origin() == null ? null : of(log.origin());
    }

    Origin toOrigin() {
        return new Origin(
                timeline.toId(),
                resyncs,
                describedAt,
                ledger,
                KEPT.encode(new Kept(runs, promotions, reaches, reused, waymarks)));
    }

    History history() {
        return new History(timeline, promotions == null ? List.of() : promotions);
    }

    /** A run that had the earlier timeline may yet be promoted to a rival of this one. */
    Provenance on(History later) {
        return new Provenance(
                later.timeline(), resyncs, describedAt, ledger, null, later.promotions(), null, reused, waymarks);
    }

    Provenance described(long position, byte[] laterLedger) {
        return new Provenance(timeline, resyncs, position, laterLedger, runs, promotions, reaches, reused, waymarks);
    }

    Provenance marked(List<Upstream.Witness> latest) {
        return new Provenance(timeline, resyncs, describedAt, ledger, runs, promotions, reaches, reused, latest);
    }

    /** These runs of primaries have the log's history, and so all that a standby of theirs will send. */
    Provenance seeing(List<Long> primaries) {
        Map<Long, Long> others = knownReaches();
        primaries.forEach(others::remove);
        return with(primaries, others);
    }

    /** This run of a standby has the log's history up to a position. */
    Provenance seeing(long run, long upto) {
        Map<Long, Long> all = knownReaches();
        all.merge(run, upto, Math::max);
        return with(List.of(run), all);
    }

    /** What the log takes after this position comes from this run, and no longer from the one before. */
    Provenance readFrom(long run, long head) {
        Map<Long, Long> all = knownReaches();
        all.replaceAll((_, reach) -> reach == ALL ? head : reach);
        all.put(run, ALL);
        return with(List.of(run), all);
    }

    boolean hasSeen(long run) {
        return runs != null && runs.contains(run);
    }

    /** Whether a run is known to have the log's history up to a position. Earlier releases kept no reach for standbys. */
    boolean validates(long run, boolean standby, long position) {
        return hasSeen(run) && knownReaches().getOrDefault(run, standby ? -1 : ALL) >= position;
    }

    private Map<Long, Long> knownReaches() {
        return reaches == null ? new TreeMap<>() : new TreeMap<>(reaches);
    }

    /** The oldest runs are forgotten, but never the one that is being read. */
    private Provenance with(List<Long> latest, Map<Long, Long> theirReaches) {
        List<Long> all = Stream.concat(
                        latest.stream().filter(run -> !hasSeen(run)), runs == null ? Stream.empty() : runs.stream())
                .sorted(Comparator.comparing(run -> theirReaches.getOrDefault(run, 0L) != ALL))
                .limit(MOST_RUNS)
                .toList();
        theirReaches.keySet().retainAll(all);
        return new Provenance(timeline, resyncs, describedAt, ledger, all, promotions, theirReaches, reused, waymarks);
    }
}
