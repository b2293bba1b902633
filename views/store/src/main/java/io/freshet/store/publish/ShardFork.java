package io.freshet.store.publish;

import io.freshet.core.Moment;
import io.freshet.store.protocol.Result;
import io.freshet.store.publish.ForkStatus.Phase;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A run's fork at one shard. From when it is wanted until the version of the switch, the run's steps may not be the real ones, so they
 * must never be sent under an ordinary lease.
 */
final class ShardFork {
    /** How many ticks the shard may take to come to a version that the run can go on from. */
    private static final int MOST_PENDING_TICKS = 200;

    private final long wantedAt;
    private Phase phase = Phase.PENDING;
    private long[] versions = {};
    private long mirrored;
    private long switchVersion;
    private boolean settling;
    private @Nullable Moment stored;
    private @Nullable String endReason;

    ShardFork(long tick) {
        this.wantedAt = tick;
    }

    Phase phase() {
        return phase;
    }

    /** Whether the run is still kept from ordinary leases. */
    boolean isUnderWay() {
        return phase != Phase.SWITCHED;
    }

    boolean isOverdue(long tick) {
        return phase == Phase.PENDING && tick - wantedAt > MOST_PENDING_TICKS;
    }

    void onGranted(Result.Granted grant) {
        phase = Phase.FORKED;
        versions = Arrays.stream(grant.versions()).distinct().sorted().toArray();
    }

    void onStored(@Nullable Moment moment) {
        stored = moment;
    }

    void onMirrored(long version) {
        mirrored = version;
    }

    void settle() {
        settling = true;
    }

    boolean isSettling() {
        return settling;
    }

    void switchAt(long version) {
        switchVersion = version;
    }

    /** The first version at which the run's state is the real one again, or 0 if that isn't known. */
    long switchVersion() {
        return switchVersion;
    }

    void onSwitching() {
        phase = Phase.SWITCHING;
    }

    void onSwitched() {
        phase = Phase.SWITCHED;
    }

    void end(String reason) {
        phase = Phase.ENDED;
        endReason = endReason == null ? reason : endReason;
    }

    /** The next version at which a view was forked, once it has been granted. */
    long leapLimit(long from) {
        return Arrays.stream(versions)
                .filter(version -> version > from)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    ForkStatus status() {
        return new ForkStatus(
                phase,
                versions.length == 0 ? 0 : versions[versions.length - 1],
                stored,
                mirrored,
                phase == Phase.ENDED ? endReason : null);
    }
}
