package io.freshet.cli.machines;

import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.controller.healing.Offer;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What an agent tells the controller of its machine, so that lost nodes can be placed there. */
final class MachineOffer {
    private MachineOffer() {}

    /** There is none if the machine's own cluster file lets it run no voter or replica. */
    static Optional<Offer> of(String machine, ClusterConfig config, ClusterFolder folder) {
        List<NodeSpec> own = config.nodes().stream()
                .filter(node -> node.machine().equals(machine))
                .toList();
        String address = own.isEmpty() ? machine : own.getFirst().host();
        Blueprint layout = config.layout();
        // A file with no layout doesn't say what else a machine is fit for, or which of its ports are open.
        Optional<Host> listed = layout == null
                ? Optional.empty()
                : Host.of(layout.machines()).stream()
                        .filter(host -> host.name().equals(address))
                        .findFirst();
        if (layout == null || listed.isEmpty() || !takesData(listed.get())) {
            return Optional.empty();
        }
        try {
            return Optional.of(new Offer(
                    address,
                    machine,
                    own.isEmpty() ? listed.get().zone() : own.getFirst().zone(),
                    listed.get().roles(),
                    layout.port() + Placer.FIRST_NODE_PORT,
                    folder.root().toFile().getUsableSpace(),
                    folderBytes(own, folder)));
        } catch (IOException | UncheckedIOException _) {
            // A file went while it was listed. The last offer stands until the next.
            return Optional.empty();
        }
    }

    private static boolean takesData(Host host) {
        return Stream.of(Role.values()).anyMatch(role -> Offer.isWantedFor(role) && host.takes(role));
    }

    private static Map<String, Long> folderBytes(List<NodeSpec> nodes, ClusterFolder folder) throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        for (NodeSpec node : nodes) {
            if (Offer.isWantedFor(node.role())) {
                sizes.put(
                        node.name(),
                        FileTrees.files(folder.nodeFolder(node.name())).stream()
                                .mapToLong(file -> file.toFile().length())
                                .sum());
            }
        }
        return sizes;
    }
}
