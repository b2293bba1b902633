package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.source.client.PushedLogs;
import org.jspecify.annotations.Nullable;

/** The changes of every source, for a process in which many loops read them. They share one stream of each source's log. */
public interface SourceChanges {
    /** The links to the replicas belong to this loop. */
    static SourceChanges connect(Env env) {
        return new PushedLogs(env);
    }

    /** Opens a reader for the loop that calls this, which may be any. */
    Reader open(Env loop, String source, Selection selection);

    /** One loop's reads, which are delivered as a {@link SourceReader.RowStream} delivers them. */
    interface Reader extends SourceReader.Stream {
        /** See {@link SourceReader.RowStream#changes}. The range may not be empty. */
        void changes(long after, long upto, SourceReader.Sink<SourceReader.TableRows> sink);

        /** Null until a replica has been heard from. */
        @Nullable
        Replayed replayed();
    }

    /** How far the replica in use had replayed, and when this process heard so. */
    record Replayed(long position, long heardNanos) {}
}
