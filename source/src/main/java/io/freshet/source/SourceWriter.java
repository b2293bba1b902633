package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.source.client.PrimaryWriter;

/**
 * Runs serializable transactions on a source's primary. It finds the primary by itself and rides out a failover: what
 * was in flight is sent again, and takes effect exactly once.
 */
public interface SourceWriter {
    /** A writer for one loop. It connects at once. */
    static SourceWriter connect(Env env, String source) {
        return new PrimaryWriter(env, source);
    }

    /** Starts a transaction. This costs no round trip, so an autocommitted statement is {@code begin().commit(...)}. */
    Transaction begin();

    /** Disconnects for good. No callback runs after this. */
    void close();
}
