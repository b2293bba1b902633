package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All that some views and tables are computed from. While none of it changes, what was read of them holds, however old it is. */
record Origins(Catalog catalog, List<ViewDef> views, List<TableDef> tables) {
    /** How long a source is waited for, if a new moment would do instead. */
    private static final Duration PATIENCE = Duration.ofMillis(400);

    boolean has(TableDef table) {
        return allTables().anyMatch(each -> each.id() == table.id());
    }

    /** Whether nothing has changed since a frontier. Only the primaries of built-in sources can say so, and time never stands still. */
    CompletableFuture<Boolean> areQuietSince(Cluster cluster, Job job, Frontier frontier) {
        Map<String, List<TableDef>> bySource =
                allTables().collect(Collectors.groupingBy(TableDef::source, TreeMap::new, Collectors.toList()));
        if (views.stream().anyMatch(view -> !bySource.keySet().containsAll(view.sources()))
                || !frontier.hasAll(bySource.keySet())
                || bySource.keySet().stream()
                        .anyMatch(source -> catalog.followed(source).isPresent())) {
            return CompletableFuture.completedFuture(false);
        }
        return Futures.all(bySource.values().stream()
                        .map(some -> areQuietSince(cluster, job, frontier, some))
                        .toList())
                .thenCompose(quiet -> quiet.contains(false)
                        ? CompletableFuture.completedFuture(false)
                        : areDefinedAlike(cluster, job));
    }

    private static CompletableFuture<Boolean> areQuietSince(
            Cluster cluster, Job job, Frontier frontier, List<TableDef> ofOneSource) {
        String source = ofOneSource.getFirst().source();
        return (cluster.controller().isConnected()
                        ? cluster.summary(job, source, PATIENCE)
                        : cluster.summary(job, source))
                .thenApply(summary -> summary.isPresent()
                        && ofOneSource.stream()
                                .noneMatch(table ->
                                        summary.get().mayHaveChangedAfter(frontier.position(source), table.id())));
    }

    /** A migration changes rows and definitions at once, and its rows may be seen before this gateway has heard. */
    private CompletableFuture<Boolean> areDefinedAlike(Cluster cluster, Job job) {
        CompletableFuture<?> heard = cluster.controller().isConnected()
                ? job.await(cluster.controller().refreshCatalog())
                : Futures.done();
        return heard.thenApply(_ -> cluster.catalog().version() == catalog.version()
                && views.stream().noneMatch(cluster.catalog().replacements()::isLeftBehind));
    }

    Stream<TableDef> allTables() {
        List<TableDef> all = new ArrayList<>(tables);
        Set<Long> seen = new HashSet<>();
        for (Queue<ViewDef> left = new ArrayDeque<>(views); !left.isEmpty(); ) {
            ViewDef view = left.remove();
            if (seen.add(view.id())) {
                view.plan().find(Plan.TableScan.class).forEach(scan -> all.add(scan.table()));
                view.plan()
                        .find(Plan.ViewScan.class)
                        .forEach(scan -> left.add(catalog.view(scan.viewId()).orElseThrow(Cluster::namesChanged)));
            }
        }
        return all.stream();
    }
}
