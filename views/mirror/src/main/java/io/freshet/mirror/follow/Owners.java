package io.freshet.mirror.follow;

import io.freshet.core.Hashing;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.ViewRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Which gateways mirror each view. They stand in a ring, and each shard's views are spread over one stretch of it, so a
 * gateway follows few shards and few groups. Any gateway can serve any view, so two that disagree lose only efficiency.
 */
public final class Owners {
    /** Of each view. */
    public static final int COUNT = 2;

    private final ShardMap map;
    private final List<Integer> shards;
    private final List<List<String>> rankings;

    /**
     * Where some views of a shard are mirrored.
     *
     * @param gateways the owners, and then every other gateway in the order in which it stands in for them
     */
    public record Ranking(int shard, List<String> gateways) {}

    public Owners(ClusterConfig config) {
        this.map = config.shardMap();
        this.shards = map.shards();
        List<NodeSpec> ring = zonesInTurn(config.active(Role.GATEWAY));
        this.rankings = IntStream.range(0, ring.size())
                .mapToObj(place -> startingAt(place, ring))
                .toList();
    }

    /** Whether there are so few gateways that each owns every view. */
    public boolean areAll() {
        return rankings.size() <= COUNT;
    }

    /** In the order of the ring. */
    public List<String> gateways() {
        return rankings.stream().map(List::getFirst).toList();
    }

    public boolean include(String gateway, ViewRef view) {
        return areAll() || of(view).gateways().subList(0, COUNT).contains(gateway);
    }

    public Ranking of(ViewRef view) {
        int shard = map.home(view.key());
        int offset = Math.floorMod(Hashing.combine(view.name().hashCode(), 0), rankings.size());
        return new Ranking(shard, rankings.get((shards.indexOf(shard) * rankings.size() + offset) / shards.size()));
    }

    private static List<NodeSpec> zonesInTurn(List<NodeSpec> gateways) {
        Map<String, Integer> inZone = new HashMap<>();
        Map<NodeSpec, Integer> turns = new HashMap<>();
        gateways.forEach(gateway -> turns.put(gateway, inZone.merge(gateway.zone(), 1, Integer::sum)));
        return gateways.stream()
                .sorted(Comparator.comparingInt((NodeSpec gateway) -> turns.getOrDefault(gateway, 0))
                        .thenComparing(NodeSpec::zone))
                .toList();
    }

    /** The second owner is the next gateway that is least likely to fail with the first. */
    private static List<String> startingAt(int place, List<NodeSpec> ring) {
        List<NodeSpec> order = new ArrayList<>(ring);
        Collections.rotate(order, -place);
        NodeSpec first = order.getFirst();
        order.subList(1, order.size())
                .sort(Comparator.comparing((NodeSpec other) -> other.zone().equals(first.zone()))
                        .thenComparing(other -> other.machine().equals(first.machine())));
        return order.stream().map(NodeSpec::name).toList();
    }
}
