package io.freshet.cli.cluster;

import io.freshet.cli.CommandException;
import io.freshet.runtime.config.NodeSpec;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Reserves ports for new clusters, and finds out whether nodes can listen on theirs. */
public final class Ports {
    private static final Path OUTGOING_PORTS = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int LEAST_PORT = 1024;
    private static final int SPAN = 8000;
    private static final int ATTEMPTS = 100;

    private static final List<Socket> HOLDERS = new ArrayList<>();

    private Ports() {}

    /**
     * The layout on random free ports, which no other caller on this machine gets until this process ends. They are below those
     * of outgoing connections, one of which could take a node's after that.
     */
    public static Layout anywhereFree(Layout layout) throws IOException {
        int outgoing =
                Integer.parseInt(Files.readAllLines(OUTGOING_PORTS).getFirst().split("\\s", -1)[0]);
        int first = Math.max(LEAST_PORT, outgoing - Layout.MAX_PORTS - SPAN);
        int last = first + SPAN;
        for (int i = 0; i < ATTEMPTS; i++) {
            Layout moved =
                    layout.choosing(null, null, ThreadLocalRandom.current().nextInt(first, last));
            if (reserve(moved)) {
                return moved;
            }
        }
        throw new CommandException(
                "no run of ports is free from " + first + " to " + last + ": choose one with --port");
    }

    /**
     * Binds all of the layout's ports or none, and doesn't listen. Nodes take seconds to start and may be down for longer, so a
     * port that is merely free may be another cluster's. Linux refuses a bind without {@code SO_REUSEADDR} if any socket has
     * the port. Once that option is set, the node, which sets it too, can listen beside the holder.
     */
    static synchronized boolean reserve(Layout layout) throws IOException {
        List<Socket> holders = new ArrayList<>();
        try {
            for (NodeSpec node : layout.nodes()) {
                for (int port : of(node)) {
                    Socket holder = new Socket();
                    holders.add(holder);
                    holder.bind(new InetSocketAddress(node.host(), port));
                    holder.setReuseAddress(true);
                }
            }
        } catch (BindException e) {
            for (Socket holder : holders) {
                holder.close();
            }
            return false;
        }
        HOLDERS.addAll(holders);
        return true;
    }

    public static boolean areFree(Layout layout) {
        return problem(layout.nodes()).isEmpty();
    }

    /** Whether its address is this machine's, and nothing listens on its ports. */
    public static boolean areFree(NodeSpec node) {
        return problem(List.of(node)).isEmpty();
    }

    static void requireFree(List<NodeSpec> nodes) {
        problem(nodes).ifPresent(problem -> {
            throw new CommandException(problem);
        });
    }

    static Optional<String> problem(List<NodeSpec> nodes) {
        for (NodeSpec node : nodes) {
            for (int port : of(node)) {
                try (ServerSocket probe = new ServerSocket()) {
                    probe.bind(new InetSocketAddress(node.host(), port));
                } catch (IOException e) {
                    return Optional.of(node.name() + " can't have port " + port + ": " + e.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    private static int[] of(NodeSpec node) {
        return IntStream.of(node.sqlPort(), node.httpPort(), node.port())
                .filter(port -> port != 0)
                .toArray();
    }
}
