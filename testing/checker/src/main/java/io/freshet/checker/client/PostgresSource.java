package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Table;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;

/** A PostgreSQL primary and its standby, with the opening books, and on each server a slot of the checker's own. */
public final class PostgresSource implements AutoCloseable {
    static final String SLOT = "checker";

    private final String name;
    private final PostgresCluster servers = new PostgresCluster();
    private final long start;
    private volatile PostgresServer primary = servers.primary();

    public PostgresSource(String name) throws SQLException {
        this.name = name;
        servers.createDatabase(name);
        Books books = Books.opening();
        primary.execute(
                name,
                "CREATE SCHEMA " + name,
                Table.ACCOUNTS.createIn(name),
                Table.WRITERS.createIn(name),
                Crowd.insert(Table.ACCOUNTS.in(name), books.accounts(), a -> a.branch() + ", " + a.balance()),
                Crowd.insert(Table.WRITERS.in(name), books.writers(), r -> r.ticket() + ", " + r.commits()));
        start = ask(primary, "SELECT pg_current_wal_lsn() - '0/0'");
        createSlots();
    }

    public String name() {
        return name;
    }

    public PostgresCluster servers() {
        return servers;
    }

    /** A position at which the opening books are in. */
    public long start() {
        return start;
    }

    /** Crashes the primary, promotes the standby, and sends the checker's clients there. Freshet is not told. */
    public void failOver() {
        primary.stop("immediate");
        servers.standby().promote();
        primary = servers.standby();
    }

    public boolean hasFailedOver() {
        return !primary.equals(servers.primary());
    }

    /** The number that a query gives on one of the servers. */
    public long ask(PostgresServer server, String query) throws SQLException {
        try (Connection connection = DriverManager.getConnection(server.jdbcUrl("postgres"))) {
            return number(connection, query);
        }
    }

    @Override
    public void close() {
        servers.close();
    }

    /** Connects to the present primary directly, so that a cut doesn't stop the writers. */
    Connection connect() throws SQLException {
        return DriverManager.getConnection(primary.jdbcUrl(name));
    }

    static long number(Connection connection, String query) throws SQLException {
        try (Statement sql = connection.createStatement();
                ResultSet row = sql.executeQuery(query)) {
            row.next();
            return row.getLong(1);
        }
    }

    private void createSlots() throws SQLException {
        String create = "SELECT pg_create_logical_replication_slot('" + SLOT + "', 'test_decoding')";
        primary.execute(name, create);
        while (ask(servers.standby(), "SELECT pg_last_wal_replay_lsn() - '0/0'") < start) {
            Pause.millis(20);
        }
        CompletableFuture<Void> onStandby =
                CompletableFuture.runAsync(() -> servers.standby().execute(name, create));
        while (!onStandby.isDone()) {
            primary.execute(name, "SELECT pg_log_standby_snapshot()");
            Pause.millis(100);
        }
        onStandby.join();
    }
}
