package io.freshet.checker;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.Crowd;
import io.freshet.checker.client.Features;
import io.freshet.checker.client.Gateways;
import io.freshet.checker.client.PostgresCrowd;
import io.freshet.checker.client.PostgresSource;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Faults;
import io.freshet.checker.fault.PostgresFaults;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Judge;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import io.freshet.checker.sink.Sinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The checker's command for PostgreSQL sources. It exits as {@link Checker} does. */
@Command(
        name = "testing/checker/run --postgres",
        description = "Follow three PostgreSQL clusters, play faults under load, and judge all that clients see.",
        sortOptions = false)
public final class PostgresChecker implements Callable<Integer> {
    private static final int WARM_UP_SECONDS = 10;

    @Parameters(paramLabel = "FAULT", description = "Faults to play in turn. The default is ${DEFAULT-VALUE}.")
    private List<String> names = PostgresFaults.USUAL;

    /** Off by default, as it is for users. {@code SourceStatement.SetHold} has its gain and cost, and when to turn it on. */
    @Option(names = "--hold", description = "Install the hold on every source.")
    private boolean withHold;

    @Option(names = "--random", paramLabel = "SECONDS", description = "Then play random faults for this long.")
    private int randomSeconds;

    @Option(names = "--seed", description = "Of the load and the victims. The default is a new one.")
    private long seed = new SplittableRandom().nextLong(1_000_000_000);

    @Option(names = "--dir", description = "A new folder for the cluster and the record.")
    private @Nullable Path folder;

    @Option(names = "--up", paramLabel = "OPTION", description = "An option for freshet up.")
    private List<String> upOptions = List.of();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean wantsHelp;

    @Spec
    private CommandSpec spec;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PostgresChecker()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, SQLException {
        names = names.stream()
                .flatMap(name -> name.contains("*") ? Faults.matching(name).stream() : Stream.of(name))
                .toList();
        Path run = (folder == null ? Files.createTempDirectory("checker") : Files.createDirectories(folder))
                .toAbsolutePath();
        List<String> options =
                Stream.concat(Stream.of("--sources="), upOptions.stream()).toList();
        try (Verdict verdict =
                new Verdict(run.resolve("record.gz"), spec.commandLine().getOut())) {
            verdict.announce("seed " + seed + (withHold ? ", with the hold" : ", reading twice") + ", in " + run);
            try (PostgresSource carriers = new PostgresSource("carriers");
                    PostgresSource orders = new PostgresSource("orders");
                    PostgresSource shipments = new PostgresSource("shipments");
                    Cluster cluster = Cluster.up(run.resolve("cluster"), options)) {
                check(
                        List.of(carriers, orders, shipments),
                        new PostgresFaults(shipments, carriers, orders),
                        new Stage.Setting(
                                cluster, new Sinks(), new Features(Set.of()), verdict, run, false, false, null));
            }
            return Checker.summarize(verdict, names);
        }
    }

    private void check(List<PostgresSource> sources, PostgresFaults faults, Stage.Setting setting)
            throws IOException, SQLException {
        Verdict verdict = setting.verdict();
        Inspector inspector = new Inspector(setting.cluster(), verdict);
        Gateways gateways = new Gateways(setting.cluster().gateways());
        inspector.awaitWhole();
        follow(sources, gateways.all().getFirst());
        Frontier heads = Crowd.heads(gateways.all().getFirst());
        Frontier start = sources.stream()
                .map(source -> Frontier.of(source.name(), source.start()))
                .reduce(Frontier.EMPTY, Frontier::join);
        SplittableRandom random = new SplittableRandom(seed);
        try (Judge judge = new Judge(start, verdict)) {
            Context context = new Context(gateways, judge, verdict, new Meter());
            try (PostgresCrowd crowd = new PostgresCrowd(context, sources, random)) {
                PostgresAudit audit = new PostgresAudit(context, crowd, setting, faults);
                Pause.seconds(WARM_UP_SECONDS);
                boolean isWell = inspector.awaitWhole() && audit.awaitCurrent();
                for (String name : names) {
                    isWell = isWell && audit.play(name, random.split());
                }
                Instant end = Instant.now().plusSeconds(randomSeconds);
                while (isWell && Instant.now().isBefore(end)) {
                    isWell = audit.play(faults.draw(random), random.split());
                }
                audit.finish(heads);
            }
        }
    }

    /** Creates the sources and the views, and returns once the views answer. */
    private void follow(List<PostgresSource> sources, Gateway gateway) throws SQLException {
        try (Connection connection = gateway.connect(Duration.ofMinutes(2));
                Statement sql = connection.createStatement()) {
            for (PostgresSource source : sources) {
                String name = source.name();
                sql.execute(source.servers().createSource(name));
                if (withHold) {
                    sql.execute("ALTER SOURCE %s INSTALL HOLD USING '%s'"
                            .formatted(name, source.servers().primary().url(name)));
                }
            }
            for (View view : View.STANDING) {
                sql.execute(view.create());
            }
            for (View view : View.STANDING) {
                sql.execute("SELECT * FROM " + view.name());
            }
        }
    }
}
