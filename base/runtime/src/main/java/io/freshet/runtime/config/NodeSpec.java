package io.freshet.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster file.
 *
 * @param source the source of a source voter or a replica, and otherwise null
 * @param shard the shard of a store node, counted from 1, or the group of a capture node that is not in the first, and otherwise 0
 * @param port where other nodes reach it
 * @param sqlPort where a gateway serves SQL, and otherwise 0
 * @param httpPort where a gateway serves HTTP, and otherwise 0
 * @param machine what fails together with it; by default, its host
 * @param zone the machine's failure zone, or empty if the cluster has none
 * @param joined the epoch of the first membership that had it, which is 0 for the nodes that the cluster began with
 * @param draining whether it is handing its work over, after which it leaves the membership
 */
public record NodeSpec(
        String name,
        Role role,
        @JsonInclude(Include.NON_NULL) @Nullable String source,
        @JsonInclude(Include.NON_DEFAULT) int shard,
        String host,
        int port,
        @JsonInclude(Include.NON_DEFAULT) int sqlPort,
        @JsonInclude(Include.NON_DEFAULT) int httpPort,
        String machine,
        @JsonInclude(Include.NON_EMPTY) String zone,
        @JsonInclude(Include.NON_DEFAULT) long joined,
        @JsonInclude(Include.NON_DEFAULT) boolean draining) {
    /**
     * Of one machine's workers, so many get work and its memory: enough to keep a group and its standby apart. Each can use all its
     * cores, so more would only repeat the compiling, the input and the garbage. The others stand by.
     */
    public static final int WORKERS_AT_WORK = 2;

    /** Checks what a hand-written cluster file can get wrong. */
    public NodeSpec {
        require(name != null && name.matches("[\\w.-]+"), name, "needs a name of letters, digits, '_', '.' and '-'");
        require(role != null, name, "needs a role");
        require(host != null, name, "needs a host");
        require(role == Role.TOOL || (port > 0 && port <= 65535), name, "needs a port from 1 to 65535");
        require(
                (source != null) == (role == Role.SOURCE || role == Role.REPLICA),
                name,
                "must name a source if, and only if, it is a source voter or a replica");
        require(
                role == Role.CAPTURE ? shard >= 0 : (shard > 0) == (role == Role.STORE),
                name,
                "must name a shard if, and only if, it is a store");
        machine = machine == null ? host : machine;
        zone = zone == null ? "" : zone;
    }

    private NodeSpec(
            String name,
            Role role,
            @Nullable String source,
            int shard,
            String host,
            int port,
            int sqlPort,
            int httpPort) {
        this(name, role, source, shard, host, port, sqlPort, httpPort, host, "", 0, false);
    }

    /** The {@code number}th voter of a source, such as {@code shipments-1}. */
    public static NodeSpec sourceVoter(String source, int number, String host, int port) {
        return new NodeSpec(source + "-" + number, Role.SOURCE, source, 0, host, port, 0, 0);
    }

    /** The {@code number}th replica of a source, such as {@code shipments-r1}. */
    public static NodeSpec replica(String source, int number, String host, int port) {
        return new NodeSpec(source + "-r" + number, Role.REPLICA, source, 0, host, port, 0, 0);
    }

    /** The {@code number}th voter of the controller, such as {@code controller-1}. */
    public static NodeSpec controller(int number, String host, int port) {
        return new NodeSpec("controller-" + number, Role.CONTROLLER, null, 0, host, port, 0, 0);
    }

    /** The {@code number}th voter of a store shard, such as {@code store-1-3}. */
    public static NodeSpec store(int shard, int number, String host, int port) {
        return new NodeSpec("store-" + shard + "-" + number, Role.STORE, null, shard, host, port, 0, 0);
    }

    /** The {@code number}th capture node, such as {@code capture-1}. */
    public static NodeSpec capture(int number, String host, int port) {
        return new NodeSpec("capture-" + number, Role.CAPTURE, null, 0, host, port, 0, 0);
    }

    /** The same in a group, counted from 1. Those of later groups have names such as {@code capture-2-1}. */
    public static NodeSpec capture(int group, int number, String host, int port) {
        return group == 1
                ? capture(number, host, port)
                : new NodeSpec("capture-" + group + "-" + number, Role.CAPTURE, null, group, host, port, 0, 0);
    }

    /** The {@code number}th worker, such as {@code worker-1}. */
    public static NodeSpec worker(int number, String host, int port) {
        return new NodeSpec("worker-" + number, Role.WORKER, null, 0, host, port, 0, 0);
    }

    /** The {@code number}th gateway, such as {@code gateway-1}. */
    public static NodeSpec gateway(int number, String host, int port, int sqlPort, int httpPort) {
        return new NodeSpec("gateway-" + number, Role.GATEWAY, null, 0, host, port, sqlPort, httpPort);
    }

    /** A command or test that only opens links. */
    public static NodeSpec tool(String name) {
        return new NodeSpec(name, Role.TOOL, null, 0, "", 0, 0, 0);
    }

    /** Names the node's role with its source or shard, such as {@code source shipments}. A voter's peers share it. */
    public String group() {
        return role.label() + (source != null ? " " + source : shard > 0 ? " " + shard : "");
    }

    /** This node at another address. A new host is a new machine, in the same zone. */
    public NodeSpec at(String newHost, int newPort) {
        String newMachine = newHost.equals(host) ? machine : newHost;
        return new NodeSpec(
                name, role, source, shard, newHost, newPort, sqlPort, httpPort, newMachine, zone, joined, draining);
    }

    /** This node on the named machine, in that zone. */
    public NodeSpec on(String newMachine, String newZone) {
        return new NodeSpec(
                name, role, source, shard, host, port, sqlPort, httpPort, newMachine, newZone, joined, draining);
    }

    /** How far away the other node is: 0 on the same machine, 1 in the same zone, and otherwise 2. */
    public int distanceTo(NodeSpec other) {
        return machine.equals(other.machine) ? 0 : zone.equals(other.zone) ? 1 : 2;
    }

    NodeSpec withStanding(long newJoined, boolean newDraining) {
        return new NodeSpec(
                name, role, source, shard, host, port, sqlPort, httpPort, machine, zone, newJoined, newDraining);
    }

    /** Where other nodes reach it, as {@code host:port}. */
    public String address() {
        return host + ":" + port;
    }

    private static void require(boolean condition, String name, String problem) {
        if (!condition) {
            throw new IllegalArgumentException("node " + name + " " + problem);
        }
    }
}
