package io.freshet.gateway.live;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.limit.Claim;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.Update;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one closed query over the last seconds, for all who watch it.
 *
 * <p>It never passes on an error of its own subscription, which may come of a row that its watchers have lost the right to see by then. It
 * only stops knowing answers. A board that still needs one reads it at its own moment, and meets the error there if it is its due.
 */
final class Series {
    private static final int LEAST_SPARE_ROWS = 64;
    private static final int MOST_SPARE_ROWS = 16_384;

    /** Long enough for the clients of a lost gateway to arrive. */
    private static final long KEPT_NANOS = Duration.ofSeconds(6).toNanos();

    /** In all the answers that are kept, where each counts for {@link #LEAST_SPARE_ROWS} more. */
    private static final int MOST_KEPT_ROWS = 16_384;

    private static final int MOST_FETCHES = 64;
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    /** What is known of the answer at some moment. */
    sealed interface Lookup {}

    record Known(Answer answer) implements Lookup {}

    /** The series has yet to get there. */
    record Later() implements Lookup {}

    /**
     * The series has passed it by.
     *
     * @param next a later moment that it knows; null if it has failed
     */
    record Skipped(@Nullable Moment next) implements Lookup {}

    private static final class Entry {
        final Moment from;
        final Answer answer;

        /** Whether the entry before it held at every step until this one. */
        final boolean isUnbroken;

        final long nanos;
        Frontier until;

        Entry(Moment from, Answer answer, boolean isUnbroken, long nanos) {
            this.from = from;
            this.answer = answer;
            this.isUnbroken = isUnbroken;
            this.nanos = nanos;
            this.until = from.frontier();
        }
    }

    /** A window with its answer, unless it is short. */
    private record Computed(Window window, @Nullable Answer answer) {
        static Computed of(Window window) {
            return new Computed(window, window.isShort() ? null : window.answer());
        }
    }

    private final LiveQueries hub;
    private final Env env;
    private final Track track;
    private final ClosedQuery query;
    private final Claim memory = new Claim();
    private final Deque<Entry> log = new ArrayDeque<>(4);
    private final Set<Binding> users = new LinkedHashSet<>(2);
    private final Set<Board> waiting = new LinkedHashSet<>(2);
    private final SequencedMap<Frontier, CompletableFuture<Answer>> fetches = new LinkedHashMap<>(2);
    private final Runnable pull = this::pull;
    private @Nullable Subscription subscription;
    private @Nullable Window window;

    /** The last answer that was looked up, and its moment. All its boards ask for the same. */
    private @Nullable Known known;

    private @Nullable Moment knownAt;

    /** Its newest answer, unless it has failed or is slowed, when more may have happened than it has heard of. */
    private @Nullable Answer settled;

    private int spareRows = LEAST_SPARE_ROWS;
    private long startedNanos;
    private long usedNanos;
    private boolean isBusy;
    private boolean hasFailed;

    /** What it needed, if it has failed for want of memory. A read at each step would need that as well. */
    private long lackedBytes;

    private boolean isClosed;

    Series(LiveQueries hub, Track track, ClosedQuery query) {
        this.hub = hub;
        this.env = hub.cluster().env();
        this.track = track;
        this.query = query;
        start();
    }

    Track track() {
        return track;
    }

    void add(Binding user) {
        users.add(user);
    }

    void remove(Binding user) {
        users.remove(user);
        usedNanos = env.nanoTime();
    }

    /** Has the board look again once it has moved. */
    void await(Board board) {
        waiting.add(board);
    }

    boolean isSlowed() {
        return subscription != null && subscription.isSlowed();
    }

    /** Whether it has nothing newer than this answer, so that its users need not look until they are told. */
    boolean endsWith(Answer answer) {
        return answer.equals(settled);
    }

    /** The relation must have a version at the moment. */
    @SuppressWarnings("ReferenceEquality") // A clock gives all its boards one instance.
    Lookup at(Moment moment) {
        if (known != null && moment == knownAt) {
            return known;
        }
        Frontier wanted = moment.frontier();
        Entry next = null;
        for (Iterator<Entry> newestFirst = log.descendingIterator(); newestFirst.hasNext(); ) {
            Entry entry = newestFirst.next();
            if (wanted.covers(entry.from.frontier())) {
                if (entry.until.covers(wanted) || (next == null ? hasStoodStillUntil(wanted) : next.isUnbroken)) {
                    known = new Known(entry.answer);
                    knownAt = moment;
                    return known;
                }
                break;
            }
            next = entry;
        }
        return next != null
                ? new Skipped(isSlowed() ? log.getLast().from : next.from)
                : hasFailed ? new Skipped(null) : new Later();
    }

    private boolean hasStoodStillUntil(Frontier wanted) {
        Moment reached = isBusy || hasFailed || subscription == null ? null : subscription.reached();
        return reached != null && reached.frontier().covers(wanted);
    }

    /** Reads the answer at a moment that it has skipped, once for all who ask. It completes on the loop. */
    CompletableFuture<Answer> fetch(Moment moment) {
        if (hasFailed && lackedBytes > 0) {
            return CompletableFuture.failedFuture(Claim.refusal(lackedBytes));
        }
        Frontier own = moment.frontier().restrict(track.sources());
        CompletableFuture<Answer> known = fetches.get(own);
        if (known == null) {
            hub.cluster().meters().liveReads().increment();
            known = read(moment, Math.max(1, query.depth()))
                    .thenApply(found -> Check.notNull(found.answer, "a read's answer"));
            fetches.put(own, known);
            if (fetches.size() > MOST_FETCHES) {
                fetches.pollFirstEntry();
            }
        }
        return known;
    }

    /** Forgets what is old, and says whether it has been unused for so long. */
    boolean sweep(long unusedNanos) {
        fetches.values().removeIf(CompletableFuture::isDone);
        trim();
        return users.isEmpty() && env.nanoTime() - usedNanos >= unusedNanos;
    }

    void close() {
        isClosed = true;
        memory.close();
        stop();
    }

    private void start() {
        if (!isClosed) {
            startedNanos = env.nanoTime();
            try {
                subscription = track.follow(query.filter(), () -> hub.wake(pull));
            } catch (SqlException _) {
                fail();
            }
        }
    }

    private void stop() {
        if (subscription != null) {
            subscription.close();
        }
        subscription = null;
        window = null;
    }

    private void fail() {
        stop();
        hasFailed = true;
        settled = null;
        memory.release();
        env.schedule(
                Duration.ofNanos(Math.max(0, startedNanos + RESTART_DELAY.toNanos() - env.nanoTime())), this::start);
        users.forEach(Binding::onChanged);
    }

    private void pull() {
        try {
            while (!isBusy && subscription != null) {
                Update update = subscription.poll();
                if (update == null) {
                    break;
                }
                take(update);
            }
        } catch (SqlException _) {
            fail();
        }
        if (!isBusy && !waiting.isEmpty()) {
            waiting.forEach(hub::attend);
            waiting.clear();
        }
    }

    private void take(Update update) {
        Window before = window;
        Answer had = before == null ? null : log.getLast().answer;
        CompletableFuture<Computed> computed = hub.compute(update.changes(), () -> {
                    Window after = (before == null ? Window.empty(query, capacity()) : before).plus(update.changes());
                    return after.equals(before) ? new Computed(after, had) : Computed.of(after);
                })
                .thenCompose(first ->
                        first.answer != null ? CompletableFuture.completedFuture(first) : refill(update.moment()));
        if (computed.isDone()) {
            record(update, computed);
            return;
        }
        isBusy = true;
        Futures.onDone(computed, () -> {
            isBusy = false;
            record(update, computed);
            hub.wake(pull);
        });
    }

    private int capacity() {
        return query.depth() + spareRows;
    }

    /** A window that has run short once may be a queue's, so it keeps more from now on. */
    private CompletableFuture<Computed> refill(Moment moment) {
        spareRows = Math.min(MOST_SPARE_ROWS, 2 * spareRows);
        hub.cluster().meters().liveReads().increment();
        return read(moment, capacity());
    }

    private CompletableFuture<Computed> read(Moment moment, int rows) {
        return Futures.attempt(() -> track.readAt(moment, query.filter(), query.first(rows)))
                .whenCompleteAsync((_, _) -> {}, env)
                .thenCompose(found -> hub.compute(found, () -> Computed.of(Window.ofFirst(query, rows, found))));
    }

    private void record(Update update, CompletableFuture<Computed> outcome) {
        if (isClosed) {
            return;
        }
        Computed computed = outcome.isCompletedExceptionally() ? null : outcome.resultNow();
        lackedBytes =
                computed == null || memory.tryResize(computed.window.heapBytes()) ? 0 : computed.window.heapBytes();
        if (computed == null || computed.answer == null || lackedBytes > 0) {
            // Where rows are wide, the spare ones may be what is too much.
            spareRows = Math.max(1, spareRows / 4);
            fail();
            return;
        }
        boolean isUnbroken = window != null && update.isUnbroken();
        Entry last = log.peekLast();
        boolean isSame = last != null && last.answer.hasSameRows(computed.answer);
        window = computed.window;
        if (last != null && isSame && isUnbroken) {
            last.until = update.moment().frontier();
            return;
        }
        log.add(new Entry(
                update.moment(), last != null && isSame ? last.answer : computed.answer, isUnbroken, env.nanoTime()));
        trim();
        hasFailed = false;
        knownAt = null;
        settled = isSlowed() ? null : log.getLast().answer;
        if (!isSame || settled == null) {
            users.forEach(Binding::onChanged);
        }
    }

    private void trim() {
        int most = log.isEmpty()
                ? 0
                : Math.max(
                        8,
                        MOST_KEPT_ROWS
                                / (LEAST_SPARE_ROWS
                                        + log.getLast().answer.rows().size()));
        while (log.size() > 1) {
            Entry oldest = log.removeFirst();
            if (log.size() < most && env.nanoTime() - log.getFirst().nanos < KEPT_NANOS) {
                log.addFirst(oldest);
                return;
            }
        }
    }
}
