package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.status.Admin;
import io.freshet.core.ClusterVersion;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;

@Command(
        name = "accept-time",
        description = {
            "Let rows expire by the machines' clocks again, after those have leapt or all machines have been off.",
            "Check the clocks first: rows that are due by them are deleted for good."
        })
final class AcceptTimeCommand extends ClusterCommand {
    @Override
    void run() throws IOException {
        try (Admin admin = new Admin(clusterOfThisRelease().config())) {
            var _ = admin.controller().refreshCatalog().join();
            require(ClusterVersion.spoken() >= 8, "this needs cluster version 8: run freshet versions --raise");
            Instant time = admin.controller().acceptTime().join();
            out().println("Rows expire by the cluster's time, which is " + time.truncatedTo(ChronoUnit.SECONDS) + ".");
        }
    }
}
