package io.freshet.bench.measure;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAccumulator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** All the timings of one run. */
public final class Meters {
    private static final int KEPT_SECONDS = 900;
    private static final long MOST_TIMED_AT_ONCE = 10_000;
    private static final int RECENT_SPANS = 1024;
    private static final long STALLED_NANOS = 2 * Clock.SECOND;

    private final SinkFreshness sinks = new SinkFreshness(this);
    private final Window window = new Window();
    private final Latency commits = new Latency(window);
    private final Latency sendDelay = new Latency(window);
    private final Latency reads = new Latency(window);
    private final Lateness lateness = new Lateness(window);

    /** The sources of other copies of the workload are timed by their own drivers. */
    private final Map<String, Acks> acks = new HashMap<>();

    private final List<ViewFreshness> views = new CopyOnWriteArrayList<>();
    private final Recorder recentFreshness = new Recorder(Percentiles.DIGITS);
    private final AtomicLong worstResumed = new AtomicLong();
    private final WorstWaits worstWaits = new WorstWaits();
    private final WorstWaits worstCommits = new WorstWaits();
    private final LongAccumulator worstUndoubted = new LongAccumulator(Math::max, 0);
    private final Map<Bursts.Span, Bursts> longSpans = new ConcurrentHashMap<>();

    /** By their hashes. Hundreds of views step from the same frontier to the same next one. */
    private final AtomicReferenceArray<Bursts> recentSpans = new AtomicReferenceArray<>(RECENT_SPANS);

    private final Queue<Runnable> unrecorded = new ConcurrentLinkedQueue<>();
    private final int stride;
    private long lastTick = Clock.now();
    private boolean isOut;
    private boolean wasOut;

    /** Times the commits that come after {@code loaded}, at about {@code rate} a second. */
    public Meters(Frontier loaded, int rate) {
        this(loaded, rate, false);
    }

    /** The same, for sources whose positions may be places in PostgreSQL's log. */
    public Meters(Frontier loaded, int rate, boolean inLog) {
        long kept = (long) rate * KEPT_SECONDS;
        loaded.toMap()
                .forEach((source, position) ->
                        acks.put(source, inLog ? new Acks(0, kept, new LogMarks(position)) : new Acks(position, kept)));
        stride = Math.max(1, rate / 1000);
    }

    public Window window() {
        return window;
    }

    public Latency commits() {
        return commits;
    }

    /** The part of a commit's latency that passed before it was sent: the driver's own, or a wait for a connection. */
    public Latency sendDelay() {
        return sendDelay;
    }

    public Lateness lateness() {
        return lateness;
    }

    public Latency reads() {
        return reads;
    }

    public Acks acks(String source) {
        return Check.notNull(acks.get(source), source);
    }

    /** The highest position acknowledged on each source. */
    public Frontier heads() {
        Map<String, Long> heads = new HashMap<>();
        acks.forEach((source, times) -> heads.put(source, times.head()));
        return Frontier.of(heads);
    }

    public ViewFreshness watch(String view) {
        ViewFreshness freshness = new ViewFreshness(view, this);
        views.add(freshness);
        return freshness;
    }

    public void forget(ViewFreshness view) {
        views.remove(view);
    }

    /** The views whose probes have yet to receive a frontier. */
    public List<String> viewsBehind(Frontier frontier) {
        return views.stream()
                .filter(view -> !view.received().covers(frontier))
                .map(ViewFreshness::view)
                .toList();
    }

    /** The views that read a source. */
    public List<String> viewsOf(String source) {
        return views.stream()
                .filter(view -> view.sources().contains(source))
                .map(ViewFreshness::view)
                .toList();
    }

    /** Of the waits that have ended since the last call. */
    public Worst takeWorst() {
        long longest = 0;
        String whose = "";
        for (ViewFreshness view : views) {
            long wait = view.takeWorstOfAll();
            if (wait > longest) {
                longest = wait;
                whose = view.view();
            }
        }
        return new Worst(Clock.millis(longest), whose, reads.takeWorstMillis(), commits.takeWorstMillis());
    }

    public SinkFreshness sinks() {
        return sinks;
    }

    /** Times a subscriber that is back from a failed gateway. These are reported apart. */
    public void resumed(Frontier previous, Frontier frontier, long now) {
        long wait = longestWait(previous, frontier, now);
        worstResumed.accumulateAndGet(wait, Math::max);
        worstWaits.resumed(wait);
    }

    /** Once the window has closed, only the longest waits are kept. */
    public WorstWaits worstWaits() {
        return worstWaits;
    }

    /** Notes a commit that is saved. One whose connection broke had to wait until its outcome could be looked up. */
    public void committed(long due, long now, boolean lostConnection) {
        commits.finished(due, now);
        if (lostConnection) {
            worstCommits.resumed(now - due);
        } else {
            worstCommits.stayed(now - due);
            worstUndoubted.accumulate(window.contains(due) ? now - due : 0);
        }
    }

    /** The longest of the window's commits whose connection never broke. */
    public double undoubtedMaxMillis() {
        return Clock.millis(worstUndoubted.get());
    }

    /** With no new commit a view can't fall behind, so during an outage every view counts as stalled. */
    public synchronized void setOutage(boolean isOut) {
        this.isOut = isOut;
        wasOut = true;
    }

    /** What happened since the last call. */
    public synchronized Tick tick() {
        long now = Clock.now();
        SortedMap<String, Double> worstBySources = new TreeMap<>();
        int stalled = 0;
        String reason = "";
        for (ViewFreshness view : views) {
            long worst = view.takeRecentWorst(now);
            worstBySources.merge(String.join("+", view.sources()), Clock.millis(worst), Math::max);
            if (worst > STALLED_NANOS || wasOut) {
                stalled++;
                reason = view.notice().isEmpty() ? reason : view.notice();
            }
        }
        Histogram recentCommits = commits.takeRecent();
        long rate = recentCommits.getTotalCount() * Clock.SECOND / (now - lastTick);
        lastTick = now;
        wasOut = isOut;
        Percentiles freshness = Percentiles.of(recentFreshness.getIntervalHistogram());
        WorstWaits.Millis longestCommits = worstCommits.take();
        return new Tick(
                rate,
                Percentiles.of(recentCommits).p99(),
                Percentiles.of(recentCommits).max(),
                longestCommits.stayed(),
                longestCommits.resumed(),
                Clock.millis(acks.values().stream()
                        .mapToLong(Acks::takeLongestSilence)
                        .max()
                        .orElse(0)),
                Percentiles.of(reads.takeRecent()).p99(),
                freshness.p50(),
                freshness.p99(),
                worstBySources,
                stalled,
                reason,
                lateness.takeWorstMillis());
    }

    /** The freshness of the whole window. Call it once the subscribers' loops have ended. */
    public Freshness freshness() {
        unrecorded.forEach(Runnable::run);
        unrecorded.clear();
        Histogram probes = new Histogram(Percentiles.DIGITS);
        Histogram others = new Histogram(Percentiles.DIGITS);
        for (ViewFreshness view : views) {
            probes.add(view.probe());
            others.add(view.others());
        }
        ViewFreshness worst =
                views.stream().max(Comparator.comparingDouble(Meters::p99)).orElseThrow();
        return new Freshness(
                Percentiles.of(probes),
                Percentiles.of(others),
                worst.view(),
                p99(worst),
                Clock.millis(worstResumed.get()));
    }

    /** Subscribers other than probes are timed on one commit in this many, or timing would cost more than reading. */
    int stride() {
        return stride;
    }

    /**
     * Records the wait of the window's commits in ({@code from}, {@code to}]: of every position that is a multiple of
     * {@code step}, which stands for that many, and of the first, so that the worst is never missed.
     */
    void time(Frontier from, Frontier to, long now, int step, Histogram histogram) {
        if (window.hasClosed()) {
            worstWaits.stayed(longestWait(from, to, now));
        }
        for (int i = 0; i < to.positions().length; i++) {
            Acks times = acks.get(to.sources().get(i));
            if (times == null) {
                continue;
            }
            time(
                    times,
                    times.lastWithin(from.positions()[i]),
                    times.lastWithin(to.positions()[i]),
                    now,
                    step,
                    histogram);
        }
    }

    /** After a stall, timing each subscriber on a million commits would hold up the timing of all the others. So that is done at the end. */
    private void time(Acks times, long from, long to, long now, int step, Histogram histogram) {
        Bursts.Span span = new Bursts.Span(times, from, to, step);
        if (to - from <= MOST_TIMED_AT_ONCE) {
            int slot = Math.floorMod(span.hashCode(), RECENT_SPANS);
            Bursts bursts = recentSpans.get(slot);
            if (bursts == null || !bursts.span().equals(span)) {
                bursts = new Bursts(span, window, now);
                recentSpans.set(slot, bursts);
            }
            bursts.record(now, histogram);
        } else {
            Bursts bursts = longSpans.computeIfAbsent(span, _ -> new Bursts(span, window, now));
            unrecorded.add(() -> bursts.record(now, histogram));
        }
    }

    /** Records a thin sample of the waits in ({@code from}, {@code to}] for the next {@link #tick}. */
    void timeRecent(Frontier from, Frontier to, long now) {
        long step = 8L * stride;
        for (int i = 0; i < to.positions().length; i++) {
            Acks times = acks.get(to.sources().get(i));
            if (times == null) {
                continue;
            }
            long last = times.lastWithin(to.positions()[i]);
            for (long position = (times.lastWithin(from.positions()[i]) / step + 1) * step;
                    position <= last;
                    position += step) {
                recentFreshness.recordValue(now - times.timeBy(position, now));
            }
        }
    }

    /** The wait until now of the oldest commit after {@code from}, up to {@code to} on the sources that it has. */
    long longestWait(Frontier from, Frontier to, long now) {
        long longest = 0;
        for (String source : from.sources()) {
            Acks times = acks.get(source);
            long acknowledged = times == null
                    ? Clock.NEVER
                    : times.firstTimeAfter(
                            times.lastWithin(from.position(source)),
                            to.has(source) ? times.lastWithin(to.position(source)) : Long.MAX_VALUE);
            longest = acknowledged == Clock.NEVER ? longest : Math.max(longest, now - acknowledged);
        }
        return longest;
    }

    private static double p99(ViewFreshness view) {
        return Percentiles.of(view.probe())
                .worseOf(Percentiles.of(view.others()))
                .p99();
    }
}
