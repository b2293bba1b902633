package io.freshet.source;

import io.freshet.core.row.RowBatch;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.client.ReplicaReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gate: reads a source at given positions, and only from a replica that has really replayed them. It moves between
 * replicas by itself, also in the middle of a read, and delivers every row exactly once.
 *
 * <p>Replicas replay what is committed, which may not be acknowledged yet. Ask only for positions that came from a
 * {@link SourceProbe}, a moment or a commit.
 */
public interface SourceReader {
    /** A reader for one loop. It holds nothing itself: each of its streams has links of its own. */
    static SourceReader connect(Env env, String source) {
        return new ReplicaReader(env, source, 0);
    }

    /** One for many short streams. The links of a few that have ended stay open for some seconds, and serve the next. */
    static SourceReader reusingLinks(Env env, String source) {
        return new ReplicaReader(env, source, 8);
    }

    /** Opens a stream of snapshots and changes. A table that the source has never seen reads as empty. */
    default RowStream open(Selection selection) {
        return open(selection, null);
    }

    /** The same. With a narrowing, the selection has one table, and its snapshots may lack the rows that that leaves out. */
    RowStream open(Selection selection, @Nullable Narrowing narrowing);

    /** Reads the whole rows that changed in {@code (after, upto]}, in log order. The stream closes after the read. */
    Stream log(long after, long upto, Sink<List<LoggedChange>> sink);

    /** Reads that are delivered one after another, with flow control. */
    interface Stream {
        /** Stops or resumes delivery, from the very next callback on. A few megabytes are read ahead meanwhile. */
        void setReading(boolean reading);

        /** Why the oldest unfinished read is stalled, in words that name the replicas; null if it is not. */
        @Nullable
        String waitingFor();

        /** Ends the stream and its reads. No callback runs after this. */
        void close();
    }

    /** Reads of one {@link Selection}. Any number may be outstanding, and they are delivered in the order asked. */
    interface RowStream extends Stream {
        /** Reads the rows as they were at the position, each with a count of 1, table by table. */
        void snapshot(long position, Sink<TableRows> sink);

        /**
         * Reads the changes in {@code (after, upto]}: an old row with a count of -1 and a new one with 1, each key's in
         * log order. An update that touches no selected column is left out.
         */
        void changes(long after, long upto, Sink<TableRows> sink);
    }

    /** Takes one read: any number of chunks, of about a megabyte at most, and then one of the two endings. */
    interface Sink<T> {
        void onChunk(T chunk);

        /** A snapshot has come as far as this place in its table, whether or not it has found any rows to give. */
        default void onReached(long place) {}

        /** The chunks so far are exactly what was asked for. */
        void onComplete();

        /** No replica keeps the log that far back any more. The stream is now closed, and later reads get nothing. */
        void onNotKept();
    }

    /**
     * Some rows of one table, with only the selected columns.
     *
     * @param table the table's place in {@link Selection#tables}
     * @param slice which of {@link Selection#slices} they are in
     * @param rows never empty
     */
    record TableRows(int table, int slice, RowBatch rows) {}

    /** One row's change. An insert has no old row, and a delete no new one. A change of key is one of each. */
    record LoggedChange(long position, TableDef table, byte @Nullable [] oldRow, byte @Nullable [] newRow) {}
}
