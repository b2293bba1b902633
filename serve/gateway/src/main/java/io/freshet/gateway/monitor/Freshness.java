package io.freshet.gateway.monitor;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The lags of some views, at one time.
 *
 * @param atMs on the gateway's monotonic clock
 * @param worstMsBySources for each set of sources, the worst lag among the views over exactly that set
 */
public record Freshness(long atMs, int medianMs, int worstMs, Map<String, Integer> worstMsBySources) {

    /** Counts only the views that {@code sourcesOf} has, by id. It gives nothing if none of those had a lag. */
    static Optional<Freshness> of(LagHistory.Second second, Map<Long, String> sourcesOf) {
        int[] lags = new int[second.views().length];
        int count = 0;
        Map<String, Integer> worst = new HashMap<>();
        for (int i = 0; i < lags.length; i++) {
            String sources = sourcesOf.get(second.views()[i]);
            int lag = second.lagMillis()[i];
            if (sources != null && lag != LagHistory.UNKNOWN) {
                lags[count++] = lag;
                worst.merge(sources, lag, Math::max);
            }
        }
        Arrays.sort(lags, 0, count);
        return count == 0
                ? Optional.empty()
                : Optional.of(new Freshness(second.atMillis(), lags[count / 2], lags[count - 1], worst));
    }
}
