package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftEngine;
import io.freshet.runtime.config.ClusterConfig;
import java.time.Duration;

/**
 * The cluster file's {@code consensus.*} settings.
 *
 * @param batchInterval the least time between a leader's entries; each costs every member a sync
 * @param checkpointBytes the least log written between checkpoints
 * @param diskReserveBytes the free space below which a disk counts as nearly full
 */
record Settings(RaftEngine.Tuning tuning, Duration batchInterval, long checkpointBytes, long diskReserveBytes) {
    static Settings of(ClusterConfig config) {
        long checkpointBytes = config.setting("consensus.checkpoint_bytes", 64 << 20);
        return new Settings(
                new RaftEngine.Tuning(
                        Duration.ofMillis(config.setting("consensus.failure_timeout_ms", 350)),
                        config.setting("consensus.memory_bytes", Math.min(checkpointBytes, 24 << 20))),
                Duration.ofNanos(1000 * config.setting("consensus.batch_micros", 1000)),
                checkpointBytes,
                config.setting("consensus.disk_reserve_bytes", 256L << 20));
    }

    int segmentBytes() {
        return Math.clamp(checkpointBytes / 4, 256, 16 << 20);
    }
}
