package io.freshet.postgres.server;

import io.freshet.catalog.ServerUrl;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.postgresql.core.PGStream;

/**
 * Tells when a server's name no longer means the server of a lasting session. A switchover moves a name, or what a balancer does
 * with it, and need not end the sessions that are open. Only a new login shows where it leads, so this makes one again and again, on
 * a thread of its own. See {@code journal/postgres-names.md}.
 */
public final class AddressWatch implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Logs in anew. */
    @FunctionalInterface
    public interface Login {
        boolean leadsElsewhere() throws SQLException;
    }

    private final ServerUrl server;
    private final InetAddress address;
    private final Login login;
    private final Thread thread;

    /** For a source's session, once a second. */
    public static AddressWatch of(Sessions sessions, ServerUrl server, Session session, Consumer<SQLException> onMoved)
            throws SQLException {
        long run = session.startedAt();
        return new AddressWatch(server, session.wire(), PERIOD, () -> sessions.runAt(server, TIMEOUT) != run, onMoved);
    }

    /**
     * @param wire the lasting session's
     * @param onMoved called once at most, on the watch's thread
     */
    public AddressWatch(ServerUrl server, PGStream wire, Duration period, Login login, Consumer<SQLException> onMoved) {
        this.server = server;
        this.login = login;
        this.address = wire.getSocket().getInetAddress();
        this.thread = Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-address")
                .start(() -> {
                    try {
                        do {
                            Thread.sleep(period);
                        } while (!hasMoved());
                        onMoved.accept(new Sessions.Moved());
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                    }
                });
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** A login also fails at a server that is full, or when a password has changed. Then only DNS can show a move. */
    private boolean hasMoved() {
        try {
            return login.leadsElsewhere();
        } catch (SQLException e) {
            return hasOtherAddresses();
        }
    }

    private boolean hasOtherAddresses() {
        try {
            return !List.of(InetAddress.getAllByName(server.host())).contains(address);
        } catch (UnknownHostException e) {
            return false;
        }
    }
}
