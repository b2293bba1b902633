package io.freshet.bench.drive;

import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The positions of one source that nobody was acknowledged, and what the log has there. Only {@link #ignore} may be
 * called from other threads.
 */
final class Gaps {
    /** Stands for any change to a table that is not the workload's. */
    static final String FOREIGN = "another client's change";

    private record Gap(long since, Set<String> changes) {}

    private final String source;
    private final SortedMap<Long, Gap> gaps = new TreeMap<>();
    private final Queue<Long> foreign = new ConcurrentLinkedQueue<>();
    /** The changes of attempts that were taken as not saved, each with the grounds for that. */
    private final Map<String, String> givenUp = new HashMap<>();

    private long scanned;
    private long judged;

    Gaps(String source) {
        this.source = source;
    }

    /** Says that a position is another client's. */
    void ignore(long position) {
        foreign.add(position);
    }

    /** Finds the gaps up to this position, and forgets those that have been filled. */
    void update(Acks acks, long highest) {
        long now = Clock.now();
        gaps.keySet().removeIf(position -> acks.timeOf(position) != Clock.NEVER);
        for (long position = Math.max(scanned, acks.loaded()) + 1; position <= highest; position++) {
            if (acks.timeOf(position) == Clock.NEVER) {
                gaps.put(position, new Gap(now, new HashSet<>()));
            }
        }
        scanned = highest;
        foreign.removeIf(position -> {
            gaps.remove(position);
            return position <= highest;
        });
    }

    /** The gaps that were found before this time, and whose changes are not known. */
    List<Long> unread(long foundBefore) {
        return gaps.entrySet().stream()
                .filter(gap -> gap.getValue().since() < foundBefore
                        && gap.getValue().changes().isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean contains(long position) {
        return gaps.containsKey(position);
    }

    /** Notes one of the changes that the log has at a gap. */
    void add(long position, String change) {
        Gap gap = gaps.get(position);
        if (gap != null) {
            gap.changes().add(change);
        }
    }

    /** Notes that an attempt with this change was taken as not saved, and on what grounds. */
    void giveUp(String change, String grounds) {
        givenUp.put(change, grounds);
    }

    /** The commits at the known gaps that were found before this time, but for other clients'. Each is given once. */
    List<Stray> strays(long foundBefore) {
        List<Stray> strays = new ArrayList<>();
        for (Map.Entry<Long, Gap> entry : gaps.tailMap(judged + 1).entrySet()) {
            Gap gap = entry.getValue();
            if (gap.since() >= foundBefore || gap.changes().isEmpty()) {
                break;
            }
            judged = entry.getKey();
            Optional<String> late =
                    gap.changes().stream().filter(givenUp::containsKey).findAny();
            String place = source + ":" + judged;
            if (late.isPresent()) {
                strays.add(new Stray(
                        true,
                        "%s holds a late commit, %s: %s"
                                .formatted(
                                        place,
                                        givenUp.get(late.get()),
                                        late.get().strip())));
            } else if (!gap.changes().contains(FOREIGN)) {
                strays.add(new Stray(false, place + " holds a commit that was refused or repeated: " + gap.changes()));
            }
        }
        return strays;
    }

    /** Each known change, with the latest gap that has it. */
    Map<String, Long> positionsByChange() {
        Map<String, Long> positions = new HashMap<>();
        gaps.forEach((position, gap) -> gap.changes().forEach(change -> positions.put(change, position)));
        return positions;
    }
}
