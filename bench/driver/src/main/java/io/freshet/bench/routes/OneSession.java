package io.freshet.bench.routes;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.wire.Endpoint;
import io.freshet.bench.wire.Loops;
import io.freshet.bench.wire.PgConnection;
import io.freshet.bench.wire.Pool;
import io.freshet.bench.wire.ServerError;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One connection that commits a prepared statement again and again, in pipelines. It sends the next when the last is answered. */
final class OneSession implements Pool.Job {
    private final String sql;
    private final IntSupplier parameter;
    private final CompletableFuture<Long> changedRows = new CompletableFuture<>();
    private int unanswered;
    private long rows;

    private OneSession(String sql, IntSupplier parameter, int commits) {
        this.sql = sql;
        this.parameter = parameter;
        this.unanswered = commits;
    }

    /** Returns how many of the commits changed one row. */
    static long commit(Endpoint gateway, String sql, IntSupplier parameter, int commits, int pipeline) {
        OneSession session = new OneSession(sql, parameter, commits);
        try (Loops loops = new Loops("session", 1)) {
            EventLoop loop = loops.all().getFirst();
            Pool pool = new Pool(
                    loop,
                    List.of(gateway),
                    new Pool.Limits(1, 1, null, pipeline),
                    session.changedRows::completeExceptionally);
            loop.execute(() -> {
                for (int i = 0; i < commits; i++) {
                    pool.submit(session);
                }
            });
            return session.changedRows.join();
        }
    }

    @Override
    public boolean send(PgConnection connection) {
        connection.execute(sql, 1, _ -> String.valueOf(parameter.getAsInt()));
        connection.sync();
        return true;
    }

    @Override
    public void commandComplete(String tag) {
        rows += tag.endsWith(" 1") ? 1 : 0;
    }

    @Override
    public void answered(PgConnection connection, @Nullable ServerError error) {
        if (error != null) {
            changedRows.completeExceptionally(new BenchException(error.toString()));
        } else if (--unanswered == 0) {
            changedRows.complete(rows);
        }
    }

    @Override
    public void lost() {
        changedRows.completeExceptionally(new BenchException("the connection broke"));
    }
}
