package io.freshet.cli.cluster;

import io.freshet.cli.CommandException;
import io.freshet.runtime.config.NodeSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Finds out whether ports are free, by listening on them for an instant. */
public final class Ports {
    /** Below the ports that Linux gives to outgoing connections, one of which could take a stopped node's. */
    private static final int FIRST = 20_000;

    private static final int LAST = 31_000;
    private static final int ATTEMPTS = 100;

    private Ports() {}

    /** The layout on ports that are free now, chosen at random. */
    public static Layout anywhereFree(Layout layout) {
        for (int i = 0; i < ATTEMPTS; i++) {
            Layout moved =
                    layout.choosing(null, null, ThreadLocalRandom.current().nextInt(FIRST, LAST));
            if (areFree(moved)) {
                return moved;
            }
        }
        throw new CommandException(
                "no run of ports is free from " + FIRST + " to " + LAST + ": choose one with --port");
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
