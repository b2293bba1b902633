package io.freshet.gateway.query;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.runtime.Env;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The moments of one statement that lacked a source. It waits out an election there, but not an outage. */
public final class Absences {
    private final Env env;
    private @Nullable String absent;
    private long sinceNanos;

    public Absences(Env env) {
        this.env = env;
    }

    /** Takes moments until one has the source, or gives 57P03. */
    public static CompletableFuture<Done> awaitReturn(Cluster cluster, Job job, String source) {
        Absences absences = new Absences(cluster.env());
        return Futures.repeat(() -> {
            absences.note(source);
            return job.sleep(Snapshot.RETRY_DELAY)
                    .thenCompose(_ -> job.await(cluster.controller().takeMoment()))
                    .thenApply(moment -> !moment.frontier().has(source));
        });
    }

    /**
     * Notes a try that failed, and gives 57P03 once the same source has been lacking for too long.
     *
     * @param source what its moment lacked, or null if it conflicted
     */
    public void note(@Nullable String source) {
        if (source == null || !source.equals(absent)) {
            absent = source;
            sinceNanos = env.nanoTime();
        } else if (env.nanoTime() - sinceNanos >= Snapshot.SOURCE_PATIENCE.toNanos()) {
            throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "this statement needs a moment with source \"" + source + "\", which does not answer");
        }
    }
}
