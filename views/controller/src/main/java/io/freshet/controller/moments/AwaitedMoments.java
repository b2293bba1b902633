package io.freshet.controller.moments;

import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.controller.protocol.Schedule;
import io.freshet.core.ClusterVersion;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The moments that readers have been given, and that no view may leap over. A mark lapses unless a gateway renews it, or views that
 * had stalled would catch up through every moment that some reader once had. The worst that a forgotten reader can get is 40001.
 */
final class AwaitedMoments {
    private static final Duration TERM = ControllerCalls.KeepAwaited.PERIOD.multipliedBy(6);

    /** When each was last marked, by its number. */
    private final NavigableMap<Long, Duration> marks = new TreeMap<>();

    private Duration now = Duration.ZERO;
    private Duration reviewedAt = Duration.ZERO;
    private long lapsedUpTo;
    private boolean hasNews;

    void mark(long seq) {
        hasNews |= marks.put(seq, now) == null && seq <= lapsedUpTo;
    }

    boolean contains(long seq) {
        return marks.containsKey(seq);
    }

    void keepOnlyWithin(MomentLog log) {
        while (!marks.isEmpty() && !log.keepsAfter(marks.firstKey())) {
            marks.pollFirstEntry();
        }
    }

    /** Lets time pass, and gives what the runs are to be told if a mark has lapsed, or has come back. */
    Optional<Schedule.StillAwaited> tick(Duration elapsed) {
        if (ClusterVersion.spoken() < 8) {
            return Optional.empty();
        }
        now = now.plus(elapsed);
        if (now.minus(reviewedAt).compareTo(ControllerCalls.KeepAwaited.PERIOD) < 0) {
            return Optional.empty();
        }
        reviewedAt = now;
        for (var each = marks.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Long, Duration> mark = each.next();
            if (now.minus(mark.getValue()).compareTo(TERM) >= 0) {
                lapsedUpTo = Math.max(lapsedUpTo, mark.getKey());
                hasNews = true;
                each.remove();
            }
        }
        if (!hasNews) {
            return Optional.empty();
        }
        hasNews = false;
        return Optional.of(new Schedule.StillAwaited(
                lapsedUpTo,
                marks.headMap(lapsedUpTo, true).keySet().stream()
                        .mapToLong(Long::longValue)
                        .toArray()));
    }
}
