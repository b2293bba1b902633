package io.freshet.mirror.forward;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.expr.Expr;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.SubscriptionRequest.Steps;
import io.freshet.mirror.Update;
import io.freshet.mirror.delivery.Mailbox;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One subscription at an owner, for any number of subscribers here. Each starts with a stream of its own, since it needs its own first
 * update. Two streams of one filter that stand at the same moment have the same future, so one then takes the other's subscribers.
 */
final class ForwardedStream implements Call {
    /** An owner sends frontiers at least this often, so that there is always a kept one to go on from. */
    private static final long LONGEST_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** What makes two streams alike. */
    record Kind(long view, Expr filter, long intervalNanos) {}

    /** For each kind, the stream that others join. */
    static final class Leaders {
        private final Map<Kind, ForwardedStream> byKind = new HashMap<>();
    }

    private final Forwarder forwarder;
    private final OwnMirror own;
    private final Leaders leaders;
    private final SubscriptionRequest request;
    private final Kind kind;
    private final Set<ForwardedSubscription> members = new LinkedHashSet<>(2);
    private @Nullable Place place;
    private boolean leads;
    private volatile @Nullable Moment latest;
    private volatile @Nullable Progress progress;

    /**
     * How far a subscriber has been served.
     *
     * @param catalogVersion from which on the catalog tells which definition the moment belongs to
     */
    record Place(Moment moment, long catalogVersion) {}

    ForwardedStream(
            Forwarder forwarder,
            OwnMirror own,
            Leaders leaders,
            SubscriptionRequest request,
            @Nullable Place place,
            ForwardedSubscription first) {
        this.forwarder = forwarder;
        this.own = own;
        this.leaders = leaders;
        this.request = request;
        this.place = place;
        long interval = request.progressInterval().toNanos();
        this.kind = new Kind(
                request.view().id(),
                request.filter(),
                interval / Math.max(1, Math.ceilDiv(interval, LONGEST_INTERVAL_NANOS)));
        members.add(first);
    }

    /** The definition that a subscription began with may have been replaced, and forgotten. */
    static ViewDef definitionOf(SubscriptionRequest request, @Nullable Place place, Catalog catalog) {
        ViewDef first = request.view();
        return place == null
                ? first
                : catalog.successor(first)
                        .filter(next -> next.columns().equals(first.columns()))
                        .orElse(first);
    }

    /** The time between the frontiers that the owner sends. */
    long intervalNanos() {
        return kind.intervalNanos;
    }

    /** Any thread may ask. */
    @Nullable
    Moment latest() {
        return latest;
    }

    /** Any thread may ask. */
    @Nullable
    Progress progress() {
        return progress;
    }

    void remove(ForwardedSubscription member) {
        if (members.remove(member) && members.isEmpty()) {
            close();
        }
    }

    private void close() {
        forwarder.close(this);
        if (leads) {
            leaders.byKind.remove(kind);
            leads = false;
        }
    }

    @Override
    public ViewRef view() {
        return ViewRef.of(definitionOf(request, place, own.catalog()));
    }

    @Override
    public long catalogVersion() {
        return place == null ? 0 : place.catalogVersion;
    }

    @Override
    public Forwarding.Wish wish() {
        Forwarding.Subscribe wish = new Forwarding.Subscribe(
                view().id(),
                request.filter(),
                request.after(),
                request.atLeast(),
                kind.intervalNanos,
                place == null ? null : place.moment);
        return request.steps() == Steps.TRACKED ? new Forwarding.Track(wish) : wish;
    }

    @Override
    public void onDelivery(Moment moment, @Nullable Update update, long ownersCatalogVersion) {
        Moment known = latest;
        if (known == null || moment.seq() > known.seq()) {
            latest = moment;
        }
        if (update == null) {
            return;
        }
        Place reached = new Place(moment, ownersCatalogVersion);
        place = reached;
        Mailbox.Entry entry = Mailbox.Entry.of(update);
        if (members.removeIf(member -> !member.take(update, entry, reached)) && members.isEmpty()) {
            close();
        } else if (!leads && request.steps() == Steps.MERGED) {
            joinOrLead(reached);
        }
    }

    private void joinOrLead(Place reached) {
        ForwardedStream leader = leaders.byKind.putIfAbsent(kind, this);
        leads = leader == null;
        if (leader != null && leader.place != null && leader.place.moment.seq() == reached.moment.seq()) {
            for (ForwardedSubscription member : members) {
                leader.members.add(member);
                member.moveTo(leader);
            }
            members.clear();
            close();
        }
    }

    @Override
    public void onProgress(@Nullable Progress shared) {
        progress = shared;
        if (shared != null) {
            members.forEach(ForwardedSubscription::onProgress);
        }
    }

    @Override
    public void onEnd(Forwarding.Ending ending) {
        close();
        members.forEach(member -> member.onEnd(ending));
        members.clear();
    }
}
