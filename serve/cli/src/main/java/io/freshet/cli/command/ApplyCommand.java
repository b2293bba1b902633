package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Placer;
import io.freshet.cli.machines.Steering;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "apply",
        description = {
            "Make a running cluster match the layout in its file, or these numbers, by having nodes join and drain.",
            "It returns when that is done. If it is interrupted, run it again."
        })
final class ApplyCommand extends ClusterCommand {
    @Mixin
    private final SizeOptions size = new SizeOptions();

    @Mixin
    private final MachineOptions machines = new MachineOptions();

    @Option(
            names = "--only-shrink",
            description =
                    "Drain what the new layout has no room for, and add nothing: its new machines may not exist yet.")
    private boolean onlyShrinks;

    @Option(
            names = "--new",
            description =
                    "The cluster has never run: place its nodes, keeping any that the file lists. After init --identity, only found it.")
    private boolean isNew;

    @Option(
            names = "--existing",
            description = "After init --identity, fail rather than found a cluster whose folders are all empty.")
    private boolean exists;

    @Override
    void run() throws IOException {
        LocalCluster cluster = clusterOfThisRelease();
        ClusterConfig file = cluster.config();
        require(!isNew || !exists, "--new and --existing exclude each other");
        if (!exists && !onlyShrinks && file.needsFounding()) {
            try (Steering steering = new Steering(cluster, out()::println)) {
                steering.found();
            }
            if (isNew) {
                return;
            }
            cluster = cluster();
        }
        Blueprint written = file.layout();
        require(
                !isNew || !ClusterFolder.awaitsGateways(file),
                "this is the file of a restore, which places its own nodes");
        if (written != null && (isNew || file.nodes().isEmpty())) {
            found(cluster, wish(written));
            return;
        }
        require(!isNew, "the cluster file has no layout to place nodes by");
        try (Steering steering = new Steering(cluster, out()::println)) {
            ClusterConfig now = steering.refresh();
            ClusterConfig refreshed = cluster().config();
            Blueprint wished = wish(Objects.requireNonNullElseGet(refreshed.layout(), () -> Placer.layoutOf(now)));
            Blueprint layout = onlyShrinks ? Placer.within(wished, now) : wished;
            List<String> leaving = steering.begin(layout, size.replicas());
            if (written != null) {
                cluster().config().withLayout(layout).save(cluster.folder().configFile());
            }
            steering.finish(leaving, onlyShrinks);
        }
        out().printf("The cluster has %d nodes.%n", cluster().config().nodes().size());
    }

    private Blueprint wish(Blueprint usual) {
        Blueprint sized = size.over(usual);
        return machines.pools().isEmpty() ? sized : sized.on(machines.pools());
    }

    private void found(LocalCluster cluster, Blueprint layout) throws IOException {
        ClusterConfig file = cluster.config();
        require(file.epoch() == 0, "this cluster has run already");
        Layout.requireSourceNames(layout.sources());
        ClusterConfig placed = file.withLayout(layout)
                .withNodes(Placer.found(layout, file.nodes()))
                .foundedNow();
        placed.save(cluster.folder().configFile());
        cluster.folder().saveUrl(placed);
        out().printf(
                        "%d nodes are placed. Copy the file to each machine, and run freshet agent there.%n",
                        placed.nodes().size());
    }
}
