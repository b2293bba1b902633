package io.freshet.controller.placement;

import io.freshet.controller.moments.MomentLog;
import io.freshet.core.Moment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/** The times at which groups' runs foresee that the clock will pass very many rows. */
final class Midnights {
    /** No run foresees so far, unless the time has since been set back. */
    private static final long FURTHEST_MICROS = 120_000_000;

    private final Workers workers;
    private final MomentLog moments;

    Midnights(Workers workers, MomentLog moments) {
        this.workers = workers;
        this.moments = moments;
    }

    /**
     * Lists those that are still to come, with their rows. A group keeps to the first that one of its runs has foreseen, since they may
     * differ a little.
     */
    void forEach(List<Group> groups, List<Upcoming.Midnight> known, ObjLongConsumer<Upcoming.Midnight> visitor) {
        Map<Long, Upcoming.Midnight> byGroup = new HashMap<>();
        known.forEach(midnight -> byGroup.put(midnight.group(), midnight));
        for (Group group : groups) {
            Foreseen foreseen = group.members().stream()
                    .map(member -> workers.foreseen(member.run()))
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(Foreseen::atMicros))
                    .orElse(null);
            Upcoming.Midnight next = byGroup.getOrDefault(
                    group.id(), foreseen == null ? null : new Upcoming.Midnight(group.id(), foreseen.atMicros()));
            Moment latest = next == null ? null : moments.latest(group.sources());
            long aheadMicros = next == null || latest == null ? 0 : next.atMicros() - latest.nowMicros();
            if (next != null && aheadMicros > 0 && aheadMicros < FURTHEST_MICROS) {
                visitor.accept(next, foreseen == null ? 0 : foreseen.rows());
            }
        }
    }
}
