package io.freshet.mirror.forward;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.delivery.Subscriber;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the subscriptions of one other gateway, and sends their updates in few messages. An update that several share goes
 * once. While the link is full they are not read, and so give way as for any slow reader.
 */
final class UpdateSender {
    private static final long MAX_UPDATE_BYTES = 8 << 20;

    private final Env env;
    private final OwnMirror own;
    private final Link<Forwarding.Reply> link;
    private final Executor beforeNextSend;
    private final BiConsumer<Long, Forwarding.Ending> onEnd;
    private final Set<Stream> streams = new LinkedHashSet<>();
    private final SequencedSet<Stream> ready = new LinkedHashSet<>();

    private final List<Moment> moments = new ArrayList<>();
    private final List<Forwarding.Delivery> deliveries = new ArrayList<>();
    private final List<Integer> unbroken = new ArrayList<>();
    private final List<Forwarding.Reached> reached = new ArrayList<>();

    /** The tracked streams of each view, and the views of which some have been read since the asker was last told how far they are. */
    private final Map<Long, Set<Stream>> tracked = new HashMap<>();

    private final Set<Long> moved = new LinkedHashSet<>();
    private IdentityHashMap<Update, Forwarding.Delivery> shareable = new IdentityHashMap<>();
    private long bytes;
    private long toldVersion = -1;
    private int pulses;

    UpdateSender(
            Env env,
            OwnMirror own,
            Link<Forwarding.Reply> link,
            Executor beforeNextSend,
            BiConsumer<Long, Forwarding.Ending> onEnd) {
        this.env = env;
        this.own = own;
        this.link = link;
        this.beforeNextSend = beforeNextSend;
        this.onEnd = onEnd;
    }

    /** Returns what ends the subscription. */
    Runnable subscribe(long id, Forwarding.Subscribe request, ViewDef view, boolean isTracked) {
        Stream stream = new Stream(id, request, view, isTracked);
        if (isTracked) {
            tracked.computeIfAbsent(view.id(), _ -> new LinkedHashSet<>()).add(stream);
        }
        // Of the tracked, only one that follows every step is asked for the view's lag.
        if (!isTracked || request.intervalNanos() == 0) {
            streams.add(stream);
        }
        return stream::close;
    }

    /** Also tells quiet subscribers' gateway how far their views have come, since it measures their lag. */
    void pulse() {
        if (link.isWritable()) {
            pulses++;
            tellCatalog();
            streams.forEach(Stream::tellIfQuiet);
            flush();
        }
    }

    void send() {
        while (!ready.isEmpty() && link.isWritable()) {
            // A round takes one update of each. To share across rounds could put a subscriber's in the wrong order.
            for (int left = ready.size(); left > 0 && !ready.isEmpty() && link.isWritable(); left--) {
                ready.removeFirst().sendNext();
            }
            stopSharing();
        }
        if (!moved.isEmpty() && link.isWritable()) {
            moved.forEach(this::tellReached);
            moved.clear();
        }
        flush();
    }

    /** The view may take a step meanwhile, so the first stream's moment counts, which the others have then reached too. */
    private void tellReached(long view) {
        Moment moment = null;
        List<Long> except = new ArrayList<>();
        for (Stream stream : tracked.getOrDefault(view, Set.of())) {
            Moment own = stream.isGathering ? null : stream.subscriber.reached();
            moment = moment == null ? own : moment;
            if (own == null || moment == null || own.seq() < moment.seq()) {
                except.add(stream.id);
            }
        }
        if (moment != null) {
            reached.add(new Forwarding.Reached(view, moment, except));
        }
    }

    private void stopSharing() {
        if (!shareable.isEmpty()) {
            shareable = new IdentityHashMap<>();
        }
    }

    private Forwarding.Delivery add(long id, Moment moment, @Nullable List<RowBatch> changes) {
        if (moments.isEmpty() || !moments.getLast().equals(moment)) {
            moments.add(moment);
        }
        Forwarding.Delivery delivery =
                new Forwarding.Delivery(new ArrayList<>(List.of(id)), moments.size() - 1, changes);
        deliveries.add(delivery);
        bytes += changes == null ? 0 : Batches.byteSize(changes);
        return delivery;
    }

    private void flush() {
        if (deliveries.isEmpty() && reached.isEmpty()) {
            return;
        }
        Forwarding.Updates updates = new Forwarding.Updates(List.copyOf(moments), List.copyOf(deliveries));
        moments.clear();
        deliveries.clear();
        stopSharing();
        bytes = 0;
        // Whoever carries these subscriptions on must know which definition each moment belongs to.
        if (toldVersion < own.offeredVersion()) {
            tellCatalog();
        }
        link.send(
                tracked.isEmpty()
                        ? updates
                        : new Forwarding.TrackedUpdates(updates, List.copyOf(unbroken), List.copyOf(reached)));
        unbroken.clear();
        reached.clear();
    }

    private void tellCatalog() {
        Forwarding.Pulse pulse = own.pulse();
        toldVersion = pulse.catalogVersion();
        link.send(pulse);
    }

    private final class Stream {
        private final long id;
        private final long view;
        private final boolean isTracked;
        private final Subscriber subscriber;
        private final Gathering gathering = new Gathering(env, link, MAX_UPDATE_BYTES);
        private int toldAtPulse;
        private boolean isGathering;
        private boolean closed;

        Stream(long id, Forwarding.Subscribe request, ViewDef view, boolean isTracked) {
            this.view = view.id();
            this.isTracked = isTracked;
            Runnable wake = this::wake;
            this.id = id;
            this.subscriber = own.mirror()
                    .subscribe(
                            new SubscriptionRequest(
                                    view,
                                    request.filter(),
                                    request.after(),
                                    request.atLeast(),
                                    Duration.ofNanos(request.intervalNanos()),
                                    isTracked ? SubscriptionRequest.Steps.TRACKED : SubscriptionRequest.Steps.MERGED),
                            request.had(),
                            () -> beforeNextSend.execute(wake));
        }

        void close() {
            closed = true;
            streams.remove(this);
            tracked.computeIfPresent(view, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
            ready.remove(this);
            gathering.abandon();
            subscriber.close();
        }

        void tellIfQuiet() {
            Moment latest = pulses - toldAtPulse < 2 ? null : subscriber.latest();
            if (latest != null) {
                toldAtPulse = pulses;
                Forwarding.Delivery last = deliveries.isEmpty() ? null : deliveries.getLast();
                if (last != null
                        && last.changes() == null
                        && moments.get(last.moment()).equals(latest)) {
                    last.ids().add(id);
                } else {
                    var _ = add(id, latest, null);
                }
            }
        }

        void sendNext() {
            Update update;
            try {
                update = subscriber.poll();
            } catch (SqlException e) {
                end(new Forwarding.Failed(e.error()));
                return;
            }
            if (update == null) {
                if (isTracked) {
                    moved.add(view);
                }
                return;
            }
            toldAtPulse = pulses;
            Forwarding.Delivery same = shareable.get(update);
            // A slowed subscriber goes to its own gateway, which has a budget of its own and can tell it.
            if (!subscriber.canMove() || subscriber.isSlowed()) {
                end(new Forwarding.Declined());
            } else if (same != null) {
                same.ids().add(id);
                wake();
            } else {
                isGathering = true;
                gathering.gather(update.changes(), rows -> take(update, rows));
            }
        }

        private void take(Update update, @Nullable List<RowBatch> rows) {
            isGathering = false;
            if (rows == null) {
                end(new Forwarding.Declined());
                return;
            }
            if (update.isUnbroken()) {
                unbroken.add(deliveries.size());
            }
            shareable.put(update, add(id, update.moment(), rows));
            wake();
            if (bytes >= Batches.PIECE_BYTES || update.isStreamed()) {
                flush();
            }
            if (update.isStreamed()) {
                send();
            }
        }

        private void wake() {
            if (!closed && !isGathering) {
                ready.add(this);
            }
        }

        private void end(Forwarding.Ending ending) {
            flush();
            onEnd.accept(id, ending);
        }
    }
}
