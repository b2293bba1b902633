package io.freshet.controller.moments;

import io.freshet.controller.protocol.Leaps;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.codec.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The log of real moments, which is every view's schedule.
 *
 * <p>A real but older moment can arrive late, from a slow attempt or a deposed leader. So an entry <em>serves</em> a
 * set of sources only if it has them all and is behind no earlier entry that has them all. Real moments are ordered on
 * the sources that they share, so it is enough to compare an entry with the last one that served the set.
 */
public final class MomentLog {
    /** About 15 minutes at full pace, which is as long as the sources keep their changes.  */
    private static final int KEPT = 36_000;

    /** So many entries in a row have every source that answers, and outlast the lateness of any. */
    private static final int STRETCH = 256;

    /** The log as a checkpoint holds it. */
    public record Image(
            List<Moment> entries,
            List<Moment> furthest,
            @Since(Leaps.SINCE) @Nullable Leaps leaps) {}

    private final List<Moment> entries = new ArrayList<>();
    /** For each set of sources that an entry had, the furthest such entry. It outlives the trimmed log. */
    private final Map<List<String>, Moment> furthest = new LinkedHashMap<>();

    private Frontier heads = Frontier.EMPTY;

    private Leaps leaps = Leaps.NONE;
    private long namesVersion;
    private long keptPositions;

    public MomentLog() {}

    public MomentLog(Image image) {
        entries.addAll(image.entries());
        keptPositions = entries.stream().mapToLong(MomentLog::positions).sum();
        image.furthest().forEach(this::track);
        leaps = Objects.requireNonNullElse(image.leaps(), Leaps.NONE);
    }

    public Image image() {
        return new Image(List.copyOf(entries), List.copyOf(furthest.values()), leaps());
    }

    /** Null until the cluster's version has them. */
    @Nullable
    Leaps leaps() {
        return ClusterVersion.spoken() >= Leaps.SINCE ? leaps : null;
    }

    /** Whether {@code entry} is the next step of a view that stands at {@code last}. */
    public static boolean serves(Moment entry, Moment last) {
        return entry.frontier().hasAll(last.frontier().sources())
                && entry.frontier().covers(last.frontier());
    }

    /** See {@link Moment#namesVersion}. */
    public void nameFromNowOn(long version) {
        namesVersion = version;
    }

    /** Adds a real moment. Its time is raised, if need be, so that it goes back only behind its frontier's. */
    public Moment append(Frontier frontier, long timeMicros, long tickMicros) {
        return add(
                frontier,
                hasGoneBack(frontier, timeMicros) ? timeMicros : Math.max(timeMicros, timeMicros()),
                tickMicros);
    }

    private static boolean hasGoneBack(Frontier frontier, long timeMicros) {
        return frontier.has(Frontier.TIME) && frontier.position(Frontier.TIME) > timeMicros;
    }

    /** Whether a moment that is not merely late has a time far behind the log's, in its frontier too. */
    public boolean isSetBack(Frontier frontier, long timeMicros, long tickMicros) {
        return !hasGoneBack(frontier, timeMicros)
                && timeMicros() - timeMicros > MomentClock.LEAP_MICROS
                && tickMicros >= latestTickMicros();
    }

    /** Adds a real moment, from which time starts again. No view may have read the time before it. */
    public Moment startTimeAgain(Frontier frontier, long timeMicros, long tickMicros) {
        forget(Frontier.TIME);
        leaps = Leaps.NONE;
        return add(frontier, timeMicros, tickMicros);
    }

    private Moment add(Frontier frontier, long timeMicros, long tickMicros) {
        Moment entry =
                new Moment(lastSeq() + 1, timeMicros, tickMicros, frontier, namesVersion == 0 ? null : namesVersion);
        if (frontier.has(Frontier.TIME)) {
            leaps = leaps.after(timePosition(), frontier.position(Frontier.TIME));
        }
        entries.add(entry);
        keptPositions += positions(entry);
        track(entry);
        int kept = KEPT * entriesForAllSources();
        if (entries.size() > kept + kept / 8) {
            List<Moment> old = entries.subList(0, entries.size() - kept);
            keptPositions -= old.stream().mapToLong(MomentLog::positions).sum();
            old.clear();
        }
        return entry;
    }

    /** Where sources are in {@link Circles}, each tick makes about this many entries. */
    private int entriesForAllSources() {
        long sources = heads.sources().size();
        return sources <= Circles.SMALL + 1 ? 1 : (int) Math.max(1, sources * entries.size() / keptPositions);
    }

    private static int positions(Moment entry) {
        return Math.max(1, entry.frontier().sources().size());
    }

    /** Forgets how far a dropped source had come, since another of its name starts at positions of its own. */
    public void forget(String source) {
        List<Moment> known = bySeq();
        furthest.clear();
        heads = Frontier.EMPTY;
        for (Moment entry : known) {
            track(entry.restrict(entry.frontier().sources().stream()
                    .filter(name -> !name.equals(source))
                    .toList()));
        }
    }

    /** Busy sources are left out of moments in ever new combinations, so an entry that a new one outdoes must go. */
    private void track(Moment entry) {
        furthest.values().removeIf(old -> serves(entry, old) && entry.tickMicros() >= old.tickMicros());
        furthest.merge(entry.frontier().sources(), entry, (old, next) -> serves(next, old) ? next : old);
        heads = heads.join(entry.frontier());
    }

    /** The time of the last entry, or 0 before the first. */
    long timeMicros() {
        return entries.isEmpty() ? 0 : entries.getLast().timeMicros();
    }

    /** The furthest position of time in any entry, or 0. */
    long timePosition() {
        return heads.has(Frontier.TIME) ? heads.position(Frontier.TIME) : 0;
    }

    /** The seq of the last entry, or 0 before the first. */
    public long lastSeq() {
        return entries.isEmpty() ? 0 : entries.getLast().seq();
    }

    /** The latest tick of any entry that {@link #widestCurrent} could give. */
    public long latestTickMicros() {
        return furthest.values().stream().mapToLong(Moment::tickMicros).max().orElse(0);
    }

    /** The furthest position of each source in any entry. Together they need not be a real moment. */
    public Frontier heads() {
        return heads;
    }

    /** The furthest moment that serves the sources, restricted to them, or null if none has yet. */
    public @Nullable Moment latest(Collection<String> sources) {
        Moment best = latestSince(sources, Long.MIN_VALUE);
        return best == null ? null : best.restrict(sources);
    }

    /** That moment with all the sources that it has, unless it was taken before this tick. */
    public @Nullable Moment latestSince(Collection<String> sources, long tickMicros) {
        Moment best = null;
        for (Moment entry : bySeq()) {
            if (entry.frontier().hasAll(sources) && (best == null || serves(entry, best.restrict(sources)))) {
                best = entry;
            }
        }
        return best == null || best.tickMicros() < tickMicros ? null : best;
    }

    /**
     * Of the entries taken at or after {@code tickMicros} that are behind no other on any source, the one with the most
     * sources. Every view over those sources steps through it, and none has published anything later.
     */
    public @Nullable Moment widestCurrent(long tickMicros) {
        return furthest.values().stream()
                .filter(entry ->
                        entry.tickMicros() >= tickMicros && entry.frontier().covers(heads))
                .max(Comparator.comparingInt(
                                (Moment entry) -> entry.frontier().sources().size())
                        .thenComparingLong(Moment::seq))
                .orElse(null);
    }

    /**
     * The last kept entry that has exactly these positions, among others, or null. Positions rise along the log, but for late entries,
     * so it searches by halves. It may miss one whose sources have since been left out for a whole {@link #STRETCH}.
     */
    public @Nullable Moment lastAt(Frontier frontier) {
        int low = 0;
        int high = entries.size();
        while (high - low > STRETCH) {
            int middle = (low + high) >>> 1;
            if (stretch(middle - STRETCH, middle).stream().allMatch(entry -> frontier.covers(entry.frontier()))) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return stretch(low - STRETCH, high + STRETCH).reversed().stream()
                .filter(entry -> entry.frontier().hasAll(frontier.sources())
                        && frontier.covers(entry.frontier())
                        && entry.frontier().covers(frontier))
                .findFirst()
                .orElse(null);
    }

    private List<Moment> stretch(int from, int to) {
        return entries.subList(Math.max(from, 0), Math.min(to, entries.size()));
    }

    /** Whether the log still holds every entry after {@code seq}. */
    public boolean keepsAfter(long seq) {
        return entries.isEmpty() || entries.getFirst().seq() <= seq + 1;
    }

    /** The kept entries after {@code seq}. The list is valid until the next append. */
    public List<Moment> after(long seq) {
        long skipped = entries.isEmpty() ? 0 : seq + 1 - entries.getFirst().seq();
        return entries.subList(Math.clamp(skipped, 0, entries.size()), entries.size());
    }

    private List<Moment> bySeq() {
        return furthest.values().stream()
                .sorted(Comparator.comparingLong(Moment::seq))
                .toList();
    }
}
