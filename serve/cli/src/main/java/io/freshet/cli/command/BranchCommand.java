package io.freshet.cli.command;

import io.freshet.bench.Report;
import io.freshet.bench.branch.Branch;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench-branch",
        description = "Hold some of the subscribers of a driver that runs freshet bench --branches on another machine.")
final class BranchCommand extends ClusterCommand {
    static final int USUAL_PORT = 6500;

    @Parameters(paramLabel = "HOST", description = "The driver's machine.")
    private String host = "";

    @Option(
            names = "--branch-port",
            paramLabel = "P",
            description = "The driver's port. The default is ${DEFAULT-VALUE}.")
    private int port = USUAL_PORT;

    @Override
    void run() throws IOException {
        var gateways = Logins.gateways(cluster().config()).values();
        Path scratch = Files.createTempDirectory("freshet-branch");
        try {
            Branch.serve(host, port, gateways, scratch, Report::ofBranch, err());
        } finally {
            FileTrees.delete(scratch);
        }
    }
}
