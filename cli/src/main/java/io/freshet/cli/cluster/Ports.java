package io.freshet.cli.cluster;

import io.freshet.cli.CommandException;
import io.freshet.runtime.config.NodeSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Finds out whether ports are free, by listening on them for an instant. */
public final class Ports {
    private static final Path OUTGOING_PORTS = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int LEAST_PORT = 1024;
    private static final int SPAN = 8000;
    private static final int ATTEMPTS = 100;

    private Ports() {}

    /** The layout on random free ports below those of outgoing connections, one of which could take a node's. */
    public static Layout anywhereFree(Layout layout) throws IOException {
        return anywhereFree(layout, 0, 1);
    }

    /** The same within one part of those ports, for callers that choose at the same time and must not collide. */
    public static Layout anywhereFree(Layout layout, int part, int parts) throws IOException {
        int span = SPAN / parts;
        int outgoing =
                Integer.parseInt(Files.readAllLines(OUTGOING_PORTS).getFirst().split("\\s", -1)[0]);
        int first = Math.max(LEAST_PORT, outgoing - Layout.MAX_PORTS - SPAN) + part * span;
        int last = first + Math.max(1, parts == 1 ? span : span - Layout.MAX_PORTS);
        for (int i = 0; i < ATTEMPTS; i++) {
            Layout moved =
                    layout.choosing(null, null, ThreadLocalRandom.current().nextInt(first, last));
            if (areFree(moved)) {
                return moved;
            }
        }
        throw new CommandException(
                "no run of ports is free from " + first + " to " + last + ": choose one with --port");
    }

    public static boolean areFree(Layout layout) {
        return problem(layout.nodes()).isEmpty();
    }

    static void requireFree(List<NodeSpec> nodes) {
        problem(nodes).ifPresent(problem -> {
            throw new CommandException(problem);
        });
    }

    static Optional<String> problem(List<NodeSpec> nodes) {
        for (NodeSpec node : nodes) {
            for (int port : new int[] {node.sqlPort(), node.httpPort(), node.port()}) {
                try (ServerSocket probe = new ServerSocket()) {
                    if (port != 0) {
                        probe.bind(new InetSocketAddress(node.host(), port));
                    }
                } catch (IOException e) {
                    return Optional.of(node.name() + " can't have port " + port + ": " + e.getMessage());
                }
            }
        }
        return Optional.empty();
    }
}
