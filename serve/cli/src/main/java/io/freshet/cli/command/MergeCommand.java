package io.freshet.cli.command;

import io.freshet.bench.Merge;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench-merge",
        description = "Make one report of a run whose drivers were on several machines, and check its firm-wide views.")
final class MergeCommand extends BaseCommand {
    @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "What freshet bench --record left, for each copy.")
    private List<Path> folders = List.of();

    @Mixin
    private final ReportOptions report = new ReportOptions();

    @Override
    void run() throws IOException, SQLException {
        List<Merge.Part> parts = new ArrayList<>();
        for (Path folder : folders) {
            parts.add(Merge.Part.read(folder));
        }
        report.print(Merge.of(parts, err()), out(), err());
    }
}
