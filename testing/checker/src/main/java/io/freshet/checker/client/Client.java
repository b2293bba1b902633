package io.freshet.checker.client;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.ReportedLag;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Takes turns until it is stopped. After a failure it tries the next gateway, and it returns to its own some time after
 * that has recovered, so that both gateways always have clients.
 */
public abstract class Client {
    /** The error for a frontier or a range of the log that is no longer kept. */
    static final String TOO_OLD = "72000";

    private static final Duration TIME_AWAY = Duration.ofSeconds(3);
    /** Lost connections, rollbacks, timeouts, shutdowns and full disks. A fault explains no other error. */
    private static final List<String> EXPECTED_ERRORS = List.of("08", "40", "53", "57", "58");

    final Context context;
    final String name;
    private final int home;
    private final Duration silence;
    private final Thread thread;
    private @Nullable Connection connection;
    private final AtomicInteger turn;
    private long arrivedAt;
    private volatile boolean leftStruckGateway;
    private volatile boolean stopping;

    Client(Context context, String name, int home, Duration silence) {
        this.context = context;
        this.name = name;
        this.home = home;
        this.turn = new AtomicInteger(home);
        this.silence = silence;
        this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    /** Does one piece of work through {@link #gateway}. */
    abstract void takeTurn() throws SQLException, IOException;

    public final void start() {
        thread.start();
    }

    /** Ends the client after its present turn. */
    public final void stop() {
        stopping = true;
    }

    /** Says whether the client ended within the limit. */
    public final boolean await(Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (thread.isAlive() && System.nanoTime() < deadline) {
            Pause.millis(10);
        }
        return !thread.isAlive();
    }

    final boolean isStopping() {
        return stopping;
    }

    final Gateway gateway() {
        return context.gateways().pick(turn.get());
    }

    /** This client and its present gateway. */
    final String label() {
        return name + "@" + gateway();
    }

    /** Whether its gateway has been struck, or it has had nothing yet since it left one that was. */
    final boolean isDisplaced() {
        return leftStruckGateway || context.gateways().isStruck(gateway());
    }

    final void served() {
        leftStruckGateway = false;
    }

    final boolean isHomesick() {
        Gateway own = context.gateways().pick(home);
        return !gateway().equals(own)
                && !context.gateways().isStruck(own)
                && System.nanoTime() - arrivedAt > TIME_AWAY.toNanos();
    }

    final void moveOn() {
        leftStruckGateway = isDisplaced();
        disconnect();
        turn.incrementAndGet();
        arrivedAt = System.nanoTime();
    }

    final Connection connection() throws SQLException {
        if (connection == null) {
            connection = gateway().connect(silence);
        }
        return connection;
    }

    final void execute(String statement) throws SQLException {
        try (Statement sql = connection().createStatement()) {
            sql.execute(statement);
        }
    }

    final void disconnect() {
        close(connection);
        connection = null;
    }

    final void close(@Nullable Connection any) {
        try {
            if (any != null) {
                any.abort(Runnable::run);
            }
        } catch (SQLException e) {
            context.verdict().note(label() + " could not close its connection: " + e);
        }
    }

    /** Records a failure, and checks that a fault can explain it. */
    final void failed(Exception failure) {
        context.verdict().note(label() + " failed: " + failure);
        if (failure instanceof SQLException error) {
            context.verdict()
                    .check(
                            Promise.CLEAR_ERRORS,
                            EXPECTED_ERRORS.stream().anyMatch(stateOf(error)::startsWith),
                            () -> label() + " got " + stateOf(error) + " " + error.getMessage());
        }
    }

    /** Hands the judge a lag that has just arrived, and was measured no earlier than a monotonic time. */
    final void told(ReportedLag.Route route, View view, Frontier frontier, long millis, long notBefore) {
        context.judge()
                .told(new ReportedLag(
                        label(), route, view.name(), frontier, frontier, millis, notBefore, System.nanoTime()));
    }

    /** A setting that arrives as a ParameterStatus message. */
    static Frontier reported(Connection connection, String setting) throws SQLException {
        return Frontier.parse(
                Objects.requireNonNullElse(connection.unwrap(PGConnection.class).getParameterStatus(setting), ""));
    }

    static String stateOf(SQLException error) {
        return Objects.requireNonNullElse(error.getSQLState(), "");
    }

    static boolean isConnectionLost(SQLException error) {
        return stateOf(error).startsWith("08");
    }

    static boolean isOutcomeUnknown(SQLException error) {
        return isConnectionLost(error) || stateOf(error).equals("40003");
    }

    /** For how long after this error its statement may still come after one that is sent later. */
    static Duration graceAfter(SQLException error) {
        return Duration.ofSeconds(isConnectionLost(error) ? 2 : 0);
    }

    private void run() {
        while (!stopping) {
            try {
                if (isHomesick()) {
                    moveOn();
                }
                takeTurn();
            } catch (SQLException | IOException e) {
                failed(e);
                moveOn();
                Pause.millis(20);
            } catch (RuntimeException e) {
                context.verdict().broken(Promise.CLEAR_ERRORS, label() + " can't make sense of its answer: " + e);
                moveOn();
                Pause.seconds(1);
            }
        }
        disconnect();
    }
}
