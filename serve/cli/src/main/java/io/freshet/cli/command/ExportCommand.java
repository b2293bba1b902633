package io.freshet.cli.command;

import io.freshet.cli.status.Admin;
import io.freshet.sql.print.Export;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "export",
        description = "Print the SQL that makes a running cluster's definitions again, without passwords.")
final class ExportCommand extends ClusterCommand {
    @Override
    void run() throws IOException {
        try (Admin admin = new Admin(clusterOfThisRelease().config())) {
            Export.of(admin.controller().refreshCatalog().join()).forEach(out()::println);
        }
    }
}
