package io.freshet.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlacerTest {
    private static final List<String> SOURCES = List.of("carriers", "orders", "shipments");
    private static final List<String> ZONES = List.of("a", "b", "c");

    private static Blueprint layout(String hosts, int shards, int workers) {
        return new Blueprint(
                List.of(new Blueprint.Pool(hosts, ZONES, List.of())), SOURCES, 3, shards, workers, 3, 6543);
    }

    private static ClusterConfig found(Blueprint layout) {
        return ClusterConfig.of(Placer.found(layout, List.of())).withLayout(layout);
    }

    @Test
    void nodesThatStandInForEachOtherShareNeitherMachineNorZone() {
        for (String hosts : List.of("m[1-3]", "m[1-4]", "m[1-11]", "m[001-250].example.com")) {
            ClusterConfig config = found(layout(hosts, 4, 1000));

            config.nodes().stream()
                    .filter(node -> node.role() != Role.WORKER)
                    .collect(Collectors.groupingBy(NodeSpec::group))
                    .forEach((group, nodes) -> assertThat(nodes)
                            .as(group)
                            .extracting(NodeSpec::zone)
                            .containsExactlyInAnyOrderElementsOf(ZONES));
            assertThat(config.nodes()).extracting(NodeSpec::address).doesNotHaveDuplicates();
        }
    }

    @Test
    void poolsKeepMachinesForTheirRoles() {
        Blueprint layout = new Blueprint(
                List.of(
                        new Blueprint.Pool(
                                "db[1-3]",
                                List.of(),
                                List.of(
                                        Role.SOURCE,
                                        Role.REPLICA,
                                        Role.STORE,
                                        Role.CONTROLLER,
                                        Role.CAPTURE,
                                        Role.GATEWAY)),
                        new Blueprint.Pool("w[08-11]", List.of(), List.of(Role.WORKER))),
                SOURCES,
                2,
                1,
                8,
                2,
                6543);

        assertThat(found(layout).active(Role.WORKER).stream()
                        .collect(Collectors.groupingBy(NodeSpec::host, Collectors.counting())))
                .isEqualTo(Map.of("w08", 2L, "w09", 2L, "w10", 2L, "w11", 2L));
    }

    @Test
    void aListedNodeStaysWhereItIsAndItsPeersKeepAway() {
        NodeSpec pinned = NodeSpec.sourceVoter("orders", 2, "m1", 9000);

        List<NodeSpec> nodes = Placer.found(layout("m[1-3]", 1, 2), List.of(pinned));

        assertThat(nodes)
                .contains(pinned)
                .filteredOn(node -> node.group().equals(pinned.group()))
                .extracting(NodeSpec::host)
                .containsExactlyInAnyOrder("m1", "m2", "m3");
    }

    @Test
    void newMachinesGetTheNewNodesAndAMatchingClusterNeedsNoChange() {
        ClusterConfig config = found(layout("m[1-3]", 1, 3));
        Blueprint bigger = layout("m[1-6]", 2, 6);

        Membership.Change change = Placer.change(bigger, config);

        assertThat(change.drain()).isEmpty();
        assertThat(change.join()).hasSize(6).allMatch(node -> node.host().matches("m[4-6]"));
        assertThat(Placer.change(bigger, config.with(config.membership().apply(change))))
                .isEqualTo(Membership.Change.joining(List.of()));
    }

    @Test
    void aMachineThatIsTakenOutHasItsNodesReplacedButNotItsVoters() {
        ClusterConfig small = found(layout("m[1-3]", 1, 3));
        ClusterConfig config = small.with(small.membership().apply(Placer.change(layout("m[1-6]", 2, 6), small)));

        Membership.Change change = Placer.change(layout("m[1-5]", 2, 6), config);

        assertThat(change.drain())
                .contains("store-2-1", "store-2-2", "store-2-3")
                .hasSameSizeAs(change.join());
        assertThat(change.join()).noneMatch(node -> node.host().equals("m6"));
        assertThatThrownBy(() -> Placer.change(layout("m[2-6]", 2, 6), config))
                .hasMessageContaining("is on m1")
                .hasMessageContaining("freshet replace");
    }

    @Test
    void aDrainedReplicaReturnsOnlyIfReplicasAreAskedFor() {
        ClusterConfig whole = found(layout("m[1-3]", 1, 3));
        ClusterConfig config = whole.with(whole.membership().apply(Membership.Change.removing(List.of("orders-r2"))));
        Blueprint bigger = layout("m[1-3]", 1, 4);
        Blueprint edited = new Blueprint(bigger.machines(), SOURCES, 4, 1, 3, 3, 6543);

        assertThat(Placer.change(bigger, config, Placer.Replicas.AS_THEY_ARE).join())
                .map(NodeSpec::name)
                .containsExactly("worker-4");
        assertThat(Placer.change(bigger, config).join()).map(NodeSpec::name).containsExactly("orders-r2", "worker-4");
        assertThat(Placer.change(edited, config, Placer.Replicas.AS_THEY_ARE)).isEqualTo(Placer.change(edited, config));
    }

    @Test
    void saysWhatIsWrongWithAListOfHosts() {
        assertThatThrownBy(() -> found(layout("m[1-3],m2", 1, 2))).hasMessage("the machine m2 is listed twice");
        assertThatThrownBy(() -> found(layout("m[3-1]", 1, 2))).hasMessageContaining("runs backward");
        assertThatThrownBy(() -> found(layout("m[1-", 1, 2))).hasMessageContaining("is not a host");
        assertThatThrownBy(() -> found(layout("m[1-999999]", 1, 2))).hasMessageContaining("at most");
    }
}
