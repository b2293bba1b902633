package io.freshet.cli.command;

import io.freshet.cli.node.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = {
            "Run one node in the foreground, from a cluster file.",
            "It logs to standard output. FRESHET_JAVA_OPTS holds options for its JVM, such as -Xmx8g."
        })
final class NodeCommand extends BaseCommand {
    @Parameters(paramLabel = "NODE", description = "The node's name in the cluster file.")
    private String node;

    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster file.")
    private Path clusterFile;

    @Option(names = "--dir", required = true, paramLabel = "FOLDER", description = "The node's own folder.")
    private Path dir;

    @Override
    void run() throws IOException, InterruptedException {
        NodeMain.run(clusterFile, node, dir);
    }
}
