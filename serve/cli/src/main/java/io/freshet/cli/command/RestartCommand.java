package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.machines.Steering;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = {
            "Restart every node while the cluster serves, each once its stand-ins are ready.",
            "They come back as this release. If it is a later one, the cluster's version is then raised, and there is no way back."
        })
final class RestartCommand extends ClusterCommand {
    @Option(
            names = "--machines-at-once",
            paramLabel = "N",
            description = "How many machines may have nodes down at a time. The default is a tenth of them.")
    private @Nullable Integer machinesAtOnce;

    @Option(
            names = "--keep-version",
            description = "Don't raise the version, so that the earlier release can still take over again.")
    private boolean keepsVersion;

    @Override
    void run() throws IOException {
        require(machinesAtOnce == null || machinesAtOnce > 0, "--machines-at-once must be at least 1");
        try (Steering steering = new Steering(clusterOfThisRelease(), out()::println)) {
            steering.restartAll(machinesAtOnce, _ -> {});
            out().println("Every node has been restarted.");
            if (!keepsVersion) {
                steering.raiseVersion();
            }
        }
    }
}
