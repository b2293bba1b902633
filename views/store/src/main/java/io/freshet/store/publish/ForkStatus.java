package io.freshet.store.publish;

import io.freshet.core.Moment;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a run's fork stands, over all its shards.
 *
 * @param forkedAt the newest version at which a shard forked. Only a step that starts there or later may differ from the real one.
 * @param stored the moment that all drafts have, or null before their first step
 * @param mirrored the version up to which the mirrors that answer have sorted the differences; 0 until the fork is settled
 * @param endReason why it has ended, if it has. It never holds a row.
 */
public record ForkStatus(
        Phase phase,
        long forkedAt,
        @Nullable Moment stored,
        long mirrored,
        @Nullable String endReason) {
    static final ForkStatus NONE = new ForkStatus(Phase.NONE, 0, null, 0, null);

    public enum Phase {
        NONE,
        /** Some shard has yet to grant it. */
        PENDING,
        FORKED,
        SWITCHING,
        /** The run is an ordinary one again: the holder where its switch won, and a standby elsewhere. */
        SWITCHED,
        /** The run's steps are discarded, and it takes no lease. */
        ENDED
    }

    /** Of two shards together. */
    ForkStatus and(ForkStatus other) {
        Phase both = Stream.of(Phase.ENDED, Phase.PENDING, Phase.FORKED, Phase.SWITCHING)
                .filter(first -> phase == first || other.phase == first)
                .findFirst()
                .orElse(phase);
        Moment older = stored == null || other.stored == null
                ? null
                : stored.seq() <= other.stored.seq() ? stored : other.stored;
        return new ForkStatus(
                both,
                Math.max(forkedAt, other.forkedAt),
                older,
                Math.min(mirrored, other.mirrored),
                endReason == null ? other.endReason : endReason);
    }
}
