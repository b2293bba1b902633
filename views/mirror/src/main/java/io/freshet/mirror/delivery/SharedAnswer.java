package io.freshet.mirror.delivery;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Query;
import io.freshet.runtime.Env;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** An update that is computed once for several subscribers, and broken off if they all leave. */
final class SharedAnswer {
    private final Deque<Subscriber> readers;
    private final Moment moment;
    private final Mailbox.Entry entry;
    private boolean abandoned;

    /** Starts a computation that may ask, on any thread, whether it is still wanted. It completes on the loop. */
    interface Work {
        CompletableFuture<List<RowBatch>> start(BooleanSupplier isWanted);
    }

    private SharedAnswer(Work work, Moment moment, List<Subscriber> first) {
        this.readers = new ArrayDeque<>(first);
        this.moment = moment;
        this.entry = new Mailbox.Entry(work.start(this::isWanted).thenApply(rows -> new Update(moment, rows)), 0);
    }

    /** Starts the query, and gives its answer a place in these subscribers' streams. */
    static SharedAnswer send(Env env, Query query, Moment moment, Collection<Subscriber> subscribers) {
        return send(isWanted -> query.run(env, isWanted), moment, subscribers);
    }

    static SharedAnswer send(Work work, Moment moment, Collection<Subscriber> subscribers) {
        List<Subscriber> first = List.copyOf(subscribers);
        SharedAnswer answer = new SharedAnswer(work, moment, first);
        first.forEach(subscriber -> subscriber.sendWhenComputed(answer.entry, moment));
        return answer;
    }

    boolean isNamedAs(Moment other) {
        return Objects.equals(moment.namesVersion(), other.namesVersion());
    }

    /** Sends it to one more, unless it has been broken off. */
    boolean alsoTo(Subscriber subscriber) {
        synchronized (this) {
            if (abandoned) {
                return false;
            }
            readers.add(subscriber);
        }
        subscriber.sendWhenComputed(entry, moment);
        return true;
    }

    private synchronized boolean isWanted() {
        while (!readers.isEmpty() && readers.getFirst().isClosed()) {
            readers.removeFirst();
        }
        abandoned = readers.isEmpty();
        return !abandoned;
    }
}
