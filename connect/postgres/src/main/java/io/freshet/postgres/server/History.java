package io.freshet.postgres.server;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A timeline, and the promotions that led to it. Its number alone is not enough: two standbys that are each promoted give
 * theirs the same one.
 *
 * @param promotions oldest first; none if an earlier release kept none
 */
public record History(Timeline timeline, List<Promotion> promotions) {
    /**
     * The start of a timeline.
     *
     * @param left the number of the one before
     * @param digest of its first record, which has the time; null if the server no longer had that
     */
    public record Promotion(
            int left, int entered, long position, @Nullable Long digest) {
        boolean mayBe(Promotion other) {
            return entered == other.entered
                    && position == other.position
                    && (digest == null || other.digest == null || digest.equals(other.digest));
        }
    }

    /** How far this history is the other too, or -1 if it does not come by that one's timeline. */
    public long shares(History other) {
        if (timeline.systemId() != other.timeline.systemId()) {
            return -1;
        }
        long left = timeline.equals(other.timeline)
                ? Long.MAX_VALUE
                : promotions.stream()
                        .filter(promotion -> promotion.left() == other.timeline.number())
                        .mapToLong(Promotion::position)
                        .findFirst()
                        .orElse(-1);
        return Math.min(left, partsFrom(other));
    }

    /** Whether each has had a promotion that the other has not. */
    public boolean isRivalOf(History other) {
        return partsFrom(other) != Long.MAX_VALUE;
    }

    /** The number of the timeline on which it passed this position. */
    public int numberAt(long position) {
        return promotions.stream()
                .filter(promotion -> promotion.position() > position)
                .mapToInt(Promotion::left)
                .findFirst()
                .orElse(timeline.number());
    }

    private long partsFrom(History other) {
        for (int i = 0; i < Math.min(promotions.size(), other.promotions.size()); i++) {
            if (!promotions.get(i).mayBe(other.promotions.get(i))) {
                return Math.min(
                        promotions.get(i).position(), other.promotions.get(i).position());
            }
        }
        return Long.MAX_VALUE;
    }
}
