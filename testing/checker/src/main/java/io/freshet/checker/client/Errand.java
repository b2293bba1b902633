package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.Rows;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A client with a job of several requests, which a fault can strike in the middle of. It ends by itself. */
public abstract class Errand extends Client {
    private static final AtomicInteger SERIALS = new AtomicInteger();

    private final CompletableFuture<Boolean> midway = new CompletableFuture<>();

    Errand(Context context, String name, Duration silence) {
        super(context, name, SERIALS.incrementAndGet(), silence);
    }

    /** A request that may be sent again. */
    interface Request<T> {
        T send() throws SQLException, IOException;
    }

    /** Returns when the job is at the point at which to strike, or after a minute. */
    public final void awaitMidway() {
        midway.completeOnTimeout(false, 1, TimeUnit.MINUTES).join();
    }

    /** Judges what the job has left behind, once it has ended and the cluster is whole again. */
    public void review() {}

    /** A change of its own brings the gateway's catalog up to date. */
    final void catchUpWithCatalog() {
        String role = persist(() -> {
            String name = uniqueName("audit_barrier");
            execute("CREATE ROLE " + name);
            return name;
        });
        persistIn("DROP ROLE IF EXISTS " + role);
    }

    final void reachedMidway() {
        midway.complete(true);
    }

    /** A name that is never used again, so that a request that lands late shows. */
    static String uniqueName(String prefix) {
        return prefix + "_" + SERIALS.incrementAndGet();
    }

    /** Sends a request through the gateways in turn until it succeeds. */
    final <T> T persist(Request<T> request) {
        while (true) {
            try {
                return request.send();
            } catch (SQLException | IOException e) {
                failed(e);
                moveOn();
                Pause.millis(200);
            }
        }
    }

    /** Waits until a new view has its standby, from when on it is held to the limits. */
    final void awaitSettled(String view) {
        String query = "SELECT name FROM freshet.views WHERE settled AND name = '" + view + "'";
        while (persist(() -> Reader.query(connection(), query)).equals(Rows.NONE)) {
            Pause.millis(100);
        }
    }

    final void persistIn(String statement) {
        persist(() -> {
            execute(statement);
            return statement;
        });
    }
}
