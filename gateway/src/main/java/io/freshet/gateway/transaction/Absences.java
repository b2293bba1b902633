package io.freshet.gateway.transaction;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.query.Snapshot;
import io.freshet.runtime.Env;
import org.jspecify.annotations.Nullable;

/** The tries of one lone statement whose moments lacked a source. It waits out an election there, but not an outage. */
final class Absences {
    private final Env env;
    private @Nullable String absent;
    private long sinceNanos;

    Absences(Env env) {
        this.env = env;
    }

    /**
     * Notes a try that failed, and gives 57P03 once the same source has been lacking for too long.
     *
     * @param source what its moment lacked, or null if it conflicted
     */
    void note(@Nullable String source) {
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
