package io.freshet.gateway.subscribe;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.SharedClaim;
import io.freshet.gateway.query.Discretion;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.Update;
import io.freshet.plan.ColumnDef;
import io.freshet.runtime.Stage;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One client's subscription. */
public final class Feed implements AutoCloseable {
    /** A little under a second, so that the checks' own period doesn't stretch it. */
    private static final long NOTICE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** A little over the silence after which clients are told to try another gateway. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1750);

    /** A quiet stream has a line each second. With the checks' own period, this is still short of that silence. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(1050);

    private static final int STEPS_PER_TIMING = 32;
    static final long BIG_UPDATE_BYTES = 32 << 10;

    private final Cluster cluster;
    private final LongConsumer deliveries;
    private final User user;
    private final Consumer<Catalog> permission;
    private final List<ViewDef> views;

    /** The one whose rows it gives. */
    private final ViewDef view;

    private final boolean frontierOnRows;
    private final boolean isLive;
    private final @Nullable Projection projection;
    private final Terms terms;
    private final Consumer<Lag> onLag;
    private final Consumer<Feed> onReady;
    private final Consumer<Feed> onClose;
    private final Subscription subscription;
    private final Signal ready = new Signal();

    /** Completes once the subscription has given an update, or is closed. */
    private final CompletableFuture<Done> begun = new CompletableFuture<>();

    private final long openedAt;
    private final boolean speaksEachSecond;
    /** The frontier that the client resumes from, as it was shown. */
    private final @Nullable Frontier after;

    private long noticedAt;
    private long spokeAt;
    private boolean owesSilence;
    private boolean hasLineSinceNotice;
    private long lineAt;
    private boolean mayRepeat;
    private boolean isOpen;

    /** Whether the store has dropped its view, and only a later catalog can tell if the name still stands for one. */
    private boolean awaitsCatalog;

    /** See {@link Terms#areSuspendedIn}. Its updates wait as they do for a slow reader. */
    private boolean isSuspended;

    /** Whether it was opened without an update, and has had no notice since. */
    private boolean isUntold;

    private int steps;
    private long allowedAtVersion = -1;
    private int spoken;
    private boolean drained;
    private @Nullable Runnable reader;
    private @Nullable Update first;

    /** An update that waits for the catalog which its moment names. */
    private @Nullable Update early;

    /** One whose rows are being added up for a plain view. */
    private @Nullable CompletableFuture<Update> projected;

    private @Nullable Moment delivered;

    /** The frontier that the client resumes from, until the controller has been asked for its moment. */
    private @Nullable Frontier undated;

    private volatile @Nullable Moment resumedFrom;
    private @Nullable SharedClaim held;
    private @Nullable SqlException failure;

    Feed(
            Cluster cluster,
            User user,
            Consumer<Catalog> permission,
            FeedRequest request,
            Function<Runnable, Subscription> subscribe,
            Consumer<Lag> onLag,
            Consumer<Feed> onReady,
            Consumer<Feed> onClose) {
        this.cluster = cluster;
        this.deliveries = Stage.DELIVERY.recorder(cluster.env());
        this.user = user;
        this.permission = permission;
        this.views = request.views();
        this.view = views.getFirst();
        this.terms = request.terms();
        this.frontierOnRows = request.manner().frontierOnRows();
        this.isLive = request.source() instanceof FeedRequest.Live;
        this.projection =
                terms.outputs() == null ? null : new Projection(view.columns().size(), terms.outputs());
        this.undated = request.source().after();
        this.after = request.after();
        this.onLag = onLag;
        this.onReady = onReady;
        this.onClose = onClose;
        this.openedAt = cluster.env().nanoTime();
        this.noticedAt = openedAt - NOTICE_GAP_NANOS;
        this.spokeAt = noticedAt;
        this.speaksEachSecond = request.manner().progressInterval().toNanos() < OVERDUE_NANOS;
        this.subscription = subscribe.apply(() -> onReady.accept(this));
        for (ViewDef each : views) {
            var _ = cluster.stoppedReads().watch(each, begun);
        }
        var _ = begun.exceptionally(refusal -> {
            end(Futures.toError(refusal).toException());
            return Done.DONE;
        });
    }

    /** Those of the rows that it gives. */
    public List<ColumnDef> columns() {
        return terms.columns();
    }

    public ViewDef view() {
        return view;
    }

    /** The update's frontier as the client gets it. Any thread may ask. */
    public Frontier frontierOf(Update update) {
        return terms.viewpoint().shown(cluster.history().shown(update.moment().frontier(), views));
    }

    /** Tells a format of this feed from the same one of feeds that write other frontiers. */
    public Object keyOf(Object format) {
        return terms.viewpoint().entry().sources().isEmpty() && frontierOnRows
                ? format
                : List.of(format, terms.viewpoint().entry(), frontierOnRows);
    }

    /** An update's rows may be computed only as they are read, and can then fail. */
    Discretion discretion() {
        return terms.discretion();
    }

    boolean hasFrontierOnRows() {
        return frontierOnRows;
    }

    public List<ViewDef> views() {
        return views;
    }

    /**
     * The next update, or null if there is none yet.
     *
     * @throws SqlException on every call, once the subscription has ended
     */
    @Nullable
    Update poll() {
        Update update = first;
        if (update != null) {
            first = null;
        } else {
            update = pull();
        }
        if (failure != null) {
            throw failure;
        }
        drained = update == null;
        return update;
    }

    /** After a null from {@link #poll}, completes when there may be more. */
    CompletableFuture<Done> await(Job job) {
        return ready.await(job);
    }

    /** From now on this is called, in place of any waits, when there may be more after a null from {@link #poll}. */
    void setReader(Runnable reader) {
        this.reader = reader;
    }

    /** Goes to the back of the queue of feeds that have something to write. */
    CompletableFuture<Done> nextTurn(Job job) {
        CompletableFuture<Done> turn = ready.await(job);
        onReady.accept(this);
        return turn;
    }

    void wakeReader() {
        if (reader != null && drained) {
            reader.run();
        } else {
            ready.fire();
        }
    }

    CompletableFuture<Done> awaitFirst(Job job, Duration patience) {
        CompletableFuture<Done> woken = ready.await(job);
        Timer timer = cluster.env().schedule(patience, ready::fire);
        return Futures.andFinally(woken, timer::cancel).thenApply(done -> {
            first = pull();
            isUntold = first == null;
            isOpen = true;
            return done;
        });
    }

    @Nullable
    SqlException failure() {
        return failure;
    }

    private @Nullable Update pull() {
        try {
            checkPrivilege();
            letGo();
            Update update = failure == null && !isSuspended ? next() : null;
            checkTime(update == null ? null : update.moment());
            if (update != null && delivered == null) {
                begun.complete(Done.DONE);
            }
            if (update != null) {
                delivered = update.moment();
                lineAt = cluster.env().nanoTime();
                mayRepeat = speaksEachSecond;
                spokeAt = lineAt;
                owesSilence = true;
                hasLineSinceNotice = true;
            }
            if (update != null && update.heapBytes() > BIG_UPDATE_BYTES) {
                SharedClaim claim = update.encoding(SharedClaim.class, shared -> new SharedClaim(shared.heapBytes()));
                claim.retain();
                held = claim;
            }
            if (update != null && update.arrivedNanos() != Update.UNTIMED && ++steps % STEPS_PER_TIMING == 0) {
                deliveries.accept(lineAt - update.arrivedNanos());
            }
            return update;
        } catch (SqlException e) {
            awaitsCatalog = isOpen
                    && Mirror.isOfViewGone(e.error())
                    && terms.holdIn(cluster.catalog())
                    && views.stream()
                            .allMatch(each -> cluster.catalog()
                                    .viewOfRelation(each.relation())
                                    .filter(present -> present.id() == each.id())
                                    .isPresent());
            failure = awaitsCatalog ? null : explained(e);
            return null;
        }
    }

    /** It may have been bound by a catalog that was out of date, and its statement can no longer be bound again. */
    private boolean isBoundToWhatIsGone(SqlException e) {
        return isOpen && delivered == null && Mirror.isOfViewGone(e.error());
    }

    private SqlException explained(SqlException e) {
        return isBoundToWhatIsGone(e) && terms.areNamedIn(cluster.catalog())
                ? new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD, "view \"" + view.name() + "\" has been made again: subscribe afresh")
                : cluster.failingRows().concealed(discretion().told(e), user, views);
    }

    private @Nullable Update next() {
        if (projection == null) {
            return nextStored();
        }
        if (projected == null) {
            Update stored = nextStored();
            if (stored == null) {
                return null;
            }
            projected = projection.of(stored, delivered == null && after == null, cluster.env());
            if (!projected.isDone()) {
                Futures.onDone(projected, () -> onReady.accept(this));
            }
        }
        if (!projected.isDone()) {
            return null;
        }
        if (projected.isCompletedExceptionally()) {
            throw Futures.toError(projected.exceptionNow()).toException();
        }
        Update update = projected.resultNow();
        projected = null;
        return update;
    }

    private @Nullable Update nextStored() {
        Update update = early != null ? early : subscription.poll();
        if (update != null && !update.moment().isNamedBy(allowedAtVersion)) {
            if (early == null) {
                var _ = cluster.controller()
                        .catalogAt(Check.notNull(update.moment().namesVersion(), "a version"))
                        .thenRun(() -> onReady.accept(this));
            }
            early = update;
            return null;
        }
        early = null;
        return update;
    }

    private void letGo() {
        if (held != null) {
            held.release();
            held = null;
        }
    }

    private void checkPrivilege() {
        Catalog catalog = cluster.catalog();
        if (catalog.version() != allowedAtVersion || ClusterVersion.spoken() != spoken) {
            spoken = ClusterVersion.spoken();
            permission.accept(catalog);
            if (after != null && delivered == null) {
                // The catalog that let it resume may have been from before a restart.
                var _ = cluster.history().resumed(after.without(Frontier.VIEWPOINT), views);
            }
            allowedAtVersion = catalog.version();
            if (isSuspended) {
                onReady.accept(this);
            }
            isSuspended = terms.areSuspendedIn(catalog);
        }
    }

    private void checkTime(@Nullable Moment shown) {
        if (shown != null) {
            cluster.controller().refuseFutureUpdate(view, shown);
        }
    }

    /** Called a few times a second. A quiet feed would otherwise not notice a REVOKE, or that its view has stalled. */
    void review() {
        try {
            checkPrivilege();
            checkTime(delivered);
            checkLag();
            if (awaitsCatalog) {
                wakeReader();
            }
        } catch (SqlException e) {
            end(failure != null ? failure : explained(e));
        }
    }

    private void end(SqlException reason) {
        failure = reason;
        wakeReader();
    }

    private void checkLag() {
        long now = cluster.env().nanoTime();
        boolean clientIsWaiting = reader == null ? ready.isAwaited() : drained;
        if (!clientIsWaiting) {
            // It would not notice a silence.
            spokeAt = now;
        }
        if (keepsSilent(now) || now - noticedAt < NOTICE_GAP_NANOS || !clientIsWaiting) {
            return;
        }
        // A subscription stands nowhere while it moves to its view's next definition or shard.
        Moment latest = Optional.ofNullable(subscription.latest()).orElse(delivered);
        Optional<Lag> lag = isSuspended
                ? suspension(now)
                : latest != null && subscription.isSlowed()
                        ? Optional.of(Lag.ofSlowed(cluster, view, latest))
                        : latest != null ? ifStalled(latest) : leastLag(now);
        if (lag.isPresent()) {
            owesSilence |= isUntold && delivered == null;
            isUntold = false;
            hasLineSinceNotice = false;
            noticedAt = now;
            spokeAt = now;
            // While only the controller is away, lines still come, and no other gateway would do better.
            boolean isCutOff = !cluster.controller().isConnected()
                    && now - (delivered == null ? openedAt : lineAt) > SILENCE_NANOS;
            onLag.accept(isCutOff ? lag.get().asCutOff() : lag.get());
        } else if (mayRepeat && now - lineAt > OVERDUE_NANOS) {
            repeatFrontier(now);
        }
    }

    /**
     * While a store's leader or a view's owner is being replaced, the stream misses a line. Its clients would all take that for this
     * gateway's death, and leave just when the others are busiest. So if the controller is heard, it gives the line itself, once.
     */
    private void repeatFrontier(long now) {
        if (delivered != null && first == null && cluster.controller().isConnected()) {
            mayRepeat = false;
            spokeAt = now;
            first = new Update(delivered, List.of());
            wakeReader();
        }
    }

    private Optional<Lag> ifStalled(Moment latest) {
        return isLive
                ? Lag.ifLiveQueryStalled(cluster, user, views, latest)
                : Lag.ifStalled(cluster, user, view, latest);
    }

    private Optional<Lag> suspension(long now) {
        long millis = TimeUnit.NANOSECONDS.toMillis(now - (delivered == null ? openedAt : lineAt));
        return Optional.of(new Lag(view.name(), millis, true, "an identical CREATE, since a CASCADE has dropped it"))
                .filter(_ -> now - spokeAt > NOTICE_GAP_NANOS);
    }

    /** With no moment of the view here, the client's rows are at least as old as its wait, and as the frontier that it came with. */
    private Optional<Lag> leastLag(long now) {
        if (undated != null && cluster.controller().isConnected()) {
            var _ = cluster.controller().momentAt(undated).thenAccept(found -> resumedFrom = found.orElse(null));
            undated = null;
        }
        long waited = TimeUnit.NANOSECONDS.toMillis(now - openedAt);
        Moment had = resumedFrom;
        return waited > Cluster.STALLED_MILLIS
                        || (isUntold && !cluster.controller().isConnected())
                ? Lag.of(
                        cluster,
                        user,
                        view,
                        null,
                        Math.max(waited, had == null ? 0 : cluster.controller().lagMillis(had)))
                : Optional.empty();
    }

    /**
     * A gateway that loses the controller may be the one that is cut off, and notices would keep its clients from leaving. So once
     * its lines stop too, it falls silent once, counting from the last thing that it sent. One who comes later and can't be served is
     * told why early, and then gets the same silence. Those who stay get notices as usual.
     */
    private boolean keepsSilent(long now) {
        boolean isCutOff = !cluster.controller().isConnected();
        owesSilence = !isCutOff || (owesSilence && now - spokeAt < SILENCE_NANOS);
        // A notice may follow each line, so that an outage of the controller alone costs none.
        return isCutOff && owesSilence && !hasLineSinceNotice;
    }

    @Override
    public void close() {
        begun.complete(Done.DONE);
        letGo();
        subscription.close();
        onClose.accept(this);
    }
}
