package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.node.NodeMain;
import io.freshet.core.Versions;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The release that the benchmark's cluster begins with. */
final class UpgradeOptions {
    @Option(
            names = "--from-release",
            paramLabel = "FOLDER",
            description =
                    "Start the cluster with the earlier release in this folder, to upgrade it or to compare with it.")
    private @Nullable Path release;

    boolean isUsed() {
        return release != null;
    }

    ClusterConfig adapt(ClusterConfig config) {
        return isUsed() ? config.atVersion(Versions.OF_THIS_BUILD.oldest()) : config;
    }

    /** Starts the nodes with the earlier release, if there is one. They end with this process. */
    void start(LocalCluster cluster) throws IOException {
        if (release == null) {
            return;
        }
        ProcessBuilder up = new ProcessBuilder(
                        release.resolve("freshet").toString(),
                        "up",
                        "--dir=" + cluster.folder().root())
                .redirectErrorStream(true);
        up.environment()
                .put(
                        "JDK_JAVA_OPTIONS",
                        "-D" + NodeMain.OWNER_PROPERTY + "="
                                + ProcessHandle.current().pid());
        Process started = up.start();
        String said = new String(started.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        require(started.onExit().join().exitValue() == 0, "the earlier release didn't start: " + said);
    }
}
