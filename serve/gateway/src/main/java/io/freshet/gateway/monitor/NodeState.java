package io.freshet.gateway.monitor;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.roll.Heard;
import io.freshet.runtime.roll.Vitals;
import org.jspecify.annotations.Nullable;

/**
 * A node of the cluster file.
 *
 * @param vitals null if it is silent: dead, paused or cut off
 * @param silentMillis for how long, if it has been heard before
 */
public record NodeState(
        NodeSpec spec, @Nullable Vitals vitals, @Nullable Long silentMillis) {

    static NodeState of(NodeSpec spec, @Nullable Heard heard, long nowNanos) {
        if (heard == null) {
            return new NodeState(spec, null, null);
        }
        return heard.isRecent(nowNanos)
                ? new NodeState(spec, heard.vitals(), null)
                : new NodeState(spec, null, (nowNanos - heard.atNanos()) / 1_000_000);
    }

    public boolean isReady() {
        return vitals != null && vitals.status().ready();
    }

    public boolean isLeader() {
        return vitals != null && vitals.status().leader();
    }
}
