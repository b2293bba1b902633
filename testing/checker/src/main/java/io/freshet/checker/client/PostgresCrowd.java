package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The clients of a run on PostgreSQL sources: writers on the primaries, and the usual watchers on the gateways. */
public final class PostgresCrowd implements AutoCloseable {
    private static final int WRITERS_OF_ONE_SOURCE = 3;

    private final List<PostgresLog> logs;
    private final List<PostgresWriter> writers = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<Client> readers = new ArrayList<>();

    /** Starts every client. */
    public PostgresCrowd(Context context, List<PostgresSource> sources, SplittableRandom random) {
        logs = sources.stream().map(source -> new PostgresLog(context, source)).toList();
        writers.add(new PostgresWriter(context, 0, logs, random.split()));
        for (PostgresLog log : logs) {
            for (int id = 1; id <= WRITERS_OF_ONE_SOURCE; id++) {
                writers.add(new PostgresWriter(context, id, List.of(log), random.split()));
            }
            readers.add(new Teller(context, log.source().name(), writers.getLast(), readers.size()));
        }
        List<Subscriber.Route> routes = List.of(Subscriber.Route.values());
        for (View view : View.STANDING) {
            int home = View.STANDING.indexOf(view);
            for (Subscriber.Route route : List.of(Subscriber.Route.COPY, Subscriber.Route.HTTP)) {
                subscribers.add(new Subscriber(context, view, route, Subscriber.Style.PROBE, subscribers.size()));
            }
            subscribers.add(
                    new Subscriber(context, view, routes.get(home % routes.size()), Subscriber.Style.ROAMER, home));
        }
        for (Reader.Style style : Reader.Style.values()) {
            readers.add(new Reader(context, style, readers.size(), random.split()));
        }
        writers.forEach(context.meter()::watch);
        subscribers.forEach(context.meter()::watch);
        List.of(logs, subscribers, writers, readers).forEach(clients -> clients.forEach(Client::start));
    }

    /** Whether every subscriber has had a frontier that holds all of this one. */
    public boolean hasReached(Frontier least) {
        return subscribers.stream().allMatch(subscriber -> subscriber.hasReached(least));
    }

    /** Whether the ledgers have every acknowledged commit. */
    public boolean isAllLogged() {
        return logs.stream().allMatch(PostgresLog::hasEveryAcknowledged);
    }

    public void stopWriting() {
        Crowd.stop(writers);
    }

    public void stopWatching() {
        Crowd.stop(subscribers);
        Crowd.stop(readers);
    }

    /** Compares a stretch of each source's {@code freshet.changes} with PostgreSQL's own log. */
    public void compareLogs(Frontier after, Frontier upTo) throws SQLException, IOException {
        for (PostgresLog log : logs) {
            String source = log.source().name();
            log.compareWithFreshet(after.at(source), upTo.at(source));
        }
    }

    @Override
    public void close() {
        stopWriting();
        stopWatching();
        Crowd.stop(logs);
    }

    /** Counts a writer's commits in Freshet's copy of the table, which must have all that were acknowledged. */
    private static final class Teller extends Client {
        private final String source;
        private final PostgresWriter writer;

        Teller(Context context, String source, PostgresWriter writer, int home) {
            super(context, "teller-" + source, home, Duration.ofSeconds(45));
            this.source = source;
            this.writer = writer;
        }

        @Override
        void takeTurn() throws SQLException {
            Pause.millis(100);
            long acknowledged = writer.acknowledged(source);
            long counted = PostgresSource.number(
                    connection(), "SELECT commits FROM " + Table.WRITERS.in(source) + " WHERE id = " + writer.id());
            context.verdict()
                    .check(
                            Promise.PRESENT_STATE,
                            counted >= acknowledged,
                            () -> "%s read %d commits, after %d were acknowledged"
                                    .formatted(label(), counted, acknowledged));
        }
    }
}
