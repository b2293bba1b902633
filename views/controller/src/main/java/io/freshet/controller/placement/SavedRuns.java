package io.freshet.controller.placement;

import io.freshet.controller.moments.MomentLog;
import io.freshet.core.Moment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The checkpoints that workers say they have, and which of them a group could go on from. */
public final class SavedRuns {
    private final MomentLog moments;
    private final Map<String, WorkerId> byName = new HashMap<>();
    private final Map<WorkerId, List<SavedRange>> byWorker = new LinkedHashMap<>();

    /** Each is tried once in a term, so that one that never works can't keep a group from being rebuilt. */
    private final Set<SavedRange.Id> tried = new HashSet<>();

    /** Those that every one of their workers has, by group and newest first. Null from a report until it is next needed. */
    private @Nullable Map<Long, List<SavedRange>> whole;

    public SavedRuns(MomentLog moments) {
        this.moments = moments;
    }

    /** Files all that a worker has. */
    public void heard(WorkerId worker, List<SavedRange> saved) {
        byWorker.remove(byName.put(worker.name(), worker));
        byWorker.put(worker, saved);
        whole = null;
    }

    /** A new leader hears from every worker at once, so this is not worked out for each. */
    private List<SavedRange> wholeOf(long group) {
        if (whole == null) {
            whole = findWhole();
        }
        return whole.getOrDefault(group, List.of());
    }

    private Map<Long, List<SavedRange>> findWhole() {
        Map<SavedRange.Id, List<SavedRange>> ranges = byWorker.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(SavedRange::id, LinkedHashMap::new, Collectors.toList()));
        tried.retainAll(ranges.keySet());
        return ranges.values().stream()
                .filter(all -> all.size() == all.getFirst().run().workers().size())
                .map(List::getFirst)
                .sorted(Comparator.comparingLong(each -> -each.moment().seq()))
                .collect(Collectors.groupingBy(each -> each.run().group()));
    }

    /** A run that goes on from the group's newest checkpoint whose workers are all live, if it has one left to try. */
    Optional<Run> resume(Group group, List<WorkerId> live, RandomGenerator random) {
        for (SavedRange saved : wholeOf(group.id())) {
            List<WorkerId> lives = saved.run().workerNames().stream()
                    .flatMap(name ->
                            live.stream().filter(worker -> worker.name().equals(name) && byWorker.containsKey(worker)))
                    .toList();
            if (lives.size() == saved.run().workers().size()
                    && isInLog(saved.moment())
                    && saved.run().views().containsAll(group.views())
                    && tried.add(saved.id())) {
                return Optional.of(saved.run().resumedAt(saved.moment(), random.nextLong(1, Long.MAX_VALUE), lives));
            }
        }
        return Optional.empty();
    }

    /** What the worker should delete, because its group has gone, or it is too old. */
    public List<SavedRange.Id> useless(WorkerId worker, Set<Long> groups) {
        return byWorker.getOrDefault(worker, List.of()).stream()
                .filter(saved -> !groups.contains(saved.run().group())
                        || !moments.keepsAfter(saved.moment().seq())
                        || saved.isOutdoneBy(wholeOf(saved.run().group())))
                .map(SavedRange::id)
                .toList();
    }

    private boolean isInLog(Moment moment) {
        List<Moment> since = moments.after(moment.seq() - 1);
        return !since.isEmpty()
                && since.getFirst().frontier().hasAll(moment.frontier().sources())
                && since.getFirst().restrict(moment.frontier().sources()).equals(moment);
    }
}
