package io.freshet.mirror.delivery;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.mirror.contents.Query;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The subscribers of one view who have the same filter, and so get the same updates. */
final class Topic {
    /** A filter that has rejected fewer rows in a period, or only this many times what it has passed, is never slowed. */
    private static final int FREE_WASTE = 256;

    private static final int WASTE_TO_USE = 4;

    /** Adding more up would cost the loop more than sending it. */
    private static final long MOST_HELD_BYTES = 64 << 10;

    private final Filter filter;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>(2);

    /** The same, for sending while they may leave; null after a change. */
    private Subscriber @Nullable [] listed;

    /** Each batch has been filtered, or else is shared with other topics. */
    private @Nullable List<RowBatch> changes;

    /** The changes of whole steps that its subscribers have yet to be sent. */
    private @Nullable List<RowBatch> held;

    private long heldBytes;

    /** How many of its subscribers must hear of each step by itself. */
    private int exacting;

    private @Nullable SqlError failure;

    /** Whether some of the step's changes were too heavy to filter on the loop, or too big to copy. */
    private boolean unfiltered;

    private long period;

    /** In that period, its tests in vain less what its passed rows excuse. */
    private long waste;

    private boolean isSieved;
    private boolean isSlowed;
    private volatile boolean isDeserted;

    Topic(Filter filter) {
        this.filter = filter;
    }

    Filter filter() {
        return filter;
    }

    Set<Subscriber> subscribers() {
        return Collections.unmodifiableSet(subscribers);
    }

    void add(Subscriber subscriber) {
        exacting += subscribers.add(subscriber) && !subscriber.takesMergedSteps() ? 1 : 0;
        listed = null;
    }

    /** Whether its filter has overspent. It then has none of the present step, and belongs in the {@link SlowLane}. */
    boolean isSlowed() {
        return isSlowed;
    }

    /** It is given only the rows of its regions. */
    void setSieved() {
        isSieved = true;
    }

    /** Returns whether that was its last subscriber. */
    boolean remove(Subscriber subscriber) {
        listed = null;
        boolean wasHere = subscribers.remove(subscriber);
        exacting -= wasHere && !subscriber.takesMergedSteps() ? 1 : 0;
        isDeserted = wasHere && subscribers.isEmpty();
        return isDeserted;
    }

    /** Any thread may ask. */
    boolean isDeserted() {
        return isDeserted;
    }

    void checkWanted() {
        if (isDeserted) {
            throw new SqlException(SqlState.QUERY_CANCELED, "nobody waits for the answer any more");
        }
    }

    /** Takes changed rows that have the filter's key, and says whether they are the first of their step. */
    boolean add(List<RowBatch> piece, StepBudget budget) {
        boolean first = changes == null;
        if (changes == null) {
            changes = new ArrayList<>(1);
        }
        try {
            for (RowBatch rows : piece) {
                isSlowed |= budget.waste().isSpent() && period == budget.waste().period() && waste > FREE_WASTE;
                if (isSlowed) {
                    break;
                }
                RowBatch passed = filter.hasResidual() ? filterIfCheap(rows, budget) : rows;
                if (!passed.isEmpty()) {
                    changes.add(passed);
                }
            }
        } catch (SqlException e) {
            failure = e.error();
        }
        return first;
    }

    /** Like {@link #add}, for rows of which only some have the key. */
    boolean addUnsorted(RowBatch rows) {
        boolean first = changes == null;
        if (changes == null) {
            changes = new ArrayList<>(1);
        }
        changes.add(rows);
        unfiltered = true;
        return first;
    }

    private RowBatch filterIfCheap(RowBatch rows, StepBudget budget) {
        RowBatch passed = unfiltered || !budget.hasRoom()
                ? null
                : budget.effort().ifLight(() -> filter.applyResidual(rows)).orElse(null);
        unfiltered = passed == null;
        if (passed == null) {
            // It will test them elsewhere, at no less cost, and nobody will count how many pass.
            if (!isSieved && budget.hasRoom() && (filter.keyColumns().isEmpty() || rows.size() > FREE_WASTE)) {
                countWaste(rows.size(), 0, budget.waste());
            }
            return rows;
        }
        budget.spend(passed.byteSize());
        countWaste(rows.size() - passed.size(), passed.size(), budget.waste());
        return passed;
    }

    private void countWaste(int rejected, int passed, WasteBudget budget) {
        long tests = (long) rejected + (passed == 0 ? WasteBudget.TESTS_A_BATCH : 0);
        waste = (period == budget.period() ? waste : 0) + tests - (long) WASTE_TO_USE * passed;
        period = budget.period();
        budget.spend(tests);
    }

    boolean isHolding() {
        return held != null;
    }

    /** Keeps the step's changes, to be sent with later ones. Returns false if they must be {@linkplain #publish published} instead. */
    boolean pause() {
        if (changes == null || failure != null || unfiltered || exacting > 0) {
            return false;
        }
        long bytes = heldBytes + Batches.byteSize(changes);
        if (bytes > MOST_HELD_BYTES) {
            return false;
        }
        if (held == null) {
            held = changes;
        } else {
            held.addAll(changes);
        }
        heldBytes = bytes;
        discard();
        return true;
    }

    /** Sends the sum of what it holds, which must be all that has changed up to the moment. */
    void release(Moment moment, long nowNanos) {
        List<RowBatch> steps = held;
        held = null;
        heldBytes = 0;
        if (steps != null && !steps.isEmpty()) {
            send(Mailbox.Entry.of(new Update(moment, steps.size() == 1 ? steps : RowSum.of(steps))), moment, nowNanos);
        }
    }

    /** Sends the step's changes, if any passed the filter. */
    void publish(Env env, Moment moment, long nowNanos, StepBudget budget) {
        if (failure != null) {
            end(failure);
        } else if (changes != null && unfiltered) {
            budget.spend(Batches.byteSize(changes));
            if (budget.hasRoom()) {
                sendWhenFiltered(env, changes, moment);
            } else {
                // Each reader filters the shared rows for itself, a batch at a time.
                Update update = new Update(moment, LazyRows.filtered(changes, filter));
                send(
                        new Mailbox.Entry(CompletableFuture.completedFuture(update), Batches.byteSize(changes)),
                        moment,
                        nowNanos);
            }
        } else if (changes != null && !changes.isEmpty()) {
            send(Mailbox.Entry.of(new Update(moment, changes, nowNanos)), moment, nowNanos);
        }
        discard();
    }

    private void send(Mailbox.Entry entry, Moment moment, long nowNanos) {
        if (listed == null) {
            listed = subscribers.toArray(Subscriber[]::new);
        }
        for (Subscriber subscriber : listed) {
            subscriber.send(entry, moment, nowNanos);
        }
    }

    private void sendWhenFiltered(Env env, List<RowBatch> rows, Moment moment) {
        SharedAnswer.send(env, new Query(filter, Changes.of(rows), Changes.NONE), moment, subscribers);
    }

    /** The step will come again from its start. */
    void onInterrupted() {
        isSlowed = false;
        discard();
    }

    void discard() {
        unfiltered = false;
        changes = null;
        failure = null;
    }

    void rejoin() {
        List.copyOf(subscribers).forEach(Subscriber::rejoin);
    }

    void end(SqlError error) {
        List.copyOf(subscribers).forEach(subscriber -> subscriber.fail(error));
    }
}
