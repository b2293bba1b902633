package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out which nodes must join and drain for a cluster to match a layout. A node that exists is never moved.
 *
 * <p>Nodes that stand in for each other (a group's voters, a source's replicas, the gateways) go to different machines,
 * and then to different zones, as far as there is a choice. No machine gets over half of the workers while another has
 * fewer. Otherwise each goes to the machine with the least to do.
 */
public final class Placer {
    private static final int LEAST_REPLICAS = 2;
    private static final String NOWHERE = "";

    /** The ports before this are left to gateways' clients. */
    static final int FIRST_NODE_PORT = 10;

    private final Blueprint layout;
    private final int voters;
    private final Map<String, Seat> seats = new LinkedHashMap<>();
    private final Map<String, Integer> alikeInZone = new HashMap<>();
    private final List<NodeSpec> members;
    private final List<NodeSpec> joining = new ArrayList<>();
    private final List<String> draining = new ArrayList<>();

    /** A layout has one number of replicas, but a drain can leave one source with fewer than the others. */
    public enum Replicas {
        /** Each source gets the layout's number. */
        EVEN,
        /** Each source keeps its own number, unless the layout's has been changed. */
        AS_THEY_ARE
    }

    /** A machine and what it has so far. */
    private static final class Seat {
        final Host host;
        final Map<String, Integer> alike = new HashMap<>();
        final BitSet ports = new BitSet();
        String zone;
        int load;

        Seat(Host host) {
            this.host = host;
            this.zone = host.zone();
        }
    }

    private Placer(Blueprint layout, List<NodeSpec> members) {
        this.layout = layout;
        this.members = members;
        long present =
                members.stream().filter(node -> node.role() == Role.CONTROLLER).count();
        int usual = present == ClusterConfig.MOST_VOTERS ? ClusterConfig.MOST_VOTERS : ClusterConfig.USUAL_VOTERS;
        this.voters = Objects.requireNonNullElse(layout.voters(), usual);
        require(voters >= usual, "a group can't go back from five voters to three");
        Host.of(layout.machines()).forEach(host -> seats.put(host.name(), new Seat(host)));
        members.forEach(this::account);
    }

    /** The nodes of a new cluster: those that are listed already, and as many more as the layout asks for. */
    public static List<NodeSpec> found(Blueprint layout, List<NodeSpec> listed) {
        return found(layout, listed, 1);
    }

    /** The same, with at least so many groups of capture nodes. */
    public static List<NodeSpec> found(Blueprint layout, List<NodeSpec> listed, int captureGroups) {
        Placer placer = new Placer(layout, listed);
        placer.addVotersBesideStores(layout.sources(), captureGroups);
        ShardMap.shardsOf(listed).forEach(placer::addShard);
        placer.resize(Replicas.EVEN);
        require(placer.draining.isEmpty(), "the layout has no room for " + String.join(", ", placer.draining));
        return Stream.concat(listed.stream(), placer.joining.stream()).toList();
    }

    /** The change to a running cluster. It is empty if the cluster matches the layout, or will once it has drained. */
    public static Membership.Change change(Blueprint layout, ClusterConfig config) {
        return change(layout, config, Replicas.EVEN);
    }

    /** The same, with a choice for the sources that have fewer replicas than the others. */
    public static Membership.Change change(Blueprint layout, ClusterConfig config, Replicas replicas) {
        require(
                layout.sources().containsAll(config.foundingSources())
                        && config.sources().containsAll(layout.sources()),
                "a layout can't change a cluster's built-in sources: add one with CREATE SOURCE");
        Placer placer = new Placer(layout, config.nodes());
        for (NodeSpec node : config.nodes()) {
            require(
                    !node.role().isVoter() || node.role() == Role.STORE || placer.seats.containsKey(node.host()),
                    node.name() + " is on " + node.host()
                            + ", which the layout lacks: move it with freshet replace first");
        }
        boolean grows = layout.voters() != null
                && config.nodes().stream()
                        .anyMatch(node -> node.role().isVoter()
                                && config.groupOf(node).size() < placer.voters
                                && placer.voters == ClusterConfig.MOST_VOTERS);
        if (grows) {
            placer.addVotersBesideStores(placer.sourcesWithVoters(), config.captureGroups());
        }
        placer.resize(replicas);
        if (grows) {
            ShardMap.shardsOf(config.active(Role.STORE).stream()
                            .filter(node -> !placer.draining.contains(node.name()))
                            .toList())
                    .forEach(placer::addShard);
        }
        return new Membership.Change(placer.joining, placer.draining, List.of(), 0, 0, null);
    }

    /** The nodes that a new built-in source still lacks. */
    public static List<NodeSpec> forSource(String source, ClusterConfig config) {
        Blueprint layout = layoutOf(config);
        int replicas = config.sources().isEmpty() ? Math.max(LEAST_REPLICAS, layout.replicas()) : layout.replicas();
        Placer placer = new Placer(layout, config.nodes());
        placer.addVoters(number -> NodeSpec.sourceVoter(source, number, NOWHERE, 1));
        IntStream.rangeClosed(1, replicas)
                .forEach(number -> placer.addIfNew(NodeSpec.replica(source, number, NOWHERE, 1)));
        return placer.joining;
    }

    /** The part of a layout that the cluster has already. */
    public static Blueprint within(Blueprint layout, ClusterConfig config) {
        NodeCounts now = NodeCounts.of(config.nodes());
        return layout.withCounts(
                Math.min(layout.replicas(), now.replicas()),
                Math.min(layout.shards(), now.shards()),
                Math.min(layout.workers(), now.workers()),
                Math.min(layout.gateways(), now.gateways()));
    }

    /** The layout that drains none of the cluster's nodes. Its machines are the file's, or else those of its nodes. */
    public static Blueprint layoutOf(ClusterConfig config) {
        Blueprint written = config.layout();
        List<NodeSpec> gateways = config.active(Role.GATEWAY);
        NodeCounts counts = NodeCounts.of(config.nodes());
        return new Blueprint(
                written != null
                        ? written.machines()
                        : config.nodes().stream()
                                .map(node -> new Blueprint.Pool(node.host(), List.of(node.zone()), List.of()))
                                .distinct()
                                .toList(),
                config.foundingSources(),
                counts.replicas(),
                counts.shards(),
                counts.workers(),
                counts.gateways(),
                written != null
                        ? written.port()
                        : gateways.stream().mapToInt(NodeSpec::sqlPort).min().orElse(1),
                config.votersPerGroup() == ClusterConfig.MOST_VOTERS ? ClusterConfig.MOST_VOTERS : null);
    }

    private void addVotersBesideStores(List<String> sources, int captureGroups) {
        for (String source : sources) {
            addVoters(number -> NodeSpec.sourceVoter(source, number, NOWHERE, 1));
        }
        addVoters(number -> NodeSpec.controller(number, NOWHERE, 1));
        IntStream.rangeClosed(1, captureGroups)
                .forEach(group -> addVoters(number -> NodeSpec.capture(group, number, NOWHERE, 1)));
    }

    private void resize(Replicas replicas) {
        resizeStore();
        boolean asTheyAre = replicas == Replicas.AS_THEY_ARE
                && layout.replicas() == NodeCounts.of(members).replicas();
        for (String source : sourcesWithVoters()) {
            List<NodeSpec> own = members.stream()
                    .filter(node -> source.equals(node.source()))
                    .toList();
            int wanted = asTheyAre ? NodeCounts.of(own).replicas() : layout.replicas();
            resize(wanted, number -> NodeSpec.replica(source, number, NOWHERE, 1));
        }
        resize(layout.gateways(), number -> NodeSpec.gateway(number, NOWHERE, 1, 0, 0));
        resize(layout.workers(), number -> NodeSpec.worker(number, NOWHERE, 1));
    }

    private List<String> sourcesWithVoters() {
        return Stream.concat(members.stream(), joining.stream())
                .filter(node -> node.role() == Role.SOURCE && !node.draining())
                .map(NodeSpec::source)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
    }

    private void resizeStore() {
        int kept = 0;
        List<Integer> shards = ShardMap.shardsOf(members);
        for (int shard : shards) {
            List<NodeSpec> own = members.stream()
                    .filter(node -> node.role() == Role.STORE && node.shard() == shard && !node.draining())
                    .toList();
            if (!own.isEmpty() && kept < layout.shards() && own.stream().allMatch(this::mayStay)) {
                kept++;
            } else {
                own.forEach(voter -> draining.add(voter.name()));
            }
        }
        int last = shards.isEmpty() ? 0 : shards.getLast();
        IntStream.rangeClosed(last + 1, last + layout.shards() - kept).forEach(this::addShard);
    }

    private void resize(int wanted, IntFunction<NodeSpec> kind) {
        String group = kind.apply(1).group();
        int count = 0;
        for (NodeSpec node : members) {
            if (node.group().equals(group) && !node.draining()) {
                if (count < wanted && mayStay(node)) {
                    count++;
                } else {
                    draining.add(node.name());
                }
            }
        }
        for (int number = 1; count < wanted; number++) {
            count += addIfNew(kind.apply(number)) ? 1 : 0;
        }
    }

    private boolean mayStay(NodeSpec node) {
        Seat seat = seats.get(node.host());
        return seat != null && seat.host.takes(node.role());
    }

    private void addShard(int shard) {
        addVoters(number -> NodeSpec.store(shard, number, NOWHERE, 1));
    }

    private void addVoters(IntFunction<NodeSpec> voter) {
        IntStream.rangeClosed(1, voters).mapToObj(voter).forEach(this::addIfNew);
    }

    private boolean addIfNew(NodeSpec node) {
        if (members.stream().anyMatch(member -> member.name().equals(node.name()))) {
            return false;
        }
        Comparator<Seat> apart = Comparator.<Seat>comparingInt(seat -> seat.alike.getOrDefault(node.group(), 0))
                .thenComparingInt(seat -> alikeInZone.getOrDefault(node.group() + seat.zone, 0));
        Comparator<Seat> idlest = Comparator.comparingInt(seat -> seat.load);
        int half = Math.max(1, layout.workers() / 2);
        Comparator<Seat> underHalf = Comparator.comparing(seat -> seat.alike.getOrDefault(node.group(), 0) >= half);
        Seat seat = seats.values().stream()
                .filter(each -> each.host.takes(node.role()))
                .min(
                        node.role() == Role.WORKER
                                ? underHalf.thenComparing(idlest).thenComparing(apart)
                                : apart.thenComparing(idlest))
                .orElseThrow(() -> new CommandException(
                        "no machine may run a " + node.role().label() + " node"));
        int sqlPort = 0;
        if (node.role() == Role.GATEWAY) {
            sqlPort = layout.port();
            while (seat.ports.get(sqlPort) || seat.ports.get(sqlPort + 1)) {
                sqlPort++;
            }
            seat.ports.set(sqlPort, sqlPort + 2);
        }
        String host = seat.host.name();
        int port = seat.ports.nextClearBit(layout.port() + FIRST_NODE_PORT);
        joining.add(new NodeSpec(
                node.name(),
                node.role(),
                node.source(),
                node.shard(),
                host,
                port,
                sqlPort,
                sqlPort == 0 ? 0 : sqlPort + 1,
                host,
                seat.zone,
                0,
                false));
        account(joining.getLast());
        return true;
    }

    private void account(NodeSpec node) {
        Seat seat = seats.get(node.host());
        if (seat == null) {
            return;
        }
        IntStream.of(node.port(), node.sqlPort(), node.httpPort()).forEach(seat.ports::set);
        // Zones are dealt by a machine's place in its pool, which an edit of the pool may have changed.
        seat.zone = node.zone().isEmpty() ? seat.zone : node.zone();
        if (!node.draining()) {
            seat.load += weight(node.role());
            seat.alike.merge(node.group(), 1, Integer::sum);
            alikeInZone.merge(node.group() + seat.zone, 1, Integer::sum);
        }
    }

    /** Roughly in proportion to the CPU that each takes under load. */
    private static int weight(Role role) {
        return switch (role) {
            case GATEWAY -> 8;
            case WORKER, STORE -> 3;
            case SOURCE, REPLICA -> 2;
            case CONTROLLER, CAPTURE, TOOL -> 1;
        };
    }
}
