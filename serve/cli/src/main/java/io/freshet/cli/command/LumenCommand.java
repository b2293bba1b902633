package io.freshet.cli.command;

import io.freshet.bench.Load;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.Progress;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs the Lumen workload on a cluster of its own. */
abstract class LumenCommand extends BaseCommand {
    @Mixin
    final LayoutOptions options = new LayoutOptions();

    @Option(names = "--dir", paramLabel = "D", description = "Keep the cluster's files and logs in this new folder.")
    @Nullable
    Path dir;

    @Mixin
    private final LoadOptions load = new LoadOptions();

    Workload workload() {
        return Workload.LUMEN;
    }

    final Load load(double usualScale) {
        return load.of(workload(), usualScale);
    }

    final Layout layout() {
        return options.layout(workload().sourceNames());
    }

    static void start(LocalCluster cluster, PrintWriter out) throws IOException {
        Progress starting =
                new Progress(out, "Starting %,d nodes", cluster.config().nodes().size());
        cluster.up();
        starting.finish();
    }
}
