package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.events.EventRun;
import io.freshet.bench.measure.Cost;
import io.freshet.cli.cluster.BenchCluster;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.Levels;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.cluster.TemporaryCluster;
import io.freshet.runtime.roll.Footprint;
import io.freshet.servers.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-events",
        description = {
            "Send JSON events of 200 bytes to Kafka, and time and check a latest-position view and a windowed count of them.",
            "It runs on a cluster of its own. The default size takes about 32 cores and 50 GB of disk."
        })
final class EventsCommand extends BaseCommand {
    private static final int SAMPLES = 12;
    private static final int MAX_RATE = 1_000_000;
    private static final int MAX_SECONDS = 7200;
    private static final int MIN_TRUCKS = 16;
    private static final int MAX_TRUCKS = 10_000_000;

    @Mixin
    private final LayoutOptions options = new LayoutOptions();

    @Option(names = "--rate", paramLabel = "N", description = "Events a second. The default is ${DEFAULT-VALUE}.")
    private int rate = 500_000;

    @Option(names = "--trucks", paramLabel = "N", description = "Their keys. The default is ${DEFAULT-VALUE}.")
    private int trucks = 200_000;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to measure. The default is ${DEFAULT-VALUE}.")
    private int seconds = 300;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Seconds of load before that. The default is ${DEFAULT-VALUE}.")
    private int warmUp = 20;

    @Option(
            names = "--expire-after",
            paramLabel = "N",
            description = "Let events expire after so many seconds, into a rollup. By default they stay.")
    private int lifeSeconds;

    @Option(
            names = "--brokers",
            paramLabel = "HOST:PORT",
            description =
                    "Brokers without TLS, on which it makes and deletes a topic. In a checkout, the default is one of its own.")
    private @Nullable String brokers;

    @Option(names = "--profile", description = "Also print where the time goes.")
    private boolean isProfiled;

    @Option(names = "--dir", paramLabel = "D", description = "Keep the cluster's files and logs in this new folder.")
    private @Nullable Path dir;

    @Override
    void run() throws IOException, SQLException {
        require(rate >= MIN_TRUCKS && rate <= MAX_RATE, "--rate must be from " + MIN_TRUCKS + " to " + MAX_RATE);
        require(
                trucks >= MIN_TRUCKS && trucks <= MAX_TRUCKS,
                "--trucks must be from " + MIN_TRUCKS + " to " + MAX_TRUCKS);
        require(
                seconds >= 1 && warmUp >= 0 && (long) seconds + warmUp <= MAX_SECONDS,
                "--seconds and --warm-up must come to at most " + MAX_SECONDS + ", and can't be negative");
        require(lifeSeconds >= 0, "--expire-after can't be negative");
        require(
                brokers != null || System.getenv(KafkaBroker.CLASS_PATH) != null,
                "a release has no broker of its own: give --brokers");
        Layout layout = options.layout(List.of());
        try (TemporaryCluster temporary = new TemporaryCluster(
                        options.newConfig(options.port == null ? Ports.anywhereFree(layout) : layout), dir);
                BenchCluster cluster = new BenchCluster(temporary.cluster());
                Levels levels =
                        new Levels(temporary.cluster(), Duration.ofSeconds(Math.ceilDiv(seconds + warmUp, SAMPLES)));
                KafkaBroker own = brokers == null ? KafkaBroker.startForLoad() : null) {
            LumenCommand.start(temporary.cluster(), err());
            EventRun.Plan plan = new EventRun.Plan(
                    own == null ? String.valueOf(brokers) : own.address(),
                    ThreadLocalRandom.current().nextLong(),
                    trucks,
                    rate,
                    warmUp,
                    seconds,
                    lifeSeconds,
                    isProfiled);
            print(
                    new EventRun(
                                    cluster,
                                    plan,
                                    () -> Stream.concat(cluster.uses().stream(), useOf(own))
                                            .toList(),
                                    err())
                            .run(),
                    levels);
        }
    }

    private static Stream<Cost.Use> useOf(@Nullable KafkaBroker broker) {
        return Optional.ofNullable(broker).flatMap(running -> ProcessHandle.of(running.pid())).stream()
                .map(Footprint::of)
                .map(used -> new Cost.Use("broker", "broker", used.cpuMillis(), used.residentBytes()));
    }

    private void print(EventRun.Result result, Levels levels) {
        out().print(result.profile());
        levels.lines().forEach(out()::println);
        out().println("Cores: " + result.cores());

        result.stages().forEach((stage, millis) -> out().println("Stage " + stage + ", ms: " + millis));
        out().println("From an event's time to its acknowledgement, ms: " + result.acknowledgement());
        out().println("From there to the windowed count, ms: " + result.counts());
        out().println("From there to the latest position, ms: " + result.latest());
        out().println("The worst of each stretch, ms: " + result.worstMillis());
        out().printf(
                        Locale.ROOT,
                        "%d events a second, with %d frontiers checked and all right%n",
                        result.eventsPerSecond(),
                        result.frontiersChecked());
    }
}
