package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.plan.SourceDef;
import io.freshet.runtime.config.ClusterConfig;
import java.net.URLEncoder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** Opens sessions, and can break them all from any thread, which ends whatever blocks in them. */
public final class Sessions implements AutoCloseable {
    private static final String CONNECT_SECONDS = "2";
    /**
     * Values come as text, so their forms must not depend on the server's settings. Nor may its timeouts apply. These
     * statements' own transaction begins at the server's default level, and a standby runs no query in a serializable one.
     */
    private static final String SETTINGS = """
            SET transaction_isolation = 'read committed';
            SET search_path = pg_catalog, pg_temp; SET timezone = 'UTC'; SET datestyle = 'ISO, MDY'; SET intervalstyle = postgres;
            SET extra_float_digits = 3; SET bytea_output = hex;  SET standard_conforming_strings = on;
            SET row_security = off; SET jit = off; SET synchronous_commit = local; SET tcp_keepalives_idle = 10;
            SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
            SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout',
                'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout')""";

    private final ClusterConfig config;
    private final @Nullable LeaderMark mark;
    private final Set<Session> open = ConcurrentHashMap.newKeySet();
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
    public Session open(SourceDef.Server server, Duration timeout) throws SQLException {
        return open(server, timeout, new Properties());
    }

    /** A session that takes the replication protocol's commands as well as SQL. */
    public Session openForReplication(SourceDef.Server server, Duration timeout) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("replication", "database");
        return open(server, timeout, properties);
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

    private Session open(SourceDef.Server server, Duration timeout, Properties properties) throws SQLException {
        properties.putAll(server.parameters());
        properties.setProperty("user", server.user());
        properties.setProperty("password", Urls.passwordOf(server, config));
        properties.setProperty("ApplicationName", "freshet");
        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("assumeMinServerVersion", "10");
        properties.setProperty("allowEncodingChanges", "true");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("connectTimeout", CONNECT_SECONDS);
        properties.setProperty("socketTimeout", Long.toString(Math.min(timeout.toSeconds(), 5)));
        String url = "jdbc:postgresql://" + server + "/" + URLEncoder.encode(server.database(), UTF_8);
        Session session = new Session(Objects.requireNonNull(new Driver().connect(url, properties)), open::remove);
        open.add(session);
        try {
            if (closed) {
                session.close();
            }
            session.execute(SETTINGS);
            if (mark != null) {
                mark.putOn(session);
            }
            session.acceptAnyBytes();
            session.setTimeout(timeout);
            return session;
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }
}
