package io.freshet.controller.placement;

import io.freshet.controller.placement.Group.Member;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether some run that publishes is working off a backlog. No fill that readers can do without starts then: it would take the same links
 * and cores, and a move would be judged by a load that is about to end.
 */
final class Backlog {
    /** Loads are smoothed, and take this long to show that a backlog has gone. */
    private static final Duration AFTERMATH = Duration.ofSeconds(3);

    /** A run that is always behind must not keep standbys from being rebuilt. So a backlog counts for this long, and again after as long a gap. */
    private static final Duration LONGEST = Duration.ofMinutes(1);

    private record Spell(Duration began, Duration lastSeen) {}

    private @Nullable Spell spell;

    /** Takes the latest loads, and says whether fills should wait. */
    boolean observe(List<Group> groups, Duration now) {
        if (groups.stream().flatMap(group -> group.members().stream()).anyMatch(Member::isCatchingUp)) {
            spell = new Spell(spell != null && isWithin(LONGEST, spell.lastSeen, now) ? spell.began : now, now);
        }
        return spell != null && isWithin(AFTERMATH, spell.lastSeen, now) && isWithin(LONGEST, spell.began, now);
    }

    private static boolean isWithin(Duration span, Duration since, Duration now) {
        return now.minus(since).compareTo(span) < 0;
    }
}
