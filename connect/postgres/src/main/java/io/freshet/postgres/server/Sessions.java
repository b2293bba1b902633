package io.freshet.postgres.server;

import io.freshet.catalog.ServerUrl;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Opens sessions, and can break them all from any thread, which ends whatever blocks in them. */
public final class Sessions implements AutoCloseable {
    /** A server that takes longer over a step of a login counts as silent. */
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(5);

    /** What the first statement depends on. A standby runs no query in a serializable transaction. */
    private static final String AT_LOGIN =
            " -c search_path=pg_catalog,pg_temp -c default_transaction_isolation=read\\ committed";

    /**
     * Values come as text, so their forms must not depend on the server's settings. Nor may its timeouts apply. It sets nothing
     * unless the server's process was started by this very login: a pooler would pass it on to an application.
     */
    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String SETTINGS = """
            WITH known AS MATERIALIZED (SELECT name, source FROM pg_settings)
            SELECT set_config(name, wanted, false) FROM known JOIN (VALUES
                ('TimeZone', 'UTC'), ('DateStyle', 'ISO, MDY'), ('IntervalStyle', 'postgres'), ('extra_float_digits', '3'),
                ('bytea_output', 'hex'), ('standard_conforming_strings', 'on'), ('row_security', 'off'), ('jit', 'off'),
                ('synchronous_commit', 'local'), ('tcp_keepalives_idle', '10'), ('default_transaction_read_only', 'off'),
                ('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'),
                ('idle_session_timeout', '%s'), ('idle_in_transaction_session_timeout', '0')) settings(name, wanted) USING (name)
            WHERE (SELECT bool_and(source = 'client') FROM known WHERE name IN ('search_path', 'default_transaction_isolation'))""";

    /** A server has few WAL senders, and the next leader can free only those with a {@link LeaderMark}. */
    private static final String UNMARKED_IDLE_LIMIT = "20s";

    /** How PgBouncer refuses settings at login. */
    private static final String REFUSED_BY_POOLER = "unsupported startup parameter";

    /** A URL leads to something that shares the server's sessions among its clients. */
    static final class Pooled extends SQLException {
        private static final long serialVersionUID = 1;

        Pooled() {
            super("it is a connection pooler, which Freshet can't work through: use the server's own address", "08004");
        }
    }

    /** A URL has led to another server than it did before, or to the same after a restart. */
    public static final class Moved extends SQLException {
        private static final long serialVersionUID = 1;

        Moved() {
            super("it has restarted, or its address has led to another server", SqlState.CONNECTION_FAILURE.code());
        }
    }

    private final ClusterConfig config;
    private final @Nullable LeaderMark mark;
    private final Set<Session> open = ConcurrentHashMap.newKeySet();
    private final Map<ServerUrl, String> currencies = new ConcurrentHashMap<>();
    private final Map<ServerUrl, Long> pinned = new ConcurrentHashMap<>();
    private volatile boolean closed;

    public Sessions(ClusterConfig config) {
        this(config, null);
    }

    /** @param mark for every session, if they are a leader's */
    public Sessions(ClusterConfig config, @Nullable LeaderMark mark) {
        this.config = config;
        this.mark = mark;
    }

    /**
     * Opens an ordinary session.
     *
     * @param timeout how long the server may stay silent when it owes an answer
     */
    public Session open(ServerUrl server, Duration timeout) throws SQLException {
        return open(server, timeout, new Properties());
    }

    /** A session that takes the replication protocol's commands as well as SQL. */
    public Session openForReplication(ServerUrl server, Duration timeout) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("replication", "database");
        return open(server, timeout, properties);
    }

    /** Takes over a session that others have opened. It must be {@link #mark marked} before it is used. */
    public Session adopt(Session session) {
        Session own = session.handOver(open::remove);
        open.add(own);
        return own;
    }

    /** Makes a session this leader's. */
    public void mark(Session session) throws SQLException {
        if (mark != null) {
            mark.putOn(session);
        }
    }

    /** Whether logins by these URLs are the same, though their passwords are sealed differently. */
    public boolean areAlike(ServerUrl one, ServerUrl other) {
        try {
            return Urls.jdbcUrl(one).equals(Urls.jdbcUrl(other))
                    && Urls.properties(one, config).equals(Urls.properties(other, config));
        } catch (SQLException e) {
            return false;
        }
    }

    /**
     * Lets every later session with this server be only with this run of it. DNS or a balancer may send each login to another,
     * and what one server says must never be combined with another's stream.
     */
    public void pin(ServerUrl server, long run) {
        pinned.put(server, run);
    }

    /** When the server was started that a login leads to now. It costs the server one short query. */
    public long runAt(ServerUrl server, Duration timeout) throws SQLException {
        try (Session session = new Session(connect(server, timeout, new Properties()), _ -> {})) {
            return session.startedAt();
        }
    }

    /** The first line of what the server or the driver said. The rest may quote rows. */
    public static String describe(SQLException failure) {
        return String.valueOf(failure.getMessage())
                .lines()
                .findFirst()
                .orElse("")
                .replaceFirst(" Check that the hostname.*", "");
    }

    /** Whether the connection or the server went away, and so the statement may yet succeed. */
    public static boolean isOutage(SQLException failure) {
        String state = String.valueOf(failure.getSQLState());
        return state.startsWith("08") || state.startsWith("57");
    }

    /** Whether the server had no connection or WAL sender free. */
    public static boolean isCrowded(SQLException failure) {
        return "53300".equals(failure.getSQLState());
    }

    /** Whether that is why a session has failed. A server that has fallen silent is not asked. */
    public boolean isShuttingDown(ServerUrl server, SQLException failure) {
        if (closed || failure.getCause() instanceof SocketTimeoutException) {
            return false;
        }
        if (SqlState.CANNOT_CONNECT_NOW.code().equals(failure.getSQLState())) {
            return true;
        }
        try (Session _ = open(server, LOGIN_TIMEOUT)) {
            return false;
        } catch (SQLException e) {
            return SqlState.CANNOT_CONNECT_NOW.code().equals(e.getSQLState());
        }
    }

    /** Closes them, and has the server give up whatever they are waiting for. */
    public void cancel() {
        open.forEach(Session::cancel);
        close();
    }

    @Override
    public void close() {
        closed = true;
        open.forEach(Session::close);
    }

    /** Gives a new session its settings, or fails and leaves it as it was. */
    static void configure(Session session, String idleLimit) throws SQLException {
        if (session.all(SETTINGS.formatted(idleLimit), _ -> true).isEmpty()) {
            throw new Pooled();
        }
    }

    /** One session finds out how money is written, and others read it. So a later setting must wait until they are all opened anew. */
    private void pinCurrency(ServerUrl server, Session session) throws SQLException {
        String known = currencies.get(server);
        currencies.putIfAbsent(
                server,
                session.one(
                        "SELECT set_config('lc_monetary', "
                                + (known == null ? "current_setting('lc_monetary')" : Session.literal(known))
                                + ", false)",
                        row -> row.getString(1)));
    }

    private boolean isLeadersSender(Properties properties) {
        return mark != null && properties.containsKey("replication");
    }

    private Connection connect(ServerUrl server, Duration timeout, Properties properties) throws SQLException {
        properties.putAll(Urls.properties(server, config));
        String limit = isLeadersSender(properties) ? " -c idle_session_timeout=" + UNMARKED_IDLE_LIMIT : "";
        properties.setProperty("options", (properties.getProperty("options", "") + AT_LOGIN + limit).strip());
        properties.setProperty("ApplicationName", "freshet");
        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("assumeMinServerVersion", "10");
        properties.setProperty("allowEncodingChanges", "true");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty(
                "socketTimeout", Long.toString(Math.min(timeout.toSeconds(), LOGIN_TIMEOUT.toSeconds())));

        try {
            return Urls.connect(server, properties);
        } catch (SQLException e) {
            throw describe(e).contains(REFUSED_BY_POOLER) ? new Pooled() : e;
        }
    }

    private Session open(ServerUrl server, Duration timeout, Properties properties) throws SQLException {
        Session session = new Session(connect(server, timeout, properties), open::remove);
        open.add(session);
        try {
            if (closed) {
                session.close();
            }
            configure(session, isLeadersSender(properties) ? UNMARKED_IDLE_LIMIT : "0");
            Long run = pinned.get(server);
            if (run != null) {
                session.requireRun(run);
            }
            pinCurrency(server, session);
            mark(session);
            session.acceptAnyBytes();
            session.setTimeout(timeout);
            return session;
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }
}
