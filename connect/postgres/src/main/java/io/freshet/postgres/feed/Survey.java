package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.History;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a source's servers have lately said, and what follows from it.
 *
 * @param answering in the order in which the source lists them
 * @param silences why each of the others was not heard
 * @param primary the last primary heard of that no promotion is known to have deposed, whether or not it answers
 * @param logged the history that the log follows, unless its next snapshot may be of any
 * @param apart whether two servers' logs are known to differ
 */
record Survey(
        SourceDef source,
        List<Sighting> answering,
        List<String> silences,
        @Nullable Sighting primary,
        @Nullable History logged,
        BiPredicate<Sighting, Sighting> apart) {
    /** @param snapshotReason why the log can't be continued from this server, or null if it can */
    record Choice(Sighting from, @Nullable String snapshotReason) {}

    /** @param heard the last word of each server, whether or not it answers now */
    static Survey of(
            SourceDef source,
            List<Sighting> answering,
            List<Sighting> heard,
            List<String> silences,
            @Nullable Provenance origin,
            BiPredicate<Sighting, Sighting> apart) {
        History logged = origin == null ? null : origin.history();
        // Of two standbys that were both promoted, the one that has been followed stays the primary while it answers.
        Sighting primary = heard.stream()
                .filter(seen ->
                        !seen.standby() && (logged == null || !logged.timeline().isAfter(seen.timeline())))
                .filter(seen ->
                        heard.stream().noneMatch(other -> other.timeline().isAfter(seen.timeline())))
                .max(Comparator.comparing((Sighting seen) -> answering.contains(seen) && !isRival(seen, logged))
                        .thenComparing(
                                seen -> answering.contains(seen) && origin != null && origin.hasSeen(seen.startedAt()))
                        .thenComparingLong(Sighting::atNanos))
                .orElse(null);
        return new Survey(source, answering, silences, primary, logged, apart);
    }

    /**
     * Chooses the server to read.
     *
     * @param log must have been read before the servers were asked
     * @param patient whether a silent server, which may have the slot, is still worth waiting for
     */
    Choice choose(Standing log, boolean patient) throws Stall {
        Provenance origin = Provenance.of(log);
        if (origin == null || origin.resyncs() != source.resyncs()) {
            return origin == null
                    ? new Choice(past(source.describedAt(), forSnapshot()), "it is new")
                    : new Choice(forSnapshot(), "an operator asked for one");
        }
        if (log.stop() != null) {
            throw Stall.stopped(log.stop());
        }
        long kept = keptOf(log, origin.history());
        if (kept < log.head()) {
            return new Choice(forSnapshot(), "a failover took the server's log back, though no commit was lost");
        }
        // A snapshot from a standby is better than a stop at a primary that may not be read.
        Sighting best = withSlot(log.head())
                .filter(seen -> mayBeRead(seen) || candidates().noneMatch(Sighting::standby))
                .findFirst()
                .orElse(null);
        long known = Math.max(log.head(), Math.min(origin.describedAt(), kept));
        if (best != null) {
            return new Choice(
                    past(origin.timeline().isAfter(best.timeline()) ? Long.MAX_VALUE : known, allowed(best)),
                    log.misfitTable() == null ? log.invalid() : null);
        }
        if (patient && !silences.isEmpty()) {
            throw Stall.waiting(String.join(", and ", silences));
        }
        // The promotion may be yet to come, and with it the use of a failover slot.
        if (lackOfPrimary() != null) {
            throw Stall.waiting(lackOfPrimary());
        }
        for (Sighting seen : answering) {
            if (patient && isStranded(seen) && seen.hasSlotFor(log.head())) {
                throw Stall.waiting(seen + " has yet to follow the new primary");
            }
        }
        return new Choice(past(known, forSnapshot()), "its replication slot is lost");
    }

    /** Null unless every server answers, and as a standby. */
    @Nullable
    String lackOfPrimary() {
        return silences.isEmpty() && answering.stream().allMatch(Sighting::standby)
                ? "no listed address leads to a primary: "
                        + Confidential.mark(source.servers().getFirst()) + " is a standby"
                : null;
    }

    /** The servers that could continue a log from here, standbys first and the furthest first. */
    Stream<Sighting> withSlot(long head) {
        return candidates().filter(seen -> seen.hasSlotFor(head));
    }

    /** Whether a log that comes this far in this history would still be part of the primary's. */
    boolean survives(History history, long position) {
        return primary == null
                || history.timeline().isAfter(primary.timeline())
                || primary.history().shares(history) >= position;
    }

    /** What a server has said, if it answers. */
    Optional<Sighting> from(ServerUrl server) {
        return answering.stream().filter(seen -> seen.server().equals(server)).findFirst();
    }

    /** Whether a standby has not followed the latest promotion or restore, which it may never do. */
    boolean isStranded(Sighting seen) {
        return seen.standby()
                && primary != null
                && (primary.timeline().isAfter(seen.timeline()) || apart.test(seen, primary));
    }

    /** Whether the server has, or will have, all that the log has taken up to here. */
    boolean continues(Sighting seen, long head) {
        return logged != null && seen.history().shares(logged) >= head;
    }

    /** How much of the log's history the servers have kept. */
    private long keptOf(Standing log, History followed) throws Stall {
        long kept = Long.MAX_VALUE;
        for (Sighting seen : answering) {
            if (seen.timeline().systemId() != followed.timeline().systemId()) {
                throw Stall.stopped(Confidential.mark(seen.server())
                        + " is now another PostgreSQL cluster. To follow that one, run " + resync(source));
            }
            if (seen.timeline().isAfter(followed.timeline()) || isPrimary(seen)) {
                kept = Math.min(
                        kept,
                        Math.min(seen.history().shares(followed), seen.standby() ? Long.MAX_VALUE : seen.position()));
            }
        }
        if (kept < lastShown(log)) {
            throw erased(source, log);
        }
        return kept;
    }

    /** A primary is read only when the source has no standby, or it was one until it was promoted. */
    private Sighting forSnapshot() throws Stall {
        Sighting best = candidates()
                .filter(seen -> seen.standby()
                        || source.servers().size() == 1
                        || !seen.server().equals(source.servers().getFirst()))
                .findFirst()
                .orElseThrow(() -> Stall.waiting(
                        silences.isEmpty() ? "no standby follows the primary" : String.join(", and ", silences)));
        return allowed(best);
    }

    /** A standby that is behind would describe older tables, whose newer columns would be taken for dropped. */
    private static Sighting past(long position, Sighting seen) throws Stall {
        if (seen.standby() && seen.position() < position) {
            throw Stall.waiting(seen + " has yet to replay as far as Freshet has seen");
        }
        return seen;
    }

    private static boolean mayBeRead(Sighting seen) {
        return seen.standby() || !seen.takesAnyStandby();
    }

    private static Sighting allowed(Sighting seen) throws Stall {
        if (!mayBeRead(seen)) {
            throw Stall.stopped(
                    seen
                            + " would take Freshet for a synchronous standby: replace the * in its synchronous_standby_names with names");
        }
        return seen;
    }

    private Stream<Sighting> candidates() {
        return answering.stream()
                .filter(seen -> seen.standby() ? follows(seen) : isPrimary(seen))
                .sorted(Comparator.comparing(Sighting::standby)
                        .thenComparingLong(Sighting::position)
                        .reversed());
    }

    private boolean follows(Sighting standby) {
        return primary == null
                ? !isRival(standby, logged)
                : !isStranded(standby) && survives(standby.history(), standby.position());
    }

    private static boolean isRival(Sighting seen, @Nullable History logged) {
        return logged != null && seen.history().isRivalOf(logged);
    }

    boolean isPrimary(Sighting seen) {
        return primary != null && !seen.standby() && primary.server().equals(seen.server());
    }

    /** The position by which all that the log's tables show had committed. */
    private static long lastShown(Standing log) {
        return Math.max(log.lastCommit(), TableMapping.lastShownIn(log));
    }

    static Stall erased(SourceDef source, Standing log) {
        return Stall.stoppedForGood("a failover or restore erased commits that views have shown, up to position "
                + lastShown(log) + ". To accept that they are lost, run " + resync(source));
    }

    static String resync(SourceDef source) {
        return "ALTER SOURCE " + source.name() + " RESYNC";
    }
}
