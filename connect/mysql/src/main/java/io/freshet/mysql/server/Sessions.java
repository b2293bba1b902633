package io.freshet.mysql.server;

import io.freshet.catalog.ServerUrl;
import io.freshet.runtime.config.ClusterConfig;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Opens sessions, and ends them all at once, whatever their threads are waiting for. */
public final class Sessions implements AutoCloseable {
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(3);

    /** No default of the server's may change a value or drop a row. Nothing waits long behind DDL, where it would hold up others in turn. */
    private static final String SETTINGS = """
            SET NAMES utf8mb4, character_set_results = binary, time_zone = '+00:00', sql_mode = 'ALLOW_INVALID_DATES',
              autocommit = 1, SESSION transaction_isolation = 'READ-COMMITTED', lock_wait_timeout = 1, max_execution_time = 0,
              sql_select_limit = 18446744073709551615, sql_big_selects = 1, sql_auto_is_null = 0, wait_timeout = 3600""";

    private final ClusterConfig config;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    public Sessions(ClusterConfig config) {
        this.config = config;
    }

    /** What went wrong, for a user. */
    public static String describe(Exception failure) {
        return failure instanceof EOFException || failure.getMessage() == null
                ? "the connection was closed"
                : failure.getMessage();
    }

    public Session open(ServerUrl server, Duration timeout) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        try {
            if (closed) {
                throw new IOException("the sessions have been closed");
            }
            socket.setTcpNoDelay(true);
            socket.connect(new InetSocketAddress(server.host(), server.port()), (int) LOGIN_TIMEOUT.toMillis());
            socket.setSoTimeout((int) Math.max(LOGIN_TIMEOUT.toMillis(), timeout.toMillis()));
            Session session = new Session(Login.on(socket, server, config), _ -> close(socket));
            session.rows(SETTINGS);
            session.setTimeout(timeout);
            return session;
        } catch (IOException e) {
            close(socket);
            throw e;
        } catch (RuntimeException e) {
            close(socket);
            throw new IOException("it does not speak MySQL's protocol (" + e + ")", e);
        }
    }

    /** Fails if the address has come to lead to another server than the one with this UUID. */
    public Session open(ServerUrl server, String uuid, Duration timeout) throws IOException {
        Session session = open(server, timeout);
        if (!session.value("SELECT @@server_uuid").equals(uuid)) {
            session.close();
            throw new IOException("its address has come to lead to another server");
        }
        return session;
    }

    @Override
    public void close() {
        closed = true;
        sockets.forEach(this::close);
    }

    private void close(Socket socket) {
        sockets.remove(socket);
        try {
            socket.close();
        } catch (IOException e) {
            // A connection that fails to close is gone all the same.
        }
    }
}
