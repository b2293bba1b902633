package io.freshet.cli.node;

import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.command.RootCommand;
import io.freshet.cli.status.Logins;
import io.freshet.cli.status.Readiness;
import io.freshet.connect.api.SourceNodes;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/**
 * Plays every role once in one JVM, so that the build can save the classes that it loaded. Nodes and commands map that
 * one file and share it, where each would otherwise load and link thousands of classes for itself.
 */
public final class Rehearsal {
    /** It runs while the user's cluster starts, so it keeps off that one's address, whichever ports the user has named. */
    private static final String HOST = "127.0.255.1";

    private static final List<String> SCRIPT = List.of(
            "SET statement_timeout = '60s'",
            "CREATE TABLE s.t (id bigint PRIMARY KEY, name text, price numeric(12, 2), at timestamp)",
            "INSERT INTO s.t VALUES (1, 'a', 1.5, '2026-01-01'), (2, 'b', NULL, NULL)",
            """
            CREATE MATERIALIZED VIEW v AS SELECT a.name, count(*), sum(b.price), max(b.at)
            FROM s.t a LEFT JOIN s.t b ON b.id = a.id + 1 WHERE a.id > 0 GROUP BY a.name""",
            "SELECT * FROM v",
            "UPDATE s.t SET price = 2 WHERE id = 2",
            "SET freshet.min_frontier = 's:2'",
            "SELECT * FROM v WHERE name = 'a'");

    private Rehearsal() {}

    /** The argument is a scratch folder. */
    public static void main(String[] args) throws IOException, SQLException {
        ClusterFolder folder = ClusterFolder.create(Path.of(args[0]));
        Layout layout = Ports.anywhereFree(new Layout(List.of("s"), 1, 2, 1, Layout.DEFAULT_PORT));
        List<NodeSpec> nodes =
                layout.nodes().stream().map(node -> node.at(HOST, node.port())).toList();
        Logins.withNewPassword(ClusterConfig.of(nodes)).save(folder.configFile());
        ClusterConfig config = ClusterConfig.load(folder.configFile());
        System.setProperty(Logging.LEVEL_PROPERTY, "info");
        for (NodeSpec node : config.nodes()) {
            NodeProcess.start(
                    config, node.name(), folder.nodeFolder(node.name()), env -> NodeMain.start(env, SourceNodes.NONE));
        }
        try (Readiness readiness = new Readiness(config)) {
            CommandException.require(
                    Poll.until(() -> readiness.whyNotServing(_ -> true).isEmpty(), Duration.ofMinutes(1)),
                    "no cluster formed");
        }
        play(Logins.gateways(config).firstEntry().getValue());
        System.exit(RootCommand.execute("status", "--json", "--dir", args[0]));
    }

    private static void play(Endpoint gateway) throws SQLException {
        try (Connection connection = gateway.connect();
                Statement sql = connection.createStatement()) {
            for (String statement : SCRIPT) {
                sql.execute(statement);
            }
        }
    }
}
