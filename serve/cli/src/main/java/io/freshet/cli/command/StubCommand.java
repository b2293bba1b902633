package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.StubRun;
import io.freshet.bench.data.Workload;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-stub",
        description = {
            "Send Lumen's commits to a stub that only acknowledges them, to see what one driver can do on this machine.",
            "Run several at once, as you would their drivers."
        })
final class StubCommand extends BaseCommand {
    @Mixin
    private final LoadOptions load = new LoadOptions();

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to measure. The default is ${DEFAULT-VALUE}.")
    private int seconds = 60;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Seconds of load before that. The default is ${DEFAULT-VALUE}.")
    private int warmUp = 20;

    @Mixin
    private final ReportOptions report = new ReportOptions();

    @Override
    void run() throws IOException {
        require(seconds >= 1 && warmUp >= 0, "--seconds must be at least 1, and --warm-up can't be negative");
        Path scratch = Files.createTempDirectory("freshet-stub");
        try {
            report.print(
                    StubRun.run(
                            load.of(Workload.LUMEN, 1),
                            Duration.ofSeconds(warmUp),
                            Duration.ofSeconds(seconds),
                            scratch),
                    out(),
                    err());
        } finally {
            FileTrees.delete(scratch);
        }
    }
}
