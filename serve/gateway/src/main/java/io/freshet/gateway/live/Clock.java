package io.freshet.gateway.live;

import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.client.HeldMoments.Hold;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The real moments at which some views and tables can all be read. If one of the views has all their sources, its versions are such moments
 * wherever the other views have them too. Otherwise the controller is asked where the other sources stood at the first view's versions.
 * If neither gives a moment, it is asked for one at which every view stops.
 */
final class Clock {
    /** Each costs every group of views a step that it might have skipped. So gateways ask together, at multiples of this. */
    private static final long STOP_MICROS = 100_000;

    /** While nothing changes, only one in so many is asked for. */
    private static final int IDLE_STOPS = 5;

    private static final int MOST_STOPS = 64;

    private final LiveQueries hub;
    private final Env env;
    private final Set<Track> tracks;
    private final List<ViewTrack> views = new ArrayList<>();
    private final List<TableTrack> tables = new ArrayList<>();
    private final List<String> sources;
    private final @Nullable ViewTrack lead;
    private final Set<Board> boards = new LinkedHashSet<>();
    private final Deque<Hold> stops = new ArrayDeque<>();
    private Set<Board> waiting = new LinkedHashSet<>();
    private CompletableFuture<Frontier> nextStop = new CompletableFuture<>();
    private @Nullable Timer timer;

    /** A moment that the views have, and that the tables are being read up to. */
    private @Nullable Moment coming;

    private @Nullable Moment found;

    /** The lead repeats a version while its sources are quiet, and each repetition is a tick. */
    private @Nullable Moment seenVersion;

    /** The first view's version that the controller was last asked about. */
    private @Nullable Frontier lookedUp;

    private boolean isLookingUp;

    private volatile @Nullable Moment latest;
    private long tickNanos;
    private int idlePeriods = IDLE_STOPS;
    private boolean isUrgent;
    private boolean isAsking;

    Clock(LiveQueries hub, Set<Track> tracks) {
        this.hub = hub;
        this.env = hub.cluster().env();
        this.tracks = tracks;
        this.sources = tracks.stream()
                .flatMap(track -> track.sources().stream())
                .distinct()
                .sorted()
                .toList();
        for (Track track : tracks) {
            track.clocks().add(this);
            switch (track) {
                case ViewTrack view -> views.add(view);
                case TableTrack table -> tables.add(table);
            }
        }
        this.lead = views.stream()
                .filter(view -> view.sources().containsAll(sources))
                .findFirst()
                .orElse(null);
        this.tickNanos = env.nanoTime();
        if (!hasOneView()) {
            scheduleStop();
        }
        review();
    }

    Set<Track> tracks() {
        return tracks;
    }

    Set<Board> boards() {
        return boards;
    }

    List<String> sources() {
        return sources;
    }

    /** Any thread may ask. */
    @Nullable
    Moment latest() {
        return latest;
    }

    /** The same, but with its time brought up to date if nothing has been committed since. */
    Moment freshest(Moment moment) {
        return lead == null ? moment : lead.freshest(moment);
    }

    long tickNanos() {
        return tickNanos;
    }

    /** Whether every version of this track is one of its moments. */
    boolean follows(Track track) {
        return hasOneView() && track.equals(lead);
    }

    private boolean hasOneView() {
        return lead != null && views.size() == 1;
    }

    /** Has the board look again at the next moment. One that has a change to show makes that come soon. */
    void await(Board board, boolean hasChange) {
        waiting.add(board);
        isUrgent |= hasChange;
        lookUpVersion();
    }

    /**
     * Gives a moment whose frontier covers all that anybody was shown of these relations before this call. Cancel it to give up.
     *
     * @param after fails it with 72000 unless the views can be resumed from there
     */
    CompletableFuture<Moment> confirm(@Nullable Frontier after) {
        List<CompletableFuture<Moment>> ofViews =
                views.stream().map(view -> view.confirm(after)).toList();
        CompletableFuture<Frontier> ofTables =
                lead == null ? nextStop : CompletableFuture.completedFuture(Frontier.EMPTY);
        isUrgent |= lead == null;
        CompletableFuture<Moment> all = Futures.all(ofViews).thenCombine(ofTables, (moments, stop) -> {
            Moment last = Collections.max(moments, Comparator.comparingLong(Moment::seq));
            return new Moment(
                    last.seq(),
                    last.timeMicros(),
                    last.tickMicros(),
                    moments.stream().map(Moment::frontier).reduce(stop, Frontier::join),
                    moments.stream()
                            .map(Moment::namesVersion)
                            .filter(Objects::nonNull)
                            .max(Long::compare)
                            .orElse(null));
        });
        Futures.onDone(all, () -> ofViews.forEach(each -> each.cancel(false)));
        return all;
    }

    /**
     * The moment that a client's frontier stands for. Positions that were never real together could show rows under an entitlement that
     * had ended, so the controller must know them, unless one view has published them all.
     */
    CompletableFuture<Moment> momentOf(Frontier after, Moment confirmed) {
        if (lead != null && after.sources().equals(sources)) {
            return CompletableFuture.completedFuture(
                    new Moment(confirmed.seq(), confirmed.timeMicros(), confirmed.tickMicros(), after));
        }
        return hub.cluster()
                .controller()
                .momentAt(after)
                .thenApplyAsync(
                        moment -> moment.filter(_ -> after.sources().equals(sources))
                                .orElseThrow(
                                        () -> new SqlException(SqlState.SNAPSHOT_TOO_OLD, "no such moment is kept"))
                                .restrict(sources),
                        env);
    }

    /** Looks for a newer moment, after a track has moved. */
    void review() {
        lookUpVersion();
        do {
            if (coming == null) {
                coming = nextMoment();
            }
            Moment next = coming;
            if (next == null
                    || tables.stream().filter(table -> !table.reach(next)).count() > 0) {
                return;
            }
            coming = null;
            tick(next);
        } while (true);
    }

    private void tick(Moment moment) {
        latest = moment;
        tickNanos = env.nanoTime();
        isUrgent = nextStop.getNumberOfDependents() > 0;
        Set<Board> woken = waiting;
        waiting = woken.isEmpty() ? woken : new LinkedHashSet<>();
        woken.forEach(hub::attend);
    }

    @SuppressWarnings("ReferenceEquality") // A repetition is equal.
    private @Nullable Moment nextMoment() {
        Moment next = null;
        while (!stops.isEmpty()
                && views.stream()
                        .allMatch(view -> view.hasReached(stops.getFirst().moment()))) {
            stops.getFirst().close();
            Moment stop = stops.removeFirst().moment();
            next = isNew(stop) && isShared(stop) ? take(stop) : next;
        }
        for (Moment version : lead == null ? List.<Moment>of() : lead.versions().reversed()) {
            if (!isNew(version)) {
                break;
            }
            if (isShared(version)) {
                boolean isSeen = version == seenVersion;
                seenVersion = version;
                return isSeen ? next : take(version);
            }
        }
        return next;
    }

    private Moment take(Moment moment) {
        found = moment;
        return moment;
    }

    private boolean isNew(Moment moment) {
        return found == null || moment.frontier().covers(found.frontier());
    }

    private boolean isShared(Moment moment) {
        return views.stream().allMatch(view -> view.hasVersionAt(moment));
    }

    private void scheduleStop() {
        timer = env.schedule(
                Duration.ofNanos(1000 * (STOP_MICROS - Math.floorMod(env.wallMicros(), STOP_MICROS))), () -> {
                    scheduleStop();
                    idlePeriods++;
                    boolean isServed = (lead != null || (lookedUp != null && nextStop.getNumberOfDependents() == 0))
                            && env.nanoTime() - tickNanos < 1000 * STOP_MICROS * (isUrgent ? 1 : IDLE_STOPS);
                    if (!isAsking
                            && !isServed
                            && isInStride()
                            && !boards.isEmpty()
                            && (isUrgent || idlePeriods >= IDLE_STOPS)) {
                        askForStop();
                    }
                });
    }

    /**
     * Views that have stalled will have to take a step for each stop. So the longer the oldest has waited, the fewer are asked for, and
     * all clocks leave out the same ones.
     */
    private boolean isInStride() {
        long waited = stops.isEmpty()
                ? 0
                : 1000 * hub.cluster().controller().lagMillis(stops.getFirst().moment());
        long stride = Long.highestOneBit(Math.max(1, waited / STOP_MICROS / 2));
        return Math.floorDiv(env.wallMicros() + STOP_MICROS / 2, STOP_MICROS) % stride == 0;
    }

    private void askForStop() {
        ControllerClient controller = hub.cluster().controller();
        CompletableFuture<Frontier> awaited = nextStop;
        nextStop = new CompletableFuture<>();
        isAsking = true;
        idlePeriods = 0;
        var _ = controller
                .takeMoment()
                // A source that is behind is in no fresh moment.
                .thenCompose(fresh -> fresh.frontier().hasAll(sources)
                        ? CompletableFuture.completedFuture(Optional.of(fresh))
                        : controller
                                .findLateMoment(sources, fresh)
                                .thenApply(late -> Optional.ofNullable(late.moment())))
                .exceptionally(_ -> Optional.empty())
                .thenAcceptAsync(
                        stop -> onStop(
                                stop.filter(each -> each.frontier().hasAll(sources))
                                        .orElse(null),
                                awaited),
                        env);
    }

    private void onStop(@Nullable Moment stop, CompletableFuture<Frontier> awaited) {
        isAsking = false;
        if (stop == null) {
            if (awaited.getNumberOfDependents() > 0) {
                Futures.forward(nextStop, awaited);
            }
        } else if (timer != null) {
            awaited.complete(addStop(stop).frontier());
            review();
        }
    }

    /** The moment at which the view took a step usually has all sources. Asking for it costs no view anything. */
    private void lookUpVersion() {
        Moment version = lead != null || !isUrgent || isLookingUp
                ? null
                : views.getFirst().versions().peekLast();
        if (version == null || version.frontier().equals(lookedUp)) {
            return;
        }
        lookedUp = version.frontier();
        isLookingUp = true;
        var _ = hub.cluster()
                .controller()
                .momentAt(version.frontier())
                .thenAcceptAsync(
                        whole -> {
                            isLookingUp = false;
                            if (timer != null) {
                                whole.filter(each -> each.frontier().hasAll(sources))
                                        .ifPresent(this::addStop);
                                review();
                            }
                        },
                        env);
    }

    private Moment addStop(Moment stop) {
        if (stops.size() == MOST_STOPS) {
            stops.removeLast().close();
        }
        stops.add(hub.cluster().controller().hold(stop.restrict(sources)));
        return stops.getLast().moment();
    }

    void close() {
        tracks.forEach(track -> track.clocks().remove(this));
        stops.forEach(Hold::close);
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
