package io.freshet.checker.client;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes a role, a grant, a table or a schema with its contents through one gateway. As soon as it shows, or its statement has failed, it is removed
 * through the other. Nothing is made twice, so whatever is there afterwards came late or was applied again.
 */
public final class Registrar extends Errand {
    private static final List<String> EXISTS_ALREADY = List.of("42710", "42P07", "42P06");
    private static final List<String> DOES_NOT_EXIST = List.of("42704", "42P01", "3F000");
    private static final Duration IMPATIENCE = Duration.ofMillis(500);

    /** The statements about one thing. That which removes it has {@code %s} where IF EXISTS goes. */
    private record Entry(String make, String remove, String find) {}

    /** A connection whose statements, if they are held up, either lose it or run into a timeout. */
    private record Maker(Gateway gateway, boolean hangsUp) {
        Connection connect() throws SQLException {
            Connection connection = gateway.connect(hangsUp ? IMPATIENCE : Duration.ofSeconds(3));
            try (Statement sql = connection.createStatement()) {
                sql.execute("SET statement_timeout = " + (hangsUp ? 0 : IMPATIENCE.toMillis()));
            }
            return connection;
        }
    }

    /** They stay open, so that a statement can be on its way to a gateway that has just been paused. */
    private final Map<Maker, Connection> makers = new ConcurrentHashMap<>();

    private final List<Entry> entries = new ArrayList<>();
    private final List<String> grantees = new ArrayList<>();

    public Registrar(Context context) {
        super(context, "registrar", Duration.ofSeconds(1));
    }

    @Override
    void takeTurn() {
        Entry entry = nextEntry();
        entries.add(entry);
        int gateways = context.gateways().all().size();
        Maker maker = new Maker(context.gateways().pick(entries.size()), entries.size() / gateways % 2 == 0);
        if (gateway().equals(maker.gateway)) {
            moveOn();
        }
        CompletableFuture<Boolean> made =
                CompletableFuture.supplyAsync(() -> make(entry, maker), Thread::startVirtualThread);
        if (entries.size() > 2 * gateways) {
            reachedMidway();
        }
        boolean isSeen = false;
        while (!made.isDone() && !isSeen) {
            isSeen = persist(() -> exists(connection(), entry));
        }
        remove(entry, isSeen || made.join());
        made.join();
        Pause.millis(50);
    }

    @Override
    public void review() {
        catchUpWithCatalog();
        for (Entry entry : entries) {
            context.verdict()
                    .check(
                            Promise.NEVER_LATE,
                            !persist(() -> exists(connection(), entry)),
                            () -> entry.make + " has taken effect after a later statement undid it");
        }
        grantees.forEach(role -> persistIn("DROP ROLE IF EXISTS " + role));
        makers.values().forEach(this::close);
        disconnect();
    }

    private Entry nextEntry() {
        String name = uniqueName("audit_entry");
        return switch (entries.size() % 5) {
            case 0 ->
                new Entry(
                        "CREATE ROLE " + name,
                        "DROP ROLE %s " + name,
                        "SELECT 1 FROM pg_roles WHERE rolname = '" + name + "'");
            case 1 -> {
                String role = persist(this::newGrantee);
                String view = View.PAIRS.name();
                yield new Entry(
                        "GRANT SELECT ON " + view + " TO " + role,
                        "REVOKE SELECT ON " + view + " FROM " + role,
                        "SELECT 1 FROM pg_class WHERE relname = '%s' AND array_to_string(relacl, ',') LIKE '%%%s=%%'"
                                .formatted(view, role));
            }
            case 3 ->
                new Entry(
                        "CREATE SCHEMA %1$s; CREATE FUNCTION %1$s.f() RETURNS int RETURN 1; CREATE VIEW %1$s.v AS SELECT %1$s.f()"
                                .formatted(name),
                        "DROP SCHEMA %s " + name + " CASCADE",
                        "SELECT 1 FROM pg_views WHERE schemaname = '" + name + "'");
            case 4 ->
                new Entry(
                        "CREATE VIEW %1$s_next AS SELECT 1; ALTER VIEW %1$s_next RENAME TO %1$s".formatted(name),
                        "DROP VIEW %s " + name,
                        "SELECT 1 FROM pg_views WHERE viewname = '" + name + "'");
            default ->
                new Entry(
                        "CREATE TABLE orders." + name + " (id bigint PRIMARY KEY)",
                        "DROP TABLE %s orders." + name,
                        "SELECT 1 FROM information_schema.tables WHERE table_name = '" + name + "'");
        };
    }

    private String newGrantee() throws SQLException {
        grantees.add(uniqueName("audit_grantee"));
        execute("CREATE ROLE " + grantees.getLast());
        return grantees.getLast();
    }

    /** Says whether it was acknowledged. If not, it returns once the statement may no longer follow a later one. */
    private boolean make(Entry entry, Maker maker) {
        try {
            if (!makers.containsKey(maker)) {
                makers.put(maker, maker.connect());
            }
            try (Statement sql = Objects.requireNonNull(makers.get(maker)).createStatement()) {
                sql.execute(entry.make);
            }
            return true;
        } catch (SQLException e) {
            judge(entry.make, e, EXISTS_ALREADY);
            if (isConnectionLost(e)) {
                close(makers.remove(maker));
            }
            Pause.millis(graceAfter(e).toMillis());
            return false;
        }
    }

    private void remove(Entry entry, boolean isThere) {
        if (isThere) {
            String statement = entry.remove.formatted("");
            try {
                execute(statement);
                return;
            } catch (SQLException e) {
                judge(statement, e, DOES_NOT_EXIST);
                moveOn();
            }
        }
        persistIn(entry.remove.formatted("IF EXISTS"));
    }

    private void judge(String statement, SQLException error, List<String> signsOfARepeat) {
        if (context.verdict()
                .check(
                        Promise.NEVER_LATE,
                        !signsOfARepeat.contains(stateOf(error)),
                        () -> statement + " was sent once, and got " + stateOf(error) + " " + error.getMessage())) {
            failed(new SQLException(statement + ": " + error.getMessage(), stateOf(error), error));
        }
    }

    private static boolean exists(Connection connection, Entry entry) throws SQLException {
        return !Reader.query(connection, entry.find).equals(Rows.NONE);
    }
}
