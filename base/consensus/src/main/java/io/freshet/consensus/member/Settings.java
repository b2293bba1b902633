package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftEngine;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.time.Duration;

/**
 * The cluster file's {@code consensus.*} settings.
 *
 * @param batchInterval the least time between a leader's entries; each costs every member a sync
 * @param checkpointBytes the least log written between checkpoints
 * @param diskReserveBytes the free space below which a disk counts as nearly full
 */
record Settings(RaftEngine.Tuning tuning, Duration batchInterval, long checkpointBytes, long diskReserveBytes) {
    static Settings of(ClusterConfig config, Role role) {
        long checkpointBytes = config.get(ClusterSetting.CONSENSUS_CHECKPOINT_BYTES);
        return new Settings(
                new RaftEngine.Tuning(
                        config.get(ClusterSetting.CONSENSUS_FAILURE_TIMEOUT),
                        Math.min(checkpointBytes, config.get(ClusterSetting.CONSENSUS_MEMORY_BYTES)),
                        role == Role.SOURCE || role == Role.STORE),
                config.get(ClusterSetting.CONSENSUS_BATCH),
                checkpointBytes,
                config.get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES));
    }

    int segmentBytes() {
        return Math.clamp(checkpointBytes / 4, 256, 16 << 20);
    }
}
