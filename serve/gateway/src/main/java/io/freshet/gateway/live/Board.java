package io.freshet.gateway.live;

import io.freshet.catalog.Catalog;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client's live queries. While their answers stand still it costs nothing but its progress lines. When a series changes, it takes its
 * clock's latest moment as its target, and holds on to that until it has every answer there.
 */
final class Board {
    /**
     * After so many targets that some series had skipped, it reads what it lacks instead of moving on again. A read of a view may be a scan,
     * and series skip most when the gateway is short of time, so that is the last resort.
     */
    private static final int MOST_MOVES = 32;

    private static final int MOST_MOVES_FOR_A_TABLE = 2;

    private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Checks are put off to multiples of this, about 17 ms, so that one wake-up serves many boards. */
    private static final long CHECK_GRID_NANOS = 1 << 24;

    private final LiveQueries hub;
    private final Env env;
    private final LiveRequest request;
    private final BoardReader reader;
    private final long intervalNanos;
    private List<Binding> bindings = List.of();
    private volatile @Nullable Clock clock;
    private @Nullable CompletableFuture<Moment> confirmation;
    private @Nullable Timer timer;

    /** What its next moment must cover, once that is known. */
    private @Nullable Frontier floor;

    private long namesVersion;

    /** The moment that the client resumes from, until its answers there are known. */
    private @Nullable Moment resumed;

    private @Nullable Moment target;
    private @Nullable Moment nextTarget;

    /** Whether {@link #nextTarget} is one of the clock's moments, and a slowed series'. */
    private boolean isOwnVersion;

    private int moves;
    private boolean isWaiting;
    private boolean startsOver;
    private @Nullable Page shown;
    private long shownNanos;
    private boolean isDue = true;

    /** The last moment at which it has had all its answers. */
    private volatile @Nullable Moment looked;

    private volatile boolean isSettled;
    private volatile boolean isSlowed;
    private boolean isClosed;

    /** For the hub, whose queue has it. */
    boolean isQueued;

    Board(LiveQueries hub, LiveRequest request, BoardReader reader) {
        this.hub = hub;
        this.env = hub.cluster().env();
        this.request = request;
        this.reader = reader;
        this.intervalNanos = request.progressInterval().toNanos();
    }

    Catalog catalog() {
        return request.catalog();
    }

    /** The newest moment for which its last page is right. Any thread may ask. */
    @Nullable
    Moment reached() {
        Clock own = clock;
        Moment moment = own != null && isSettled ? own.latest() : looked;
        return own == null || moment == null ? null : own.freshest(moment);
    }

    /** Any thread may ask. */
    boolean isSlowed() {
        return isSlowed;
    }

    void start() {
        try {
            Set<Track> tracks = new LinkedHashSet<>();
            bindings = request.queries().stream()
                    .map(query -> new Binding(hub, this, query, tracks))
                    .toList();
            Clock own = hub.clockOf(tracks);
            own.boards().add(this);
            clock = own;
            CompletableFuture<Moment> confirmed = own.confirm(request.after());
            confirmation = confirmed;
            var _ = confirmed.thenCompose(moment -> onConfirmed(own, moment)).exceptionally(failure -> {
                if (isClosed) {
                    return Done.DONE;
                }
                SqlError error = Futures.toError(failure);
                fail(error.state() == SqlState.SNAPSHOT_TOO_OLD ? cannotResume(error.message()) : error);
                return Done.DONE;
            });
        } catch (RuntimeException | StackOverflowError e) {
            fail(Futures.toError(e));
        }
    }

    private CompletableFuture<Done> onConfirmed(Clock own, Moment confirmed) {
        Frontier after = request.after();
        namesVersion = Objects.requireNonNullElse(confirmed.namesVersion(), 0L);
        return (after == null ? Futures.done() : own.momentOf(after, confirmed).thenApply(moment -> resumed = moment))
                .thenApply(_ -> {
                    floor = confirmed
                            .frontier()
                            .join(request.atLeast())
                            .join(Objects.requireNonNullElse(after, Frontier.EMPTY));
                    hub.attend(this);
                    return Done.DONE;
                });
    }

    private SqlError cannotResume(String reason) {
        return new SqlError(
                SqlState.SNAPSHOT_TOO_OLD, "cannot resume the live query after \"" + request.after() + "\": " + reason);
    }

    /** A series that waits only to hear that its rows have stood still may not be told. */
    void awaitTick() {
        Check.notNull(clock, "the clock").await(this, false);
    }

    void onChanged() {
        isSettled = false;
        hub.attend(this);
    }

    /** Goes as far as it can. Whatever it then waits for has it look again. */
    @SuppressWarnings("ReferenceEquality") // A clock that repeats a moment has ticked.
    void look() {
        Clock own = clock;
        if (isClosed || own == null || floor == null) {
            return;
        }
        if (target == null) {
            Moment latest = own.latest();
            if (latest == null
                    || (latest == looked && !isDue)
                    || !latest.frontier().covers(floor)) {
                own.await(this, true);
                return;
            }
            target = latest;
        }
        try {
            if (resume()) {
                reach(own, Check.notNull(target, "the target"));
            }
        } catch (SqlException e) {
            onRefused(own, e.error());
        }
    }

    private boolean resume() {
        List<Answer> had = resumed == null ? null : Binding.answersAt(bindings, resumed);
        isWaiting |= resumed != null && had == null;
        if (had != null) {
            reader.resumeWith(had);
        }
        if (had != null || (resumed != null && startsOver)) {
            resumed = null;
            isWaiting = false;
            target = Check.notNull(clock, "the clock").latest();
        }
        return resumed == null;
    }

    private void reach(Clock own, Moment moment) {
        if (!hub.isCheckedFor(moment, this)) {
            return;
        }
        nextTarget = null;
        List<Answer> answers = Binding.answersAt(bindings, moment);
        isWaiting = answers == null;
        if (answers != null) {
            arrive(own, moment, answers);
            return;
        }
        isSlowed = bindings.stream().anyMatch(Binding::isSlowed);
        if (nextTarget != null) {
            moves++;
            floor = moment.frontier().join(nextTarget.frontier());
            Moment latest = own.latest();
            // A slowed series knows only a few moments, and never the latest.
            target = isOwnVersion && latest != null && latest.frontier().covers(floor) ? nextTarget : null;
            hub.attend(this);
        }
    }

    /** Whether it has looked at its present target before, and lacked an answer. */
    boolean isWaiting() {
        return isWaiting;
    }

    /**
     * Hears that a series has skipped the moment that it asks for, and says whether it can go on without a read.
     *
     * @param known a later moment that the series knows; null if it has failed
     * @param isRestless whether a later moment would probably need yet another series
     */
    boolean doesWithout(Series series, @Nullable Moment known, boolean isRestless) {
        if (resumed != null) {
            // A client that can be sent whole answers costs less so, and thousands may come at once.
            startsOver = request.inOrder();
            return startsOver;
        }
        if (known == null
                || isRestless
                || moves >= (series.track() instanceof TableTrack ? MOST_MOVES_FOR_A_TABLE : MOST_MOVES)) {
            return false;
        }
        if (nextTarget == null || known.seq() > nextTarget.seq()) {
            nextTarget = known;
            isOwnVersion =
                    series.isSlowed() && Check.notNull(clock, "the clock").follows(series.track());
        }
        return true;
    }

    private void arrive(Clock own, Moment moment, List<Answer> answers) {
        target = null;
        moves = 0;
        floor = moment.frontier();
        looked = moment;
        boolean isNews = shown == null || !shown.moment().frontier().equals(moment.frontier());
        if (isDue || (isNews && intervalNanos == 0) || !hasShown(answers)) {
            shown = new Page(own.freshest(moment).namedFrom(namesVersion), answers);
            shownNanos = env.nanoTime();
            isDue = false;
            reader.offer(shown);
            if (timer == null) {
                checkAfter(progressNanos());
            }
        }
        boolean isStill = true;
        for (Binding binding : bindings) {
            isStill &= binding.isSettled();
            binding.onArrived();
        }
        isSettled = isStill;
        isSlowed = !isStill && bindings.stream().anyMatch(Binding::isSlowed);
        if (!isStill && !moment.equals(own.latest())) {
            hub.attend(this);
        } else if (!isStill || intervalNanos == 0) {
            own.await(this, true);
        }
    }

    private boolean hasShown(List<Answer> answers) {
        for (int query = 0; shown != null && query < answers.size(); query++) {
            if (!answers.get(query).hasSameRows(shown.answers().get(query))) {
                return false;
            }
        }
        return shown != null;
    }

    private void onRefused(Clock own, SqlError error) {
        if (resumed != null) {
            fail(cannotResume("its answers there can no longer be read"));
        } else if (error.state() == SqlState.SERIALIZATION_FAILURE) {
            // The rows at the target are no longer kept.
            target = null;
            moves = 0;
            own.await(this, true);
        } else {
            fail(error);
        }
    }

    private long progressNanos() {
        return intervalNanos == 0 ? REPEAT_NANOS : intervalNanos;
    }

    private void checkAfter(long nanos) {
        long grid = Long.highestOneBit(Math.clamp(progressNanos() / 32, 1, CHECK_GRID_NANOS));
        timer = env.schedule(
                Duration.ofNanos(nanos + Math.floorMod(-(env.nanoTime() + nanos), grid)), this::checkProgress);
    }

    /** A clock that has stopped gives no lines, so that the client can tell this gateway from one that hears its stores. */
    private void checkProgress() {
        Clock own = Check.notNull(clock, "the clock");
        long age = env.nanoTime() - shownNanos;
        checkAfter(age < progressNanos() ? progressNanos() - age : progressNanos());
        if (age < progressNanos()) {
            return;
        }
        boolean hasTicked = own.tickNanos() > shownNanos;
        if (target != null && hasTicked && shown != null && isSlowed) {
            shownNanos = env.nanoTime();
            reader.offer(new Page(shown.moment(), shown.answers()));
            return;
        }
        isDue = true;
        if (hasTicked) {
            hub.attend(this);
        } else {
            own.await(this, false);
        }
    }

    void fail(SqlError error) {
        if (!isClosed) {
            close();
            reader.end(error);
        }
    }

    void close() {
        isClosed = true;
        bindings.forEach(Binding::close);
        Clock own = clock;
        if (own != null) {
            own.boards().remove(this);
        }
        if (confirmation != null) {
            confirmation.cancel(false);
        }
        if (timer != null) {
            timer.cancel();
        }
    }
}
