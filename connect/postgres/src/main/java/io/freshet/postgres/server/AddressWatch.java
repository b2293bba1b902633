package io.freshet.postgres.server;

import io.freshet.catalog.ServerUrl;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells when a server's name no longer means the server of a lasting session. A switchover moves a name, or what a balancer does
 * with it, and need not end the sessions that are open. Only a new login shows where it leads, so this makes one every second, on
 * a thread of its own. See {@code journal/postgres-names.md}.
 */
public final class AddressWatch implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Sessions sessions;
    private final ServerUrl server;
    private final long run;
    private final InetAddress address;
    private final Thread thread;

    /** @param onMoved called once at most, on the watch's thread */
    public AddressWatch(Sessions sessions, ServerUrl server, Session session, Consumer<SQLException> onMoved)
            throws SQLException {
        this.sessions = sessions;
        this.server = server;
        this.run = session.startedAt();
        this.address = session.wire().getSocket().getInetAddress();
        this.thread = Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-address")
                .start(() -> {
                    try {
                        do {
                            Thread.sleep(PERIOD);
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
            return sessions.runAt(server, TIMEOUT) != run;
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
