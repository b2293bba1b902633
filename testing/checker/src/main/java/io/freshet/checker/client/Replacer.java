package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.judge.Switches;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Replaces a view again and again, while it and a view on it are read and subscribed to. Every row names the definition
 * that made it, and every third definition reads other sources.
 */
public final class Replacer extends Errand {
    /** How long the audience watches after the last replacement. */
    private static final int CURTAIN_SECONDS = 3;

    private final String base = uniqueName("swap");
    private final String dependent = base + "_doubled";
    private final Switches switches;

    public Replacer(Context context) {
        super(context, "replacer", Duration.ofSeconds(60));
        this.switches = new Switches(context.verdict());
    }

    @Override
    void takeTurn() {
        persistIn("CREATE MATERIALIZED VIEW IF NOT EXISTS " + base + " AS " + base(0).query());
        persistIn("CREATE MATERIALIZED VIEW IF NOT EXISTS " + dependent + " AS " + doubled(base));
        awaitSettled(dependent);
        List<Client> audience = audience();
        audience.forEach(Client::start);
        reachedMidway();
        int version = 1;
        while (replace(version) && !isStopping()) {
            version++;
            moveOn();
        }
        stop();
        Pause.seconds(CURTAIN_SECONDS);
        audience.forEach(Client::stop);
        audience.forEach(client -> client.await(Duration.ofSeconds(10)));
        switches.judge();
        context.verdict().announce("  " + base + " ended at definition " + switches.known());
        persistIn("DROP MATERIALIZED VIEW IF EXISTS " + base + " CASCADE");
    }

    /** Returns whether another may follow. One with an unknown outcome could land after the next, and undo it. */
    private boolean replace(int version) {
        try {
            execute("CREATE OR REPLACE MATERIALIZED VIEW " + base + " AS "
                    + base(version).query());
            switches.acknowledged(version);
            return true;
        } catch (SQLException e) {
            failed(e);
            if (isOutcomeUnknown(e)) {
                moveOn();
                while (!isStopping()) {
                    Pause.millis(100);
                }
                return false;
            }
            switches.refused(version);
            Pause.millis(200);
            return true;
        }
    }

    private List<Client> audience() {
        List<Subscriber> subscribers = List.of(
                subscriber(base(0), Subscriber.Route.COPY, Subscriber.Style.PROBE, 0),
                subscriber(base(0), Subscriber.Route.HTTP, Subscriber.Style.PROBE, 1),
                subscriber(dependent(0), Subscriber.Route.HTTP, Subscriber.Style.PROBE, 0),
                subscriber(dependent(0), Subscriber.Route.COPY, Subscriber.Style.PROBE, 1),
                subscriber(base(0), Subscriber.Route.CURSOR, Subscriber.Style.ROAMER, 0));
        subscribers.forEach(context.meter()::watch);
        return Stream.concat(subscribers.stream(), Stream.of(reader(0), reader(1)))
                .toList();
    }

    private Subscriber subscriber(View view, Subscriber.Route route, Subscriber.Style style, int home) {
        return new Subscriber(context, view, route, style, home, new Witness() {
            private int version;

            @Override
            public void saw(Sighting sighting, Promise promise, Frontier least) {
                version = judge(sighting, least, version);
            }

            @Override
            public boolean excusesRefusal(Sighting last) {
                switches.couldNotResume(last, version);
                return true;
            }
        });
    }

    /** Reads both views alone, and then in one transaction, where they must have the same definition. */
    private Client reader(int home) {
        return new Client(context, "swap-reader", home, Duration.ofSeconds(4)) {
            @Override
            void takeTurn() throws SQLException {
                read(base(0), switches.known());
                read(dependent(0), switches.known());
                int least = switches.known();
                execute("BEGIN READ ONLY");
                int first = read(base(0), least);
                Pause.millis(30);
                int second = read(dependent(0), least);
                execute("COMMIT");
                context.verdict()
                        .check(
                                Promise.REPLACED,
                                first == second,
                                () -> "%s saw definitions %d and %d in one transaction"
                                        .formatted(label(), first, second));
            }

            private int read(View view, int least) throws SQLException {
                return judge(Reader.read(this, view, null), Frontier.EMPTY, least);
            }
        };
    }

    /** Holds a sighting against the definition that its rows name, and returns that definition's number. */
    private int judge(Sighting seen, Frontier leastFrontier, int leastVersion) {
        Optional<Integer> named = Objects.requireNonNull(seen.rows()).counts().keySet().stream()
                .map(row -> Integer.valueOf(row.split("\t", -1)[1]))
                .findAny();
        // A filtered subscription can be empty, and then doesn't show its definition.
        named.ifPresent(version -> {
            View view = seen.view().name().equals(base) ? base(version) : dependent(version);
            Sighting sighting = new Sighting(seen.client(), view, seen.branch(), seen.frontier(), seen.rows());
            switches.saw(sighting, version, leastVersion);
            context.judge().saw(sighting, Promise.FORWARD, leastFrontier);
        });
        return named.orElse(leastVersion);
    }

    private View base(int version) {
        String other = version % 3 == 2 ? "carriers" : "orders";
        return new View(
                base, """
                SELECT s.branch, %d AS version, sum(s.balance + %d * o.balance) AS total
                FROM %s o JOIN shipments.audit_accounts s ON s.id = o.id GROUP BY s.branch""".formatted(version, version + 1, Table.ACCOUNTS.in(other)), List.of(other, "shipments"));
    }

    private View dependent(int version) {
        View input = base(version);
        return new View(dependent, doubled("(" + input.query() + ")"), input.sources());
    }

    private static String doubled(String input) {
        return "SELECT b.branch, b.version, 2 * b.total AS total FROM " + input + " b";
    }
}
