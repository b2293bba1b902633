package io.freshet.mirror.forward;

import io.freshet.core.Moment;
import io.freshet.mirror.Update;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The link to one gateway as an owner, and the calls that are open on it. Ticks are counted, so that a pause here is not blamed on it. */
final class OwnerLink implements Link.Listener<Forwarding.Reply> {
    private static final int SILENT_TICKS = 5;
    private static final int CONNECTING_TICKS = 12;
    /** A new process takes this long over its first handshakes. */
    private static final int FIRST_TICKS = 40;

    private static final int STALE_TICKS = 60;
    private static final int BEHIND_TICKS = 20;

    /** From best to worst. */
    enum Fitness {
        GOOD,
        /** It is warming up, or doesn't hear the shard, or is far behind it. */
        POOR,
        GONE
    }

    private final Env env;
    private final String gateway;
    private final Forwarder forwarder;
    private final Long2ObjectMap<Call> calls = new Long2ObjectOpenHashMap<>();
    private final IdentityHashMap<Call, Long> ids = new IdentityHashMap<>();

    /** The view of each tracked call, by its id: before its first update, and after. */
    private final Long2LongMap unbegun = new Long2LongOpenHashMap();

    private final Long2LongMap tracked = new Long2LongOpenHashMap();
    private final Map<Long, Progress> progress = new HashMap<>();
    private Link<Forwarding.Request> link;
    private Forwarding.@Nullable Pulse pulse;
    private long lastId;

    private int quietTicks = SILENT_TICKS - FIRST_TICKS;
    /** The version of the catalog that it is expected to reach next, and for how long it has not. */
    private long dueVersion = -1;

    private int behindTicks;

    OwnerLink(Env env, String gateway, Forwarder forwarder) {
        this.env = env;
        this.gateway = gateway;
        this.forwarder = forwarder;
        this.link = env.network().connect(gateway, Forwarding.PROTOCOL, this);
    }

    String gateway() {
        return gateway;
    }

    Fitness fitnessFor(int shard) {
        if (quietTicks >= SILENT_TICKS || behindTicks >= BEHIND_TICKS) {
            return Fitness.GONE;
        }
        return pulse == null || pulse.isWarmingUp() || pulse.silentShards().contains(shard)
                ? Fitness.POOR
                : Fitness.GOOD;
    }

    void open(Call call) {

        calls.put(++lastId, call);
        ids.put(call, lastId);
        Forwarding.Wish wish = call.wish();
        if (wish instanceof Forwarding.Track track) {
            unbegun.put(lastId, track.subscription().view());
        }
        link.send(new Forwarding.Request(lastId, Math.max(call.catalogVersion(), forwarder.catalogVersion()), wish));
    }

    /** Nothing more is heard of the call. */
    void cancel(Call call) {
        Long id = ids.remove(call);
        if (id != null) {
            untrack(id);
        }
        if (id != null && calls.remove(id.longValue()) != null) {
            link.send(new Forwarding.Request(id, 0, new Forwarding.Cancel()));
        }
    }

    private void untrack(long id) {
        unbegun.remove(id);
        if (tracked.containsKey(id)) {
            progress.computeIfPresent(tracked.remove(id), (_, own) -> own.remove(id) ? null : own);
        }
    }

    void tick() {
        if (pulse == null || pulse.catalogVersion() >= Math.min(dueVersion, forwarder.catalogVersion())) {
            dueVersion = forwarder.catalogVersion();
            behindTicks = 0;
        }
        behindTicks++;
        if (++quietTicks >= (link.isOpen() ? STALE_TICKS : SILENT_TICKS + CONNECTING_TICKS)) {
            close();
            link = env.network().connect(gateway, Forwarding.PROTOCOL, this);
            forwarder.askAgain(this);
        }
    }

    void close() {
        link.close();
        for (long id : tracked.keySet().toLongArray()) {
            untrack(id);
        }
        unbegun.clear();
        calls.clear();
        ids.clear();

        quietTicks = SILENT_TICKS;
    }

    @Override
    public void onMessage(Forwarding.Reply reply) {
        quietTicks = 0;
        switch (reply) {
            case Forwarding.Pulse latest -> pulse = latest;
            case Forwarding.Updates updates -> deliver(updates, List.of());
            case Forwarding.TrackedUpdates more -> {
                deliver(more.updates(), more.unbroken());
                for (Forwarding.Reached reached : more.reached()) {
                    Progress own = progress.get(reached.view());
                    if (own != null) {
                        own.advance(reached);
                    }
                }
            }
            case Forwarding.Ended(long id, Forwarding.Ending ending) -> {
                Call call = calls.remove(id);
                if (call != null) {
                    forwarder.close(call);
                    call.onEnd(ending);
                }
            }
        }
    }

    @Override
    public void onClosed() {
        close();
        forwarder.reviewRoutes();
    }

    private void deliver(Forwarding.Updates updates, List<Integer> unbroken) {
        long now = env.nanoTime();
        BitSet isUnbroken = new BitSet();
        unbroken.forEach(isUnbroken::set);
        for (int place = 0; place < updates.deliveries().size(); place++) {
            Forwarding.Delivery delivery = updates.deliveries().get(place);
            Moment moment = updates.moments().get(delivery.moment());
            Update update = delivery.changes() == null
                    ? null
                    : new Update(
                            moment,
                            delivery.changes(),
                            delivery.changes().isEmpty() ? Update.UNTIMED : now,
                            isUnbroken.get(place));
            for (long id : delivery.ids()) {
                Call call = calls.get(id);
                if (call != null) {
                    if (update != null && !unbegun.isEmpty() && unbegun.containsKey(id)) {
                        long view = unbegun.remove(id);
                        tracked.put(id, view);
                        progress.computeIfAbsent(view, _ -> new Progress()).add(id, call);
                    }
                    call.onDelivery(moment, update, pulse == null ? 0 : pulse.catalogVersion());
                }
            }
        }
    }
}
