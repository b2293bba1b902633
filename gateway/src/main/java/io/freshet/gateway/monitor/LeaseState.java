package io.freshet.gateway.monitor;

import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RunLoad;
import io.freshet.plan.Catalog;
import io.freshet.plan.ViewDef;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A group of views, the run that holds their leases, and what that run costs.
 *
 * @param standbys the workers of the other runs that are ready to take over
 */
public record LeaseState(
        long group,
        long run,
        List<String> sources,
        int views,
        List<String> workers,
        List<String> standbys,
        double cores,
        long stateBytes,
        long rowsPerSecond) {

    static List<LeaseState> of(List<RunLoad> runs, Catalog catalog) {
        return runs.stream()
                .collect(Collectors.groupingBy(RunLoad::group, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(group ->
                        group.stream().filter(RunLoad::leased).limit(1).map(holder -> of(holder, group, catalog)))
                .toList();
    }

    /** Several groups may read one table, and each sees the same changes, so a key's rate is the highest seen. */
    static List<HotKey> hotKeys(List<RunLoad> runs) {
        Map<List<String>, HotKey> hottest = new LinkedHashMap<>();
        runs.stream()
                .filter(run -> run.leased() && run.ready())
                .flatMap(run -> run.hotKeys().stream())
                .sorted(Comparator.comparingLong(HotKey::rowsPerSecond).reversed())
                .forEach(key -> hottest.putIfAbsent(List.of(key.table(), key.column(), key.value()), key));
        return List.copyOf(hottest.values());
    }

    private static LeaseState of(RunLoad holder, List<RunLoad> group, Catalog catalog) {
        List<String> sources = holder.views().stream()
                .flatMap(view -> catalog.view(view).stream())
                .findFirst()
                .map(ViewDef::sources)
                .orElse(List.of());
        return new LeaseState(
                holder.group(),
                holder.run(),
                sources,
                holder.views().size(),
                workers(List.of(holder)),
                workers(group.stream()
                        .filter(run -> run.run() != holder.run() && run.ready())
                        .toList()),
                holder.cores(),
                holder.stateBytes(),
                holder.rowsPerSecond());
    }

    private static List<String> workers(Collection<RunLoad> runs) {
        return runs.stream()
                .flatMap(run -> run.ranges().stream())
                .map(RunLoad.Range::worker)
                .distinct()
                .toList();
    }
}
