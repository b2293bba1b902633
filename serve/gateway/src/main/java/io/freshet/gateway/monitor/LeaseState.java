package io.freshet.gateway.monitor;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RunLoad;
import io.freshet.gateway.system.ViewState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A group of views, the run that holds their leases, and what that run costs.
 *
 * @param workers none if no run that works holds the leases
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

    /** A run that has lost its leases may not know, so the stores are believed. A group that others have replaced is left out. */
    static List<LeaseState> of(List<RunLoad> runs, List<ViewState> views, Catalog catalog) {
        Set<Long> granted =
                views.stream().map(ViewState::holder).filter(Objects::nonNull).collect(Collectors.toSet());
        Predicate<RunLoad> holds = run -> run.leased() && granted.contains(run.run());
        Set<Long> unheld =
                views.stream().map(state -> state.view().id()).collect(Collectors.toCollection(HashSet::new));
        runs.stream().filter(holds).forEach(run -> run.views().forEach(unheld::remove));
        return runs.stream()
                .collect(Collectors.groupingBy(RunLoad::group, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(group -> group.stream()
                        .anyMatch(holds.or(run -> run.views().stream().anyMatch(unheld::contains))))
                .map(group -> of(group.stream().filter(holds).findFirst(), group, catalog))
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

    private static LeaseState of(Optional<RunLoad> holder, List<RunLoad> group, Catalog catalog) {
        RunLoad shown = holder.orElse(group.getLast());
        List<String> sources = shown.views().stream()
                .flatMap(view -> catalog.view(view).stream())
                .findFirst()
                .map(ViewDef::sources)
                .orElse(List.of());
        return new LeaseState(
                shown.group(),
                shown.run(),
                sources,
                shown.views().size(),
                workers(holder.stream().toList()),
                workers(group.stream()
                        .filter(run -> run.ready() && !holder.equals(Optional.of(run)))
                        .toList()),
                holder.map(RunLoad::cores).orElse(0.0),
                holder.map(RunLoad::stateBytes).orElse(0L),
                holder.map(RunLoad::rowsPerSecond).orElse(0L));
    }

    private static List<String> workers(Collection<RunLoad> runs) {
        return runs.stream()
                .flatMap(run -> run.ranges().stream())
                .map(RunLoad.Range::worker)
                .distinct()
                .toList();
    }
}
