package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.health.Probation;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.wire.ReadProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets reads answered by a replica that has replayed far enough. All of them go to one replica. When the oldest is
 * late, the others are asked how far they are, and what is left of the reads moves to one that is ahead. Lateness is a
 * read's age, not a gap between answers, since a replica that lags by a steady 30 s answers as regularly as any.
 *
 * <p>A reader that has had to leave its favourite replica asks it now and then, and goes back when it is level. It also leaves a replica
 * that is sick beside another, and then stays away for longer.
 *
 * <p>Ticks are counted rather than time, and only while reading, so that no replica is blamed for this node's pauses.
 */
final class ReplayGate {
    private static final Duration TICK = Duration.ofMillis(25);
    /** While the oldest read is this old, the other replicas are watched. */
    private static final int LATE_TICKS = 2;
    /** Replicas that lag alike overtake each other all the time, so another must stay ahead for this long. */
    private static final int AHEAD_TICKS = 2;
    /** A shorter wait is not worth reporting. */
    private static final int STALLED_TICKS = 8;
    /** Several heartbeats. */
    private static final int SILENT_TICKS = 7;
    /** A link can stay silent for good, as when its far end loses power, so it is then made afresh. */
    private static final int DEAD_TICKS = 80;

    private static final int RECONNECT_TICKS = 4;
    /** A late reader watches this many replicas at first, and one more each {@link #STALLED_TICKS}. */
    private static final int FIRST_WATCHED = 3;

    /** A replica of a dropped source of the same name refuses reads until it is replaced. After this long, none will be. */
    private static final int REFUSED_TICKS = 200;

    private static final long HOMING_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long COMPARING_NANOS = Duration.ofMillis(500).toNanos();
    private static final long UNKNOWN = -1;

    /** Takes the answer to one read. */
    interface Receiver {
        /** For an {@link ReadProtocol.Await}, whose answer goes to the {@link Purpose}. */
        Receiver NONE = new Receiver() {};

        default void onChunk(ReadProtocol.Chunk chunk) {}

        default void onNotKept() {}
    }

    /** What the gate's links are for. */
    interface Purpose {
        /** The first request to a replica that the needs move to. */
        ReadProtocol.Request opening();

        default void onPushed(ReadProtocol.Pushed pushed, String replica) {}

        /** The replica that has the needs has replayed this far. */
        default void onProgress(long replayed) {}

        /** The link that had the needs has ended. */
        default void onLeft() {}
    }

    private record Asked(ReadProtocol.Need rest, Receiver receiver, long sinceTick) {}

    private final Env env;
    private final String source;
    private final Protocol<ReadProtocol.Request, ReadProtocol.Reply> protocol;
    private final Purpose purpose;
    private final long salt;
    private final Deque<Asked> asked = new ArrayDeque<>();

    /** The favourite first. */
    private List<Peer> peers = List.of();

    private Peer current;
    private long epoch;
    private long askedFavouriteNanos;
    private long comparedNanos;
    private @Nullable Timer ticker;
    private long ticks;
    private int ticksBehindAnother;

    /** How often a replica has been left for its silence since the last answer. */
    private int silences;

    private boolean reading = true;
    private boolean closed;

    ReplayGate(Env env, String source, Protocol<ReadProtocol.Request, ReadProtocol.Reply> protocol, Purpose purpose) {
        this.env = env;
        this.source = source;
        this.protocol = protocol;
        this.purpose = purpose;
        this.salt = env.random().nextLong();
        this.askedFavouriteNanos = env.nanoTime();
        this.comparedNanos = askedFavouriteNanos - COMPARING_NANOS;
        rank();
        Check.that(!peers.isEmpty(), "source %s has no replica", source);
        this.current = peers.getFirst();
    }

    /** Has the first need go to this replica. Call it before any is asked. */
    void startAt(String replica) {
        current = peers.stream()
                .filter(peer -> peer.name.equals(replica))
                .findFirst()
                .orElse(current);
    }

    /** Sends the opening again, because it has changed. */
    void reopen() {
        if (current.link != null) {
            current.link.send(purpose.opening());
        }
    }

    void ask(ReadProtocol.Need read, Receiver receiver) {
        if (closed) {
            return;
        }
        if (epoch != env.config().epoch()) {
            followMembership();
        }
        if (asked.isEmpty()) {
            ticksBehindAnother = 0;
            peers.forEach(peer -> peer.quietTicks = 0);
        }
        asked.add(new Asked(read, receiver, ticks));
        if (current.link != null) {
            current.link.send(read);
        } else if (asked.size() == 1) {
            moveTo(current);
        }
        if (ticker == null) {
            ticker = env.every(TICK, this::tick);
        }
    }

    /** Whether every need has been met in full, over a link that is still open. Nothing more is on its way then. */
    boolean isIdle() {
        return asked.isEmpty() && current.link != null;
    }

    void setReading(boolean wanted) {
        reading = wanted;
        if (current.link != null) {
            current.link.setReading(wanted);
        }
    }

    @Nullable
    String waitingFor() {
        if (asked.isEmpty() || age() < STALLED_TICKS || (current.canServe() && current.refusal == null)) {
            return null;
        }
        return "a replica of " + source + " to replay position " + needed() + ": "
                + peers.stream().map(Peer::describe).sorted().collect(Collectors.joining(", "));
    }

    void close() {
        closed = true;
        asked.clear();
        peers.forEach(Peer::disconnect);
        stopTicking();
    }

    private void rank() {
        epoch = env.config().epoch();
        Map<String, Peer> known = new LinkedHashMap<>();
        peers.forEach(peer -> known.put(peer.name, peer));
        List<String> names = ReplicaChoice.order(env, source, salt);
        if (!names.isEmpty()) {
            peers = names.stream()
                    .map(name -> known.containsKey(name) ? known.remove(name) : new Peer(name))
                    .toList();
            known.values().forEach(Peer::disconnect);
        }
    }

    private void followMembership() {
        rank();
        askedFavouriteNanos = env.nanoTime() - HOMING_NANOS;
        if (!peers.contains(current)) {
            current = peers.getFirst();
            current.disconnect();
            if (!asked.isEmpty()) {
                moveTo(current);
            }
        }
    }

    /** Called when a read has ended in good time. */
    private void askFavourite(long position) {
        Peer favourite = peers.getFirst();
        if (!favourite.equals(current)
                && !favourite.probation.isOn(env.nanoTime())
                && env.nanoTime() - askedFavouriteNanos >= HOMING_NANOS) {
            askedFavouriteNanos = env.nanoTime();
            favourite.disconnect();
            favourite.homingAt = position;
            favourite.connect().send(new ReadProtocol.Watch(position));
        }
    }

    /** Asks some other replicas how they are, if the current one may be sick. */
    private void compareIfSuspect() {
        if (current.health.isSuspect() && env.nanoTime() - comparedNanos >= COMPARING_NANOS) {
            comparedNanos = env.nanoTime();
            peers.stream()
                    .filter(peer -> !peer.equals(current))
                    .limit(FIRST_WATCHED)
                    .forEach(peer -> peer.connect()
                            .send(new ReadProtocol.Watch(Math.max(0, Math.max(peer.watched, current.replayed)))));
        }
    }

    /** The ticks for which the current replica may be silent. A big answer silences whichever replica makes it, and each move starts it again. */
    private long patience() {
        return (long) SILENT_TICKS << Math.max(0, silences - 1);
    }

    private long needed() {
        return asked.getFirst().rest().upto();
    }

    private long age() {
        return ticks - asked.getFirst().sinceTick();
    }

    private void tick() {
        if (asked.isEmpty()) {
            stopTicking();
            return;
        }
        if (!reading) {
            return;
        }
        if (epoch != env.config().epoch()) {
            followMembership();
        }
        ticks++;
        current.quietTicks++;
        if (age() < LATE_TICKS && current.link != null) {
            ticksBehindAnother = 0;
            return;
        }
        boolean behind = !current.canServe() && peers.stream().anyMatch(Peer::canServe);
        ticksBehindAnother = behind ? ticksBehindAnother + 1 : 0;
        long watched = FIRST_WATCHED + age() / STALLED_TICKS;
        for (int i = 0; i < peers.size(); i++) {
            if (i < watched || peers.get(i).equals(current)) {
                peers.get(i).keepInTouch();
            }
        }
        reconsider();
    }

    private void stopTicking() {
        if (ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }

    /** Moves to a replica that can serve the oldest read if the current one can't, or gives up if none ever will. */
    private void reconsider() {
        if (asked.isEmpty() || (current.isAnswering() && ticksBehindAnother < AHEAD_TICKS) || current.canServe()) {
            return;
        }
        for (Peer peer : peers) {
            if (peer.canServe()) {
                silences += current.quietTicks >= patience() ? 1 : 0;
                moveTo(peer);
                return;
            }
        }
        if (peers.stream().anyMatch(peer -> peer.lacksIt)
                && peers.stream().allMatch(peer -> peer.lacksIt || peer.quietTicks >= DEAD_TICKS)) {
            Receiver receiver = asked.getFirst().receiver();
            close();
            receiver.onNotKept();
        }
    }

    private void moveTo(Peer next) {
        if (!next.equals(current)) {
            // The old link still carries the reads, so it has to go.
            current.disconnect();
            current = next;
            ticksBehindAnother = 0;
        }
        Link<ReadProtocol.Request> link = next.connect();
        link.setReading(reading);
        link.send(purpose.opening());
        asked.forEach(read -> link.send(read.rest()));
    }

    private void onChunk(ReadProtocol.Chunk chunk) {
        Asked read = asked.removeFirst();
        silences = 0;
        current.replayed = Math.max(current.replayed, read.rest().upto());
        peers.forEach(peer -> peer.refusal = null);
        if (chunk.rest() != null) {
            current.connect().send(new ReadProtocol.Took());
            asked.addFirst(new Asked(chunk.rest(), read.receiver(), read.sinceTick()));
        } else {
            peers.forEach(peer -> peer.lacksIt = false);
            if (ticks - read.sinceTick() <= LATE_TICKS) {
                askFavourite(read.rest().upto());
            }
        }
        read.receiver().onChunk(chunk);
    }

    private void onPushed(ReadProtocol.Pushed pushed) {
        long head = pushed.end().head();
        silences = 0;
        current.replayed = Math.max(current.replayed, head);
        if (!asked.isEmpty() && needed() <= head && age() <= LATE_TICKS) {
            askFavourite(needed());
        }
        asked.removeIf(need -> need.rest().upto() <= head);
        purpose.onPushed(pushed, current.name);
    }

    /** One replica, and what is known of it. */
    private final class Peer implements Link.Listener<ReadProtocol.Reply> {
        private final String name;
        private @Nullable Link<ReadProtocol.Request> link;
        private final Probation probation = new Probation();
        private Health health = Health.WELL;
        private long replayed = UNKNOWN;
        private long watched = UNKNOWN;

        /** The position that shows the favourite to be level, if its first answer has it. */
        private long homingAt = UNKNOWN;

        private int quietTicks;
        private int ticksSinceConnecting;
        /** Whether it said that it doesn't keep what the oldest read needs. */
        private boolean lacksIt;

        /** Why it has refused the oldest read, if it has, and since when. */
        private @Nullable String refusal;

        private long refusedTick;

        Peer(String name) {
            this.name = name;
        }

        boolean isAnswering() {
            return link != null && quietTicks < (equals(current) ? patience() : SILENT_TICKS);
        }

        boolean canServe() {
            return isAnswering() && replayed >= needed();
        }

        boolean mayRelieve(Peer other) {
            return other.health.isSickBeside(health)
                    && !health.isSuspect()
                    && !lacksIt
                    && refusal == null
                    && replayed != UNKNOWN
                    && replayed >= other.replayed;
        }

        String describe() {
            if (refusal != null) {
                return name + " " + refusal;
            }
            if (lacksIt) {
                return name + " no longer keeps the log before it";
            }
            if (!isAnswering()) {
                return name + " does not answer";
            }
            return replayed == UNKNOWN ? name + " is catching up" : name + " is at " + replayed;
        }

        /** One tick while the oldest read is late. */
        void keepInTouch() {
            boolean isCurrent = equals(current);
            quietTicks += isCurrent ? 0 : 1;
            ticksSinceConnecting++;
            if (!isAnswering() && quietTicks >= DEAD_TICKS && ticksSinceConnecting >= DEAD_TICKS) {
                disconnect();
            }
            if (lacksIt || (link == null && ticksSinceConnecting < RECONNECT_TICKS && quietTicks > RECONNECT_TICKS)) {
                return;
            }
            if (!isCurrent) {
                watch();
            } else if (link == null) {
                moveTo(this);
            }
        }

        /** Asks for its progress; again if it has got there and so has fallen quiet. */
        void watch() {
            if (watched != needed() || replayed >= watched) {
                watched = needed();
                connect().send(new ReadProtocol.Watch(watched));
            }
        }

        Link<ReadProtocol.Request> connect() {
            if (link == null) {
                ticksSinceConnecting = 0;
                link = env.network().connect(name, protocol, this);
            }
            return link;
        }

        void disconnect() {
            if (link != null) {
                link.close();
                link = null;
                if (equals(current)) {
                    purpose.onLeft();
                }
            }
            replayed = UNKNOWN;
            watched = UNKNOWN;
            homingAt = UNKNOWN;
        }

        @Override
        public void onMessage(ReadProtocol.Reply reply) {
            quietTicks = 0;
            switch (reply) {
                case ReadProtocol.Chunk chunk -> onChunk(chunk);
                case ReadProtocol.Pushed pushed -> onPushed(pushed);
                case ReadProtocol.Progress progress -> {
                    replayed = progress.replayed();
                    health = progress.health();
                    if (equals(current)) {
                        purpose.onProgress(replayed);
                        compareIfSuspect();
                    }
                    boolean isLevel = homingAt != UNKNOWN && replayed >= homingAt && !equals(current);
                    homingAt = UNKNOWN;
                    if (mayRelieve(current)) {
                        current.probation.begin(env.nanoTime());
                        moveTo(this);
                    } else if (isLevel && !health.isSickBeside(current.health)) {
                        moveTo(this);
                    }
                    reconsider();
                }
                case ReadProtocol.NotKept _ -> leave(true);
                case ReadProtocol.Refused(String reason) -> {
                    refusedTick = refusal == null ? ticks : refusedTick;
                    refusal = reason;
                    leave(ticks - refusedTick >= REFUSED_TICKS);
                }
            }
        }

        private void leave(boolean forGood) {
            lacksIt = forGood;
            disconnect();
            reconsider();
        }

        @Override
        public void onClosed() {
            disconnect();
        }
    }
}
