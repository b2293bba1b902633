package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Workload;
import io.freshet.bench.drive.MysqlPrimary;
import io.freshet.bench.drive.PostgresPrimary;
import io.freshet.bench.drive.Primaries;
import io.freshet.bench.drive.Primary;
import io.freshet.cli.CommandException;
import io.freshet.servers.MysqlServer;
import io.freshet.servers.PostgresCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that put PostgreSQL and MySQL servers behind the benchmark's sources. */
final class DatabaseOptions implements AutoCloseable {
    /** Those of a server that takes real commits, at this rate. */
    private static final String[] SETTINGS = {
        "fsync = on", "full_page_writes = on", "max_connections = 400", "shared_buffers = 1GB", "max_wal_size = 8GB"
    };

    private static final String[] MYSQL_OPTIONS = {
        "--innodb-doublewrite=ON",
        "--max-connections=400",
        "--innodb-buffer-pool-size=1G",
        "--innodb-redo-log-capacity=512M"
    };

    private static final List<String> OF_THE_PRIMARY = List.of("--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1");

    /** Like PostgreSQL's standby, it syncs no commit by itself. See journal/mysql-source.md for the rest. */
    private static final List<String> OF_THE_REPLICA =
            List.of("--replica-parallel-workers=16", "--innodb-log-writer-threads=OFF");

    @Option(
            names = "--mysql",
            description =
                    "With --postgres, put Lumen's carriers in a MySQL primary and replica, from $FRESHET_MYSQLD_9.")
    private boolean mysql;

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
    private final List<MysqlServer> startedMysql = new ArrayList<>();
    private @Nullable CoreSplit cores;

    boolean isUsed() {
        require(!hold || own || !given.isEmpty(), "--hold needs --postgres or --postgres-at");
        require(!mysql || own, "--mysql needs --postgres");
        return own || !given.isEmpty();
    }

    /** Keeps half of a big machine for the servers that it will start. A cluster that starts afterwards plans for the rest. */
    void reserveCores() {
        if (own) {
            cores = CoreSplit.ofThisProcess().orElse(null);
        }
        if (cores != null) {
            cores = mysql ? cores.withReplicaApart() : cores;
            cores.leaveServersCores();
        }
    }

    /** The clusters for a workload, which are started if they were not given. */
    Primaries open(Workload workload) {
        require(
                workload.sourceNames().containsAll(given.keySet()),
                "the sources are " + String.join(",", workload.sourceNames()));
        require(!mysql || workload == Workload.LUMEN, "--mysql needs the lumen workload");
        Map<Source, Primary> all = new TreeMap<>();
        for (Source source : workload.sources()) {
            String urls = given.get(source.sqlName());
            require(urls != null || own, "--postgres-at is missing for " + source.sqlName());
            all.put(source, urls != null ? parse(source, urls) : start(source));
        }
        return new Primaries(all);
    }

    @Override
    public void close() {
        started.forEach(PostgresCluster::close);
        startedMysql.forEach(MysqlServer::close);
    }

    private Primary start(Source source) {
        try {
            if (mysql && source == Source.CARRIERS) {
                startedMysql.add(on(CoreSplit::servers, () -> MysqlServer.primary(9, mysqlOptions(OF_THE_PRIMARY))));
                startedMysql.add(on(CoreSplit::replica, () -> new MysqlServer(9, mysqlOptions(OF_THE_REPLICA))));
                return new MysqlPrimary(source, startedMysql.getFirst(), startedMysql.getLast());
            }
            PostgresCluster cluster = on(CoreSplit::servers, () -> new PostgresCluster(SETTINGS));
            started.add(cluster);
            return new PostgresPrimary(
                    source, cluster.primary().url("postgres"), cluster.standby().url("postgres"), hold);
        } catch (IllegalStateException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
    }

    private <T> T on(Function<CoreSplit, List<Integer>> share, Supplier<T> starter) {
        return cores == null ? starter.get() : cores.on(share.apply(cores), starter);
    }

    private static String[] mysqlOptions(List<String> own) {
        return Stream.concat(Stream.of(MYSQL_OPTIONS), own.stream()).toArray(String[]::new);
    }

    private Primary parse(Source source, String urls) {
        String[] both = urls.split(",", -1);
        require(
                both.length == 2 && Stream.of(both).allMatch(url -> url.matches("postgres(ql)?://.+@.+/.+")),
                "--postgres-at takes two URLs like postgres://user:password@host:port/database");
        return new PostgresPrimary(source, both[0], both[1], hold);
    }
}
