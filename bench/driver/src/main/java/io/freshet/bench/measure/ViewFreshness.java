package io.freshet.bench.measure;

import io.freshet.core.Frontier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/**
 * How long one view's subscribers wait for the commits of its sources.
 *
 * <p>The probe gets every frontier, and is timed on every commit. The other subscribers are timed on the frontiers that
 * bring them rows, for the commits that such a frontier added to the one before it.
 */
public final class ViewFreshness {
    private static final int REMEMBERED_FRONTIERS = 256;

    private final String view;
    private final Meters meters;
    private final Histogram probe = new Histogram(Percentiles.DIGITS);
    private final Histogram others = new Histogram(Percentiles.DIGITS);
    private final Deque<Frontier> published = new ArrayDeque<>();
    private final AtomicLong recentWorst = new AtomicLong();
    private final AtomicLong worstOfAll = new AtomicLong();
    private volatile Frontier received = Frontier.EMPTY;
    private volatile String notice = "";

    ViewFreshness(String view, Meters meters) {
        this.view = view;
        this.meters = meters;
    }

    /** The probe has a frontier that isn't timed here: its first, or its first since its gateway failed. */
    public synchronized void probeStartedAt(Frontier frontier) {
        if (published.size() == REMEMBERED_FRONTIERS) {
            published.removeLast();
        }
        published.addFirst(frontier);
        received = frontier;
    }

    public void probeReceived(Frontier frontier, long now) {
        Frontier previous = received;
        long wait = meters.longestWait(previous, frontier, now);
        recentWorst.accumulateAndGet(wait, Math::max);
        worstOfAll.accumulateAndGet(wait, Math::max);
        meters.time(previous, frontier, now, 1, probe);
        meters.timeRecent(previous, frontier, now);
        probeStartedAt(frontier);
    }

    public synchronized void rowsReceived(Frontier previous, Frontier frontier, long now) {
        Frontier stepStart = previous;
        for (Frontier candidate : published) {
            if (!candidate.covers(frontier)) {
                stepStart = candidate.covers(previous) ? candidate : previous;
                break;
            }
        }
        worstOfAll.accumulateAndGet(meters.longestWait(stepStart, frontier, now), Math::max);
        meters.time(stepStart, frontier, now, meters.stride(), others);
    }

    /** The server has said why the view is behind. */
    public void noticed(String reason) {
        notice = reason;
    }

    public String view() {
        return view;
    }

    public Frontier received() {
        return received;
    }

    List<String> sources() {
        return received.sources();
    }

    String notice() {
        return notice;
    }

    /** The longest wait that ended since the last call, or that is still going on. */
    long takeRecentWorst(long now) {
        return Math.max(recentWorst.getAndSet(0), meters.longestWait(received, Frontier.EMPTY, now));
    }

    /** The longest wait of any subscriber that has ended since the last call. */
    long takeWorstOfAll() {
        return worstOfAll.getAndSet(0);
    }

    Histogram probe() {
        return probe;
    }

    Histogram others() {
        return others;
    }
}
