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
 * The positions of one source that nobody was acknowledged, and what the log has there. A gap can stay for good: an
 * attempt that a cut held up may land after its repeat. Only {@link #ignore} may be called from other threads.
 */
final class Gaps {
    /** Stands for any change to a table that is not the workload's. */
    static final String FOREIGN = "another client's change";

    private record Gap(long since, Set<String> changes) {}

    private final SortedMap<Long, Gap> gaps = new TreeMap<>();
    private final Queue<Long> foreign = new ConcurrentLinkedQueue<>();
    /** For each change, how many attempts were taken as not saved, and have not been seen to land after all. */
    private final Map<String, Integer> givenUp = new HashMap<>();

    private long scanned;
    private long judged;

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

    /** Notes that an attempt with this change was taken as not saved. */
    void giveUp(String change) {
        givenUp.merge(change, 1, Integer::sum);
    }

    /**
     * The known gaps, found before this time, that no attempt that was given up accounts for. The source has then saved
     * a commit twice, or one that it refused. Each gap is judged once.
     */
    List<Long> unexplained(long foundBefore) {
        List<Long> unexplained = new ArrayList<>();
        for (Map.Entry<Long, Gap> entry : gaps.tailMap(judged + 1).entrySet()) {
            Gap gap = entry.getValue();
            if (gap.since() >= foundBefore || gap.changes().isEmpty()) {
                break;
            }
            judged = entry.getKey();
            Optional<String> late =
                    gap.changes().stream().filter(givenUp::containsKey).findAny();
            late.ifPresent(change -> givenUp.computeIfPresent(change, (_, count) -> count > 1 ? count - 1 : null));
            if (late.isEmpty() && !gap.changes().contains(FOREIGN)) {
                unexplained.add(judged);
            }
        }
        return unexplained;
    }

    /** Each known change, with the latest gap that has it. */
    Map<String, Long> positionsByChange() {
        Map<String, Long> positions = new HashMap<>();
        gaps.forEach((position, gap) -> gap.changes().forEach(change -> positions.put(change, position)));
        return positions;
    }
}
