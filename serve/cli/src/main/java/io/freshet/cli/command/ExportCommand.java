package io.freshet.cli.command;

import io.freshet.cli.CommandException;
import io.freshet.cli.status.Admin;
import io.freshet.core.SqlException;
import io.freshet.gateway.system.SystemCatalog;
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
            Export.Script script = Export.of(admin.controller().refreshCatalog().join(), SystemCatalog.OBJECTS);
            script.statements().forEach(out()::println);
            try {
                var _ = script.whole();
            } catch (SqlException e) {
                throw new CommandException(String.valueOf(e.getMessage()));
            }
        }
    }
}
