package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.Primaries;
import io.freshet.cli.CommandException;
import io.freshet.servers.PostgresCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that put PostgreSQL clusters behind the benchmark's sources. */
final class PostgresOptions implements AutoCloseable {
    /** Those of a server that takes real commits, at this rate. */
    private static final String[] SETTINGS = {
        "fsync = on", "full_page_writes = on", "max_connections = 400", "shared_buffers = 1GB", "max_wal_size = 8GB"
    };

    @Option(
            names = "--postgres",
            description = "Start a PostgreSQL primary and standby for each source, from $FRESHET_PG_BIN or the PATH.")
    private boolean own;

    @Option(
            names = "--postgres-at",
            paramLabel = "SOURCE=URL,URL",
            description = "Use this empty database for a source: a superuser's URLs for its primary and its standby.")
    private Map<String, String> given = new TreeMap<>();

    /** Off by default, as it is for users. {@code SourceStatement.SetHold} has its gain and cost, and when to turn it on. */
    @Option(names = "--hold", description = "Install the hold in the PostgreSQL sources.")
    private boolean hold;

    private final List<PostgresCluster> started = new ArrayList<>();
    private @Nullable CoreSplit cores;

    boolean isUsed() {
        require(!hold || own || !given.isEmpty(), "--hold needs --postgres or --postgres-at");
        return own || !given.isEmpty();
    }

    /** Keeps half of a big machine for the servers that it will start. A cluster that starts afterwards plans for the rest. */
    void reserveCores() {
        if (own) {
            cores = CoreSplit.ofThisProcess().orElse(null);
        }
        if (cores != null) {
            cores.leaveServersCores();
        }
    }

    /** The clusters for a workload, which are started if they were not given. */
    Primaries open(Workload workload) {
        require(
                workload.sourceNames().containsAll(given.keySet()),
                "the sources are " + String.join(",", workload.sourceNames()));
        Map<Source, Primaries.Pair> pairs = new TreeMap<>();
        for (Source source : workload.sources()) {
            String urls = given.get(source.sqlName());
            require(urls != null || own, "--postgres-at is missing for " + source.sqlName());
            pairs.put(source, urls != null ? parse(urls) : cores == null ? start() : cores.onServersCores(this::start));
        }
        return new Primaries(pairs, hold);
    }

    @Override
    public void close() {
        started.forEach(PostgresCluster::close);
    }

    private Primaries.Pair start() {
        try {
            PostgresCluster cluster = new PostgresCluster(SETTINGS);
            started.add(cluster);
            return new Primaries.Pair(
                    cluster.primary().url("postgres"), cluster.standby().url("postgres"));
        } catch (IllegalStateException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
    }

    private static Primaries.Pair parse(String urls) {
        String[] both = urls.split(",", -1);
        require(
                both.length == 2 && Stream.of(both).allMatch(url -> url.matches("postgres(ql)?://.+@.+/.+")),
                "--postgres-at takes two URLs like postgres://user:password@host:port/database");
        return new Primaries.Pair(both[0], both[1]);
    }
}
