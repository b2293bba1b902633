package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import java.util.List;
import java.util.ListIterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Rows that arrive in batches. A wait that is cancelled loses none of them. */
public interface RowSource {
    /**
     * The next batch, which may be empty, or null if there is none yet or no more.
     *
     * @throws io.freshet.core.SqlException on every call, once the stream has failed
     */
    @Nullable
    RowBatch poll();

    /** Whether every batch has been taken. */
    boolean ended();

    /** After a null from {@link #poll}, completes when it is worth calling again. */
    CompletableFuture<Done> await(Job job);

    /** Whether it never ends, so that a reader should take what there is rather than wait for its fill. */
    default boolean endless() {
        return false;
    }

    /** The batches that are left, for a reader on any thread that then doesn't poll; or null if they can't be had in that way. */
    default @Nullable List<RowBatch> rest() {
        return null;
    }

    /** Lets go of whatever it holds. It may be called more than once. */
    void close();

    /** Rows that are all at hand. */
    static RowSource of(List<RowBatch> batches) {
        ListIterator<RowBatch> left = batches.listIterator();
        return new RowSource() {
            @Override
            public List<RowBatch> rest() {
                return batches.subList(left.nextIndex(), batches.size());
            }

            @Override
            public @Nullable RowBatch poll() {
                return left.hasNext() ? left.next() : null;
            }

            @Override
            public boolean ended() {
                return !left.hasNext();
            }

            @Override
            public CompletableFuture<Done> await(Job job) {
                return Futures.done();
            }

            @Override
            public void close() {}
        };
    }
}
