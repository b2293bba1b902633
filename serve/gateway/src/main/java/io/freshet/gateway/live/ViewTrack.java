package io.freshet.gateway.live;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.mirror.Pin;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.read.Wanted;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A view in the mirror. It knows the view's last versions, since a view may skip moments. */
final class ViewTrack implements Track {
    private static final int KEPT_VERSIONS = 256;

    /** So a series that has had to wait can go on from a frontier that is still kept. */
    private static final Duration PROGRESS = Duration.ofSeconds(5);

    private final LiveQueries hub;
    private final ViewDef view;
    private final Subscription steps;
    private final Deque<Moment> versions = new ArrayDeque<>();
    private final Set<Clock> clocks = new LinkedHashSet<>();
    private boolean isClosed;

    ViewTrack(LiveQueries hub, ViewDef view) {
        this.hub = hub;
        this.view = view;
        this.steps = subscribe(Exprs.FALSE, null, Duration.ZERO, () -> hub.wake(this::pull));
    }

    @Override
    public List<String> sources() {
        return view.sources();
    }

    @Override
    public Set<Clock> clocks() {
        return clocks;
    }

    @Override
    public Subscription follow(Expr filter, Runnable onReady) {
        return subscribe(filter, null, PROGRESS, onReady);
    }

    private Subscription subscribe(Expr filter, @Nullable Frontier after, Duration progress, Runnable onReady) {
        return hub.cluster()
                .mirror()
                .subscribe(
                        new SubscriptionRequest(
                                view, filter, after, Frontier.EMPTY, progress, SubscriptionRequest.Steps.TRACKED),
                        onReady);
    }

    @Override
    public CompletableFuture<List<RowBatch>> readAt(Moment moment, Expr filter, Wanted wanted) {
        Pin pin = hub.cluster().mirror().pin(moment);
        return pin.read(view, filter, wanted)
                .whenComplete((_, _) -> pin.close())
                .thenApply(ViewRows::rows);
    }

    /**
     * Gives a moment of the view that is no older than any that was shown before this call. It completes on the loop, and fails with
     * 72000 if a subscriber could not resume after the frontier.
     */
    CompletableFuture<Moment> confirm(@Nullable Frontier after) {
        CompletableFuture<Moment> confirmed = new CompletableFuture<>();
        CompletableFuture<Done> ready = new CompletableFuture<>();
        Subscription trial = subscribe(
                Exprs.FALSE,
                after == null ? null : after.restrict(sources()),
                PROGRESS,
                () -> hub.wake(() -> ready.complete(Done.DONE)));
        Futures.forward(
                ready.thenApply(
                        _ -> Check.notNull(trial.poll(), "a first update").moment()),
                confirmed);
        Futures.onDone(confirmed, trial::close);
        return confirmed;
    }

    /** The last is the newest. */
    Deque<Moment> versions() {
        return versions;
    }

    /** Where sources are quiet, a version has later moments than the one that brought it. */
    Moment freshest(Moment version) {
        Moment latest = steps.latest();
        return latest != null
                        && latest.seq() > version.seq()
                        && latest.frontier().equals(version.frontier())
                ? latest
                : version;
    }

    boolean hasReached(Moment moment) {
        return !versions.isEmpty() && versions.getLast().frontier().covers(moment.frontier());
    }

    boolean hasVersionAt(Moment moment) {
        for (Moment version : versions.reversed()) {
            if (moment.frontier().covers(version.frontier())) {
                return version.frontier().covers(moment.frontier());
            }
        }
        return false;
    }

    private void pull() {
        try {
            for (Update update = isClosed ? null : steps.poll(); update != null; update = steps.poll()) {
                if (!update.moment().frontier().sources().equals(sources())) {
                    throw replaced().toException();
                }
                // A copy, since a clock tells a repetition from the version that it has seen by their identity.
                Moment moment = update.moment();
                versions.add(new Moment(
                        moment.seq(),
                        moment.timeMicros(),
                        moment.tickMicros(),
                        moment.frontier(),
                        moment.namesVersion()));
                if (versions.size() > KEPT_VERSIONS) {
                    versions.removeFirst();
                }
            }
            clocks.forEach(Clock::review);
        } catch (SqlException e) {
            hub.end(this, e.error());
        }
    }

    @Override
    public @Nullable SqlError whyGone(Catalog catalog) {
        return catalog.successor(view).isPresent() ? replaced() : null;
    }

    private SqlError replaced() {
        return new SqlError(
                SqlState.SNAPSHOT_TOO_OLD, "view \"" + view.name() + "\" has been replaced: subscribe afresh");
    }

    @Override
    public void close() {
        isClosed = true;
        steps.close();
    }
}
