package io.freshet.checker.sink;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The sinks of one run, which may have none. They stand from its start to its end, so that every fault tries them. */
public final class Sinks implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** The kinds of target. */
    public enum Kind {
        POSTGRES,
        KAFKA
    }

    private final Map<Kind, TargetServer> servers = new EnumMap<>(Kind.class);
    private final List<TargetReader> readers = new ArrayList<>();

    /** Starts a server of each kind, makes its sinks, and begins to read their targets. */
    public void start(Collection<Kind> kinds, Context context) throws SQLException {
        try (Connection connection = context.gateways().all().getFirst().connect(PATIENCE);
                Statement sql = connection.createStatement()) {
            for (View view : kinds.isEmpty() ? List.<View>of() : Sink.OWN_VIEWS) {
                sql.execute(view.create());
            }
            for (Kind kind : kinds) {
                TargetServer server = kind == Kind.POSTGRES ? new TableServer() : new TopicServer();
                servers.put(kind, server);
                for (Sink sink : Sink.all(kind.name().toLowerCase(Locale.ROOT))) {
                    sql.execute("CREATE SINK %s FROM %s INTO %s"
                            .formatted(sink.name(), sink.view().name(), server.destinationOf(sink)));
                    readers.add(server.readerOf(sink, context));
                    readers.getLast().start();
                }
            }
        }
    }

    public boolean isEmpty() {
        return readers.isEmpty();
    }

    /** Checks that every target comes to hold all that has been acknowledged. Writers must go on meanwhile. */
    public boolean awaitCurrent(Context context) {
        Frontier acknowledged = context.judge().acknowledged();
        Instant end = Instant.now().plus(PATIENCE);
        for (TargetReader reader : readers) {
            while (!reader.hasReached(acknowledged) && Instant.now().isBefore(end)) {
                Pause.millis(20);
            }
            String name = reader.sink.name();
            if (!context.verdict()
                    .check(
                            Promise.RECOVERS,
                            reader.hasReached(acknowledged),
                            () -> name + " never reached " + acknowledged + ": "
                                    + listed(context, "frontier, waiting_for", "name = '" + name + "'"))) {
                return false;
            }
        }
        return true;
    }

    /** The names of the nodes that hold sinks' leases. */
    public List<String> holders(Context context) {
        return listed(context, "gateway", "gateway IS NOT NULL");
    }

    /** Kills every server for a while. By then each sink must say that it is behind, and why. */
    public void restartTargets(Context context, int seconds) {
        servers.values().forEach(TargetServer::crash);
        Pause.seconds(seconds);
        List<String> silent =
                listed(context, "name, lag_ms, waiting_for", "waiting_for IS NULL OR lag_ms < " + 500 * seconds);
        context.verdict()
                .check(Promise.SAYS_WHY, silent.isEmpty(), () -> "with their targets dead, sinks report " + silent);
        servers.values().forEach(TargetServer::startAgain);
    }

    /** Has PostgreSQL lose what the sinks commit in some seconds, and says whether there is such a server. */
    public boolean loseCommits(Context context, int seconds) {
        if (!(servers.get(Kind.POSTGRES) instanceof TableServer server)) {
            return false;
        }
        server.loseCommits(
                () -> {
                    awaitCurrent(context);
                    Pause.seconds(seconds);
                },
                () -> readers.stream()
                        .filter(reader -> !(reader instanceof TopicReader))
                        .forEach(TargetReader::forget));
        return true;
    }

    public void stopReading() {
        readers.forEach(TargetReader::stop);
    }

    @Override
    public void close() {
        try {
            stopReading();
        } finally {
            servers.values().forEach(TargetServer::close);
        }
    }

    /** Some of {@code freshet.sinks}, or else the error. */
    private static List<String> listed(Context context, String columns, String condition) {
        try (Connection connection = context.gateways().all().getFirst().connect(PATIENCE);
                Statement sql = connection.createStatement();
                ResultSet result = sql.executeQuery("SELECT " + columns + " FROM freshet.sinks WHERE " + condition)) {
            return Rows.of(result).counts().keySet().stream().sorted().toList();
        } catch (SQLException e) {
            return List.of(e.toString());
        }
    }
}
