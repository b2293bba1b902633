package io.freshet.cli.command;

import io.freshet.bench.Report;
import io.freshet.cli.CommandException;
import java.io.PrintWriter;
import picocli.CommandLine.Option;

/** How a benchmark's command ends. */
final class ReportOptions {
    @Option(names = "--json", description = "End with one line of JSON.")
    private boolean json;

    void print(Report report, PrintWriter out, PrintWriter err) {
        report.whyVoid().ifPresent(why -> err.println("This run is void, because " + why + "."));
        out.print(report.profile());
        out.println(json ? report.json() : report.text());
        if (!report.wrongAnswers().isEmpty()) {
            throw new CommandException("the run has no figures, because of wrong answers such as: "
                    + report.wrongAnswers().getFirst());
        }
    }
}
