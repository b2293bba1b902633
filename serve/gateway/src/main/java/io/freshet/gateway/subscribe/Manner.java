package io.freshet.gateway.subscribe;

import io.freshet.core.Frontier;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import java.time.Duration;

/**
 * What a client's settings ask of its subscriptions.
 *
 * @param frontierOnRows whether every line has the frontier, and not only those that close it
 */
public record Manner(Frontier minFrontier, Duration progressInterval, boolean everyStep, boolean frontierOnRows) {
    public static Manner of(Settings settings, Cluster cluster) {
        return new Manner(
                cluster.minFrontiers().minFrontier(settings),
                settings.progressInterval(),
                settings.get(Setting.EVERY_STEP).equals("on"),
                settings.get(Setting.FRONTIER_ON_ROWS).equals("on"));
    }

    /** The same, but starting no earlier than this either. */
    public Manner atLeast(Frontier least) {
        return new Manner(minFrontier.join(least), progressInterval, everyStep, frontierOnRows);
    }
}
