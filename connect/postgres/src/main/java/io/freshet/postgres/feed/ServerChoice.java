package io.freshet.postgres.feed;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Says when the server that is being decoded is no longer the one to decode. */
final class ServerChoice {
    private static final Duration BEHIND = Duration.ofSeconds(1);

    private final Sighting chosen;
    /** Where another server stood a while ago. */
    private @Nullable Sighting rival;

    ServerChoice(Sighting chosen) {
        this.chosen = chosen;
    }

    @Nullable
    String reasonToLeave(Survey survey, long head, long describedAt) {
        Sighting own = survey.from(chosen.server()).orElse(null);
        if (own != null && own.watch() != chosen.watch()) {
            return own + " has been out of sight, and may be another server";
        }
        if (own != null && !own.standby() && own.takesAnyStandby()) {
            return own + " would take Freshet for a synchronous standby";
        }
        if (own != null && survey.isStranded(own)) {
            return own + " does not follow the new primary";
        }
        Sighting best = survey.withSlot(head)
                .filter(seen -> seen.standby() && seen.startedAt() != chosen.startedAt())
                .findFirst()
                .orElse(null);
        if (best == null) {
            rival = null;
            return null;
        }
        if (own == null || !own.standby()) {
            return best.position() >= Math.max(head, describedAt) ? best + " can take over" : null;
        }
        if (rival == null || own.position() >= rival.position()) {
            rival = best;
        }
        return own.position() < rival.position() && own.atNanos() - rival.atNanos() >= BEHIND.toNanos()
                ? best + " is ahead"
                : null;
    }
}
