package io.freshet.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.Layout;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestartOrderTest {
    private final ClusterConfig config = ClusterConfig.of(new Layout(List.of("s"), 1, 4, 2, 6543).nodes());
    private final Set<String> leaders = new HashSet<>();
    private final RestartOrder order = new RestartOrder(config, 1);

    private static RunLoad run(long id, boolean ready, String... workers) {
        RangeLoad idle = RangeLoad.UNKNOWN;
        return new RunLoad(
                id,
                1,
                List.of(),
                false,
                ready,
                Map.of(),
                Stream.of(workers)
                        .map(worker -> new RunLoad.Range(worker, idle))
                        .toList());
    }

    private List<String> next(Set<String> notReady, RunLoad... runs) {
        List<NodeSpec> batch = order.next(
                config, names -> Collections.disjoint(names, notReady), leaders::contains, Optional.of(List.of(runs)));
        order.take(batch);
        return batch.stream().map(NodeSpec::name).toList();
    }

    /** The batches that can go while nothing changes. */
    private List<List<String>> batches(Set<String> notReady, RunLoad... runs) {
        return Stream.generate(() -> next(notReady, runs))
                .takeWhile(batch -> !batch.isEmpty())
                .toList();
    }

    @Test
    void takesOneOfEachGroupAndOneRunOfEachGroupOfViews() {
        List<List<String>> batches =
                batches(Set.of(), run(1, true, "worker-1", "worker-3"), run(2, true, "worker-2", "worker-4"));

        assertThat(order.isDone()).isTrue();
        assertThat(batches).anyMatch(batch -> batch.containsAll(List.of("worker-1", "worker-3")));
        for (List<String> batch : batches) {
            assertThat(batch.stream()
                            .filter(name -> !name.startsWith("worker"))
                            .map(name -> config.node(name).group()))
                    .doesNotHaveDuplicates()
                    .hasSizeLessThanOrEqualTo(3);
            assertThat(Collections.disjoint(batch, Set.of("worker-1", "worker-3"))
                            || Collections.disjoint(batch, Set.of("worker-2", "worker-4")))
                    .as("%s spares a run", batch)
                    .isTrue();
        }
    }

    @Test
    void captureNodesThatEachLeadASourceGoOneByOne() {
        leaders.addAll(List.of("capture-1", "capture-2"));

        assertThat(batches(Set.of())).noneMatch(batch -> batch.containsAll(leaders));
        assertThat(order.isDone()).isTrue();
    }

    @Test
    void leavesANodeAloneWhileItsStandInIsNotReady() {
        assertThat(batches(Set.of("s-3", "s-r2"), run(1, true, "worker-1"), run(2, false, "worker-2")).stream()
                        .flatMap(List::stream))
                .doesNotContain("s-1", "s-2", "s-r1", "worker-1")
                .contains("worker-2");
    }

    @Test
    void aNodeThatKeepsFailingWaitsLongerUntilItHasRunForAWhile() {
        Backoff backoff = new Backoff();
        List<Long> waits = Stream.generate(() -> backoff.afterFailure(0).toMillis())
                .limit(10)
                .toList();

        assertThat(waits).startsWith(200L, 400L, 800L).endsWith(30_000L, 30_000L);
        assertThat(backoff.afterFailure(Duration.ofMinutes(2).toNanos())).hasMillis(200);
    }

    @Test
    void aGatewayGoesByItself() {
        assertThat(batches(Set.of()))
                .filteredOn(batch -> batch.stream().anyMatch(name -> name.startsWith("gateway")))
                .containsExactly(List.of("gateway-1"), List.of("gateway-2"));
    }

    @Test
    void aLeaderGoesLastOfItsGroup() {
        leaders.add("s-1");
        List<String> voters = batches(Set.of()).stream()
                .flatMap(List::stream)
                .filter(name -> name.matches("s-\\d"))
                .toList();

        assertThat(voters).containsExactly("s-2", "s-3", "s-1");
    }
}
