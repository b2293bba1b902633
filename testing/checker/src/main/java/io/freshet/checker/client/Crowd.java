package io.freshet.checker.client;

import static io.freshet.checker.client.Writer.Style.CURIOUS;
import static io.freshet.checker.client.Writer.Style.HASTY;
import static io.freshet.checker.client.Writer.Style.IMPATIENT;
import static io.freshet.checker.client.Writer.Style.PATIENT;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Step;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The clients that run from the start of a check to its end. */
public final class Crowd {
    /** The writers of each source. An even id is at home on the first gateway, and an odd one on the second. */
    private static final List<Writer.Style> STYLES =
            List.of(PATIENT, PATIENT, PATIENT, PATIENT, IMPATIENT, HASTY, HASTY, CURIOUS, CURIOUS);

    private final List<Writer> writers = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<Client> readers = new ArrayList<>();
    private final List<Client> followers = new ArrayList<>();

    public Crowd(Context context, @Nullable LumenLoad lumen, Cluster cluster, SplittableRandom random)
            throws SQLException, IOException {
        boolean hasIds = hasTransactionIds(context, cluster.isOfEarlierRelease());
        writers.add(new Writer(context, 0, Writer.Style.RELAY, View.SOURCES, random.split()));
        for (String source : View.SOURCES) {
            for (int id = 1; id <= STYLES.size(); id++) {
                if (hasIds || STYLES.get(id - 1) != CURIOUS) {
                    writers.add(new Writer(context, id, STYLES.get(id - 1), List.of(source), random.split()));
                }
            }
            followers.add(new LogFollower(context, source, followers.size(), lumen));
        }
        List<Subscriber.Route> routes = List.of(Subscriber.Route.values());
        for (View view : View.STANDING) {
            int first = View.STANDING.indexOf(view);
            Subscriber.Route roaming = routes.get(first % routes.size());
            subscribers.add(new Subscriber(context, view, Subscriber.Route.COPY, Subscriber.Style.PROBE, first));
            subscribers.add(new Subscriber(context, view, Subscriber.Route.HTTP, Subscriber.Style.PROBE, first + 1));
            subscribers.add(new Subscriber(context, view, roaming, Subscriber.Style.ROAMER, first));
        }
        for (Reader.Style style : Reader.Style.values()) {
            for (int home = 0; home < context.gateways().all().size(); home++) {
                readers.add(new Reader(context, style, home, random.split()));
            }
        }
        for (String source : View.SOURCES) {
            readers.add(new Archivist(context, source, readers.size(), cluster.retention(), random.split()));
        }
        for (int home = 0; home < context.gateways().all().size(); home++) {
            readers.add(new Inquirer(context, home));
        }
        if (!cluster.isOfEarlierRelease()) {
            writers.add(new Writer(context, Books.PINGER, PATIENT, List.of(Step.Ping.SOURCE), random.split()));
        }
        writers.forEach(context.meter()::watch);
        subscribers.forEach(context.meter()::watch);
    }

    private static boolean hasTransactionIds(Context context, boolean mayLackIds) throws SQLException {
        try (Connection connection = context.gateways().pick(0).connect(Duration.ofSeconds(60))) {
            Reader.query(connection, "SELECT pg_current_xact_id() IS NULL");
            return true;
        } catch (SQLException e) {
            if (!List.of("42883", "0A000").contains(Client.stateOf(e))) {
                throw e;
            }
            context.verdict().check(Promise.XACT_STATUS, mayLackIds, () -> "there is no pg_current_xact_id()");
            return false;
        }
    }

    /** Creates the checker's tables and views, and returns the positions at which the opening books are in. */
    public static Frontier prepare(Gateway gateway) throws SQLException {
        Books books = Books.opening();
        Frontier start = Frontier.EMPTY;
        try (Connection connection = gateway.connect(Duration.ofSeconds(60));
                Statement sql = connection.createStatement()) {
            for (String source : View.SOURCES) {
                sql.execute(Table.ACCOUNTS.createIn(source));
                sql.execute(Table.WRITERS.createIn(source));
                sql.execute(insert(Table.ACCOUNTS.in(source), books.accounts(), a -> a.branch() + ", " + a.balance()));
                sql.execute(insert(Table.WRITERS.in(source), books.writers(), r -> r.ticket() + ", " + r.commits()));
                start = start.join(Client.reported(connection, "freshet.last_commit"));
            }
            sql.execute(View.STANDING.stream().map(View::create).collect(Collectors.joining("; ")));
        }
        return start;
    }

    /** Moves a start up to the sources' heads, for a log that no longer reaches back to it. Nobody may be writing. */
    public static Frontier heads(Gateway gateway) throws SQLException {
        Frontier heads = Frontier.EMPTY;
        try (Connection connection = gateway.connect(Duration.ofSeconds(60));
                Statement sql = connection.createStatement();
                ResultSet source = sql.executeQuery("SELECT name, head FROM freshet.sources")) {
            while (source.next()) {
                heads = heads.join(Frontier.of(source.getString(1), source.getLong(2)));
            }
        }
        return heads.restrict(View.SOURCES);
    }

    public void start() {
        List.of(followers, subscribers, writers, readers).forEach(clients -> clients.forEach(Client::start));
    }

    /** Whether every subscriber has had a frontier that holds all of this one. */
    public boolean hasReached(Frontier least) {
        return subscribers.stream().allMatch(subscriber -> subscriber.hasReached(least));
    }

    public void stopWriting() {
        stop(writers);
    }

    public void stopWatching() {
        stop(subscribers);
        stop(readers);
    }

    public void stop() {
        stopWriting();
        stopWatching();
        stop(followers);
    }

    static void stop(List<? extends Client> clients) {
        clients.forEach(Client::stop);
        clients.forEach(client -> client.await(Duration.ofSeconds(1)));
    }

    static <R> String insert(String table, Map<Long, R> rows, Function<R, String> values) {
        return rows.entrySet().stream()
                .map(row -> "(" + row.getKey() + ", " + values.apply(row.getValue()) + ")")
                .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
    }
}
