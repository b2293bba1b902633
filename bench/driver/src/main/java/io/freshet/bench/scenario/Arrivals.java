package io.freshet.bench.scenario;

import io.freshet.bench.data.Source;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Durations;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.profile.Profile;
import io.freshet.core.Frontier;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** Times the way of one commit to shipments, from its acknowledgement to the source's nodes and to every view's subscriber. */
final class Arrivals {
    private static final String SOURCE = Source.SHIPMENTS.sqlName();
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration LIMIT = Duration.ofMinutes(20);

    private final Stage stage;
    private final Meters meters;
    private final Profile profile;
    private final Map<String, List<String>> workers;
    private final List<String> nodes;

    /** Asks the cluster who is who, so make it before the commit. */
    Arrivals(Stage stage, Meters meters, Profile profile) {
        this.stage = stage;
        this.meters = meters;
        this.profile = profile;
        this.workers = stage.cluster().workersOfViews();
        this.nodes = stage.nodes(node -> SOURCE.equals(node.source()));
    }

    /** Returns when every view of the source has shown the commit, and gives each one's wait to {@code views}. */
    void await(Frontier commit, long acknowledged, Durations views) {
        CompletableFuture<Durations> atNodes = CompletableFuture.supplyAsync(
                () -> awaitNodes(commit.position(SOURCE), acknowledged),
                Thread.ofPlatform().name("arrivals").daemon()::start);
        List<String> all = meters.viewsOf(SOURCE);
        Map<String, Long> byWorkers = new HashMap<>();
        Set<String> arrived = new HashSet<>();
        poll(all, acknowledged, _ -> Set.copyOf(meters.viewsBehind(commit)), (view, waited) -> {
            views.add(view, waited);
            byWorkers.put(String.join("+", workers.getOrDefault(view, List.of())), waited);
            arrived.add(view);
            if (arrived.size() == Math.ceilDiv(9 * all.size(), 10)) {
                profile.goOn("From then until the last view had it");
            }
        });
        profile.goOn("Afterwards");
        Durations groups = new Durations();
        byWorkers.forEach(groups::add);
        profile.finished("the source's voters and replicas", atNodes.join().summary());
        profile.finished("all the views of the same workers", groups.summary());
        profile.finished("views, at their subscribers", views.summary());
    }

    private Durations awaitNodes(long position, long acknowledged) {
        Durations times = new Durations();
        Function<Set<String>, Set<String>> behind = waiting -> {
            Set<String> rest = new HashSet<>(waiting);
            Map<String, Long> positions = stage.cluster().positions(List.copyOf(waiting));
            rest.removeIf(node -> positions.getOrDefault(node, 0L) >= position);
            return rest;
        };
        poll(nodes, acknowledged, behind, times::add);
        return times;
    }

    /** Tells {@code onArrival} of each name, with the time since {@code from}, once it is no longer among those that are behind. */
    private void poll(
            Collection<String> names,
            long from,
            Function<Set<String>, Set<String>> behind,
            ObjLongConsumer<String> onArrival) {
        Set<String> waiting = new HashSet<>(names);
        while (!waiting.isEmpty()) {
            Set<String> rest = behind.apply(waiting);
            long waited = Clock.now() - from;
            if (waited > LIMIT.toNanos()) {
                throw new BenchException(
                        waiting.iterator().next() + " has not had a commit in " + LIMIT.toMinutes() + " minutes");
            }
            waiting.stream().filter(name -> !rest.contains(name)).forEach(name -> onArrival.accept(name, waited));
            waiting.retainAll(rest);
            stage.supervisor().sleep(POLL);
        }
    }
}
