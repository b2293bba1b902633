package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.drive.Progress;
import io.freshet.bench.routes.Routes;
import io.freshet.bench.routes.Timings;
import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.cluster.TemporaryCluster;
import io.freshet.cli.status.Logins;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-routes",
        description =
                "Time COPY, writes, reads, subscriptions, HTTP and a restart, one at a time, on a cluster of its own.")
final class RoutesCommand extends BaseCommand {
    private static final int MIN_ROWS = 100;
    private static final int MAX_ROWS = 10_000_000;
    private static final int WARM_UP_ROWS = 20_000;

    @Mixin
    private final LayoutOptions options = new LayoutOptions();

    @Option(
            names = "--rows",
            paramLabel = "N",
            split = ",",
            defaultValue = "1000,100000,1000000",
            description = "The sizes of the table. The default is ${DEFAULT-VALUE}.")
    private List<Integer> sizes = List.of();

    private record Target(LocalCluster cluster) implements Routes.Target {
        @Override
        public Endpoint gateway(int number) {
            return List.copyOf(Logins.gateways(cluster.config()).values()).get(number - 1);
        }

        @Override
        public void restart() throws IOException {
            cluster.down();
            cluster.up();
        }
    }

    @Override
    void run() throws IOException, SQLException {
        require(
                sizes.stream().allMatch(size -> size >= MIN_ROWS && size <= MAX_ROWS),
                "--rows must be from " + MIN_ROWS + " to " + MAX_ROWS);
        Layout layout = options.layout(List.of(Routes.SOURCE));
        try (TemporaryCluster temporary = new TemporaryCluster(
                options.newConfig(options.port == null ? Ports.anywhereFree(layout) : layout), null)) {
            LumenCommand.start(temporary.cluster(), err());
            Target target = new Target(temporary.cluster());
            Timings timings = new Timings();
            for (int size : sizes) {
                // Each size ends with a restart, so each starts on new JVMs.
                Progress progress = new Progress(err(), "Timing routes on %,d rows", size);
                new Routes(target, new Timings(), WARM_UP_ROWS).run(false);
                new Routes(target, timings, size).run(true);
                progress.finish();
            }
            out().println(timings.table(sizes));
        }
    }
}
