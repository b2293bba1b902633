package io.freshet.gateway.monitor;

import io.freshet.gateway.system.ViewState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Each view's lag in each recent second. It is kept by view, so that a role's history can be of its views alone. */
final class LagHistory {
    static final int UNKNOWN = -1;

    /** @param views their ids; seconds with the same views share the array */
    record Second(long atMillis, long[] views, int[] lagMillis) {}

    private final Deque<Second> seconds = new ArrayDeque<>();

    /** Adds a second, and gives all that are kept, oldest first. */
    List<Second> add(long atMillis, List<ViewState> views) {
        long[] ids = views.stream().mapToLong(state -> state.view().id()).toArray();
        int[] lags = views.stream()
                .map(ViewState::lagMillis)
                .mapToInt(lag -> lag == null ? UNKNOWN : Math.clamp(lag, 0, Integer.MAX_VALUE))
                .toArray();
        Second last = seconds.peekLast();
        seconds.add(new Second(atMillis, last != null && Arrays.equals(last.views, ids) ? last.views : ids, lags));
        while (atMillis - seconds.getFirst().atMillis > Monitor.MEMORY.toMillis()) {
            seconds.removeFirst();
        }
        return List.copyOf(seconds);
    }
}
