package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.drive.Sinks;
import io.freshet.cli.CommandException;
import io.freshet.servers.PostgresServer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that put sinks on the benchmark's views. */
final class SinkOptions implements AutoCloseable {
    @Option(
            names = "--sinks",
            paramLabel = "N",
            description =
                    "Keep this many views in a PostgreSQL server, from $FRESHET_PG_BIN or the PATH, and time them.")
    private int count;

    @Option(
            names = "--sinks-kafka",
            paramLabel = "HOST:PORT",
            description = "Send every second sink to these brokers instead. Their topics must be new.")
    private @Nullable String kafka;

    private @Nullable PostgresServer server;

    /** Starts the server, if any sink needs it. */
    Sinks.Plan open(boolean isPlainLumen) {
        require(count >= 0 && count <= Sinks.MOST, "--sinks must be from 0 to " + Sinks.MOST);
        require(count > 0 || kafka == null, "--sinks-kafka needs --sinks");
        if (count == 0) {
            return Sinks.Plan.NONE;
        }
        require(
                isPlainLumen,
                "--sinks needs the steady scenario and one copy of the lumen workload, on a cluster of the benchmark's own");
        try {
            server = PostgresServer.start("fsync = on", "full_page_writes = on", "max_connections = 400");
        } catch (IllegalStateException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
        return new Sinks.Plan(count, server.url("postgres"), kafka);
    }

    @Override
    public void close() {
        if (server != null) {
            server.close();
        }
    }
}
