package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** Judges every sighting of a view: its order at once, and its rows once the ledgers have reached its frontier. */
public final class Judge implements AutoCloseable {
    private final Verdict verdict;
    private final Map<String, Ledger> ledgers = new TreeMap<>();
    private final Oracle oracle;
    private final Lags lags;
    private final Inquiries inquiries;
    private final FrontierOrder order = new FrontierOrder();
    private final Map<String, Frontier> published = new ConcurrentHashMap<>();
    private final Queue<Sighting> arrived = new ConcurrentLinkedQueue<>();
    private List<Sighting> waiting = new ArrayList<>();
    private volatile long resumableFrom = Long.MIN_VALUE;

    /** Each source holds its opening books at {@code start}. */
    public Judge(Frontier start, Verdict verdict) throws SQLException {
        this.verdict = verdict;
        start.positions().forEach((source, position) -> ledgers.put(source, new Ledger(source, position, verdict)));
        this.oracle = new Oracle(source -> ledger(source).versions());
        this.lags = new Lags(this::ledger, verdict);
        this.inquiries = new Inquiries(verdict);
    }

    public Ledger ledger(String source) {
        return Objects.requireNonNull(ledgers.get(source), source);
    }

    /** The latest frontier of a view that any client has been shown. */
    public Frontier published(View view) {
        return published.getOrDefault(view.name(), Frontier.EMPTY);
    }

    /** The latest position of each source that any client has been shown in any view. */
    public Frontier published() {
        return published.values().stream().reduce(Frontier.EMPTY, Frontier::join);
    }

    public Frontier acknowledged() {
        TreeMap<String, Long> positions = new TreeMap<>();
        ledgers.forEach((source, ledger) -> positions.put(source, ledger.lastAcknowledged()));
        return new Frontier(positions);
    }

    /** When the first commit that a frontier lacks was acknowledged, or else {@code now}. */
    public long staleSince(Frontier frontier, long now) {
        return frontier.positions().entrySet().stream()
                .mapToLong(entry -> ledger(entry.getKey()).firstAcknowledgedAfter(entry.getValue()))
                .reduce(now, Math::min);
    }

    /** Says that the stores are being restored, or have been. That may end resuming from any frontier until then. */
    public void restoring(boolean isOver) {
        resumableFrom = isOver ? System.nanoTime() : Long.MAX_VALUE;
    }

    /** Whether the stores have been restored since this monotonic time. */
    public boolean wasRestoredSince(long time) {
        return time < resumableFrom;
    }

    /** Takes a sighting, whose frontier a promise requires to be at or after {@code least}. */
    public void saw(Sighting sighting, Promise promise, Frontier least) {
        if (sawInOrder(sighting, promise, least)) {
            arrived.add(sighting);
        }
    }

    /** The same for a view that the ledgers can't recompute. It says whether the frontier names the view's sources. */
    public boolean sawInOrder(Sighting sighting, Promise promise, Frontier least) {
        Frontier frontier = sighting.frontier();
        verdict.note(sighting + " " + Objects.hashCode(sighting.rows()));
        verdict.check(promise, frontier.covers(least), () -> sighting + ", which is behind " + least);
        boolean namesItsSources = List.copyOf(frontier.positions().keySet())
                .equals(sighting.view().sources());
        if (verdict.check(Promise.EXACT, namesItsSources, () -> sighting + ", which names the wrong sources")) {
            published.merge(sighting.view().name(), frontier, Frontier::join);
        }
        return namesItsSources;
    }

    public void told(ReportedLag lag) {
        lags.add(lag);
    }

    public Inquiries inquiries() {
        return inquiries;
    }

    /** Judges what is left, once the logs have been read to their ends. */
    public synchronized void conclude() throws SQLException {
        List<Sighting> unjudged = catchUp();
        verdict.check(Promise.EXACT, unjudged.isEmpty(), () -> unjudged.getFirst() + ", which no log has reached");
        inquiries.catchUp(true);
        verdict.announce(lags.toString());
        verdict.announce("commits with an unknown outcome that never landed: "
                + ledgers.values().stream().mapToLong(Ledger::neverLanded).sum());
    }

    /** Judges the sightings that the ledgers have reached, and returns the others. */
    public synchronized List<Sighting> catchUp() throws SQLException {
        lags.catchUp();
        inquiries.catchUp(false);
        for (Sighting next = arrived.poll(); next != null; next = arrived.poll()) {
            waiting.add(next);
        }
        Map<Boolean, List<Sighting>> byReached = waiting.stream().collect(Collectors.partitioningBy(this::isReached));
        waiting = new ArrayList<>(byReached.getOrDefault(false, List.of()));
        Map<View, List<Sighting>> byView = byReached.getOrDefault(true, List.of()).stream()
                .filter(this::isRemembered)
                .collect(Collectors.groupingBy(Sighting::view));
        for (Map.Entry<View, List<Sighting>> ofView : byView.entrySet()) {
            judge(ofView.getKey(), ofView.getValue());
        }
        return List.copyOf(waiting);
    }

    /**
     * Judges a restored copy of a view. Its moment is known only as far as the checker's own commits show it, which
     * decides its rows and whether it is real, but not its order among frontiers.
     */
    public synchronized void judgeCopy(View view, Frontier moment, Rows rows) throws SQLException {
        Frontier frontier = moment.restrict(view.sources());
        checkReal(view, frontier);
        Rows right = oracle.recompute(view, List.of(frontier)).getOrDefault(frontier, Rows.NONE);
        verdict.check(
                Promise.RESTORED,
                rows.equals(right),
                () -> view.name() + " of " + frontier + " has these extra (+) or missing (-): " + rows.plus(right, -1));
    }

    @Override
    public synchronized void close() throws SQLException {
        oracle.close();
    }

    private boolean isReached(Sighting sighting) {
        return sighting.view().sources().stream()
                .allMatch(source ->
                        ledger(source).readUpTo() >= sighting.frontier().at(source));
    }

    private boolean isRemembered(Sighting sighting) {
        boolean remembered = sighting.view().sources().stream()
                .allMatch(source -> ledger(source).versions().oldest()
                        <= sighting.frontier().at(source));
        if (!remembered) {
            verdict.broken(Promise.FRESH, sighting + ", which is older than the checker remembers");
        }
        return remembered;
    }

    private void judge(View view, List<Sighting> sightings) throws SQLException {
        List<Frontier> frontiers =
                sightings.stream().map(Sighting::frontier).distinct().toList();
        for (Frontier frontier : frontiers) {
            checkReal(view, frontier);
            checkOrder(view, frontier);
        }
        Map<Frontier, Rows> recomputed = oracle.recompute(view, frontiers);
        for (Sighting sighting : sightings) {
            Rows seen = sighting.rows();
            if (seen != null) {
                Rows right =
                        recomputed.getOrDefault(sighting.frontier(), Rows.NONE).inBranch(sighting.branch());
                verdict.check(
                        Promise.EXACT,
                        seen.equals(right),
                        () -> sighting + " with these extra (+) or missing (-): " + seen.plus(right, -1));
            }
        }
    }

    /** A frontier is unreal if a commit that it lacks was acknowledged before one that it holds was sent. */
    private void checkReal(View view, Frontier frontier) {
        Window window = Window.of(frontier, this::ledger);
        long overlap = window.after() - window.before();
        verdict.check(
                Promise.REAL_MOMENT,
                window.after() <= window.before(),
                () -> "%s at %s lacks a commit that was acknowledged %,d µs before one that it holds was sent"
                        .formatted(view.name(), frontier, overlap / 1000));
    }

    private void checkOrder(View view, Frontier frontier) {
        Optional<Frontier> crossed = order.add(frontier);
        verdict.check(
                Promise.ORDERED,
                crossed.isEmpty(),
                () -> view.name() + " at " + frontier + " crosses " + crossed.orElseThrow());
    }
}
