package io.freshet.mirror.delivery;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.Query;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The subscribers of one view who have the same filter, and so get the same updates. */
final class Topic {
    private final Filter filter;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>(2);
    private @Nullable Batches piece;
    private @Nullable List<RowBatch> changes;
    private @Nullable SqlError failure;

    /** Whether some of the step's changes were too heavy to filter on the loop. */
    private boolean unfiltered;

    Topic(Filter filter) {
        this.filter = filter;
    }

    Filter filter() {
        return filter;
    }

    Set<Subscriber> subscribers() {
        return subscribers;
    }

    /** Takes a changed row that has the filter's key, and says whether it is the first of its piece. */
    boolean add(RowBatch.Cursor row) {
        boolean first = piece == null;
        if (piece == null) {
            piece = new Batches();
        }
        piece.add(row);
        return first;
    }

    /** Filters the rows added since the last call, and says whether they were the first of their step. */
    boolean endPiece(Effort effort) {
        boolean first = changes == null;
        if (changes == null) {
            changes = new ArrayList<>(1);
        }
        try {
            for (RowBatch rows : piece == null ? List.<RowBatch>of() : piece.take()) {
                RowBatch passed = unfiltered || !filter.hasResidual()
                        ? rows
                        : effort.ifLight(() -> filter.applyResidual(rows)).orElseGet(() -> {
                            unfiltered = true;
                            return rows;
                        });
                if (!passed.isEmpty()) {
                    changes.add(passed);
                }
            }
        } catch (SqlException e) {
            failure = e.error();
        }
        piece = null;
        return first;
    }

    /** Sends the step's changes, if any passed the filter. */
    void publish(Env env, Moment moment, long nowNanos) {
        if (failure != null) {
            end(failure);
        } else if (changes != null && unfiltered) {
            sendWhenFiltered(env, changes, moment);
        } else if (changes != null && !changes.isEmpty()) {
            Mailbox.Entry entry = Mailbox.Entry.of(new Update(moment, changes, nowNanos));
            for (Subscriber subscriber : subscribers.toArray(Subscriber[]::new)) {
                subscriber.send(entry, moment, nowNanos);
            }
        }
        discard();
    }

    private void sendWhenFiltered(Env env, List<RowBatch> rows, Moment moment) {
        List<Subscriber> readers = List.copyOf(subscribers);
        CompletableFuture<Update> update = new Query(filter, Changes.of(rows), Changes.NONE)
                .run(env, () -> !readers.stream().allMatch(Subscriber::isClosed))
                .thenApply(passed -> new Update(moment, passed));
        Mailbox.Entry entry = new Mailbox.Entry(update, 0);
        readers.forEach(subscriber -> subscriber.sendWhenComputed(entry, moment));
    }

    void discard() {
        unfiltered = false;
        changes = null;
        failure = null;
    }

    void end(SqlError error) {
        List.copyOf(subscribers).forEach(subscriber -> subscriber.fail(error));
    }
}
