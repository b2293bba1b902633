package io.freshet.consensus.client;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session open with whichever member leads a group, for streams and pipelines. Within a session, messages are
 * ordered and reliable both ways. When one ends, any tail of them may be lost, and the next starts from nothing.
 *
 * <p>While it has no leader, or its leader is silent, it waits on a link to every other member, and the one that wins
 * the election welcomes it at once. A silent leader is given up only for a successor, so a leader that was merely slow
 * costs no session.
 */
public final class LeaderLink<Q, R> {
    private static final Duration TICK = Duration.ofMillis(50);
    // Ticks are counted instead of time, so that a pause of this process is not blamed on the leader.
    private static final int SILENT_TICKS = 5;
    // A link can stay silent for good, as when its far end loses power, so quiet ones are made afresh.
    private static final int STALE_TICKS = 60;
    private static final int GATEWAYS_AT_FULL_PACE = 12;

    /** Hears the sessions of a {@link LeaderLink}. */
    public interface Listener<R> {
        /** A session has begun with this member. Send whatever starts or resumes the conversation. */
        void onConnected(String leader);

        /** The session's next message has arrived. */
        void onMessage(R message);

        /** The session has ended. Another begins when a leader is found. */
        default void onDisconnected() {}

        /** The session was full or silent, and can be written to again. */
        default void onWritable() {}

        /** This run of a member has answered, whether or not it leads. */
        default void onGreeting(String member, long run) {}

        /** The leader's clock has been read. Only a {@link LeaderWriter}'s session hears of that. */
        default void onReading(long leaderNanos) {}

        /** The messages that follow rest on this much of the leader's log. */
        default void onReached(long reign, long index, long life) {}
    }

    private final Env env;
    private final Protocol<Q, R> protocol;
    private final Protocol<SessionFrame, SessionFrame> carrier;
    private final Listener<R> listener;
    private final int slowness;
    private final Timer ticker;
    private List<String> members;
    private @Nullable Attempt[] waiting;
    private @Nullable ClusterConfig followed;
    private @Nullable Attempt session;
    private long term;
    private boolean reading = true;
    private boolean closed;

    /** Starts to look for the leader among these voters, which call {@code ReplicatedGroup.serve}. */
    public LeaderLink(Env env, List<String> members, Protocol<Q, R> protocol, Listener<R> listener) {
        this(env, members, protocol, listener, 1);
    }

    /**
     * For one of a crowd of clients, whose heartbeats would burden the leader. It gets one in {@code slowness} of them,
     * and takes that many times as long to notice a silent leader or to try a member again.
     */
    public LeaderLink(Env env, List<String> members, Protocol<Q, R> protocol, Listener<R> listener, int slowness) {
        this.slowness = slowness;
        this.env = env;
        this.protocol = protocol;
        this.carrier = SessionFrame.carrying(protocol);
        this.listener = listener;
        this.members = List.copyOf(members);
        this.waiting = newAttempts(members.size());
        this.ticker = env.every(TICK.multipliedBy(slowness), this::tick);
        search();
    }

    /** The slowness for links that every gateway has to every group of some kind. */
    public static int slownessOfGateways(Env env) {
        return Math.clamp(Math.ceilDiv(env.config().names(Role.GATEWAY).size(), GATEWAYS_AT_FULL_PACE), 1, 3);
    }

    /** Sends a message in the current session. Returns false, having sent nothing, if there is none. */
    public boolean send(Q message) {
        if (session == null) {
            return false;
        }
        session.link.send(new SessionFrame.Data(protocol.requests().encode(message)));
        return true;
    }

    /** Sends a frame in the current session, if there is one. */
    void sendFrame(SessionFrame frame) {
        if (session != null) {
            session.link.send(frame);
        }
    }

    /** Has the members that the session is not with greet the listener, if they live. */
    void callRoll() {
        search();
    }

    /** The member that the current session is with, or null between sessions. */
    public @Nullable String leader() {
        return session == null ? null : session.link.peer();
    }

    /** Whether there is a session whose leader has been heard from in the last 300 ms or so. */
    public boolean isResponsive() {
        return session != null && session.quietTicks < SILENT_TICKS;
    }

    /** Whether there is a responsive session with room for more messages. */
    public boolean isWritable() {
        return session != null && isResponsive() && session.link.isWritable();
    }

    /** Stops or resumes the delivery of messages. While it is stopped, a silent leader goes unnoticed. */
    public void setReading(boolean wanted) {
        reading = wanted;
        if (session != null) {
            session.link.setReading(wanted);
        }
    }

    /** Ends the session and the search for good. The listener hears nothing more. */
    public void close() {
        closed = true;
        ticker.cancel();
        stopSearching();
        if (session != null) {
            session.link.close();
            session = null;
        }
    }

    private void tick() {
        if (session != null && reading) {
            session.countQuietTick();
        }
        if (!isResponsive()) {
            search();
        }
    }

    /** A group can grow. */
    @SuppressWarnings("ReferenceEquality") // Each membership is one object.
    private void followMembership() {
        ClusterConfig config = env.config();
        if (config != followed && !members.isEmpty()) {
            followed = config;
            List<String> group =
                    config.find(members.getFirst()).map(config::groupOf).orElse(List.of());
            if (group.size() > members.size() && members.size() == ClusterConfig.USUAL_VOTERS) {
                members = Stream.concat(members.stream(), group.stream())
                        .distinct()
                        .toList();
                waiting = Arrays.copyOf(waiting, members.size());
            }
        }
    }

    private void search() {
        followMembership();
        for (int member = 0; member < waiting.length; member++) {
            Attempt attempt = waiting[member];
            if (attempt != null && attempt.countQuietTick() >= STALE_TICKS) {
                attempt.link.close();
                waiting[member] = null;
            }
            boolean inSession = session != null && session.member == member && session.quietTicks < STALE_TICKS;
            if (waiting[member] == null && !inSession) {
                waiting[member] = new Attempt(member);
            }
        }
    }

    private void stopSearching() {
        for (int member = 0; member < waiting.length; member++) {
            Attempt attempt = waiting[member];
            if (attempt != null) {
                attempt.link.close();
                waiting[member] = null;
            }
        }
    }

    private void welcomed(Attempt attempt, long leaderTerm) {
        waiting[attempt.member] = null;
        if (session != null && leaderTerm < term) {
            attempt.link.close();
            return;
        }
        stopSearching();
        endSession();
        if (closed) {
            attempt.link.close();
            return;
        }
        term = leaderTerm;
        session = attempt;
        attempt.quietTicks = 0;
        attempt.link.setReading(reading);
        if (slowness > 1) {
            attempt.link.send(new SessionFrame.Relax(slowness));
        }
        listener.onConnected(attempt.link.peer());
    }

    private void endSession() {
        if (session != null) {
            session.link.close();
            session = null;
            listener.onDisconnected();
        }
    }

    @SuppressWarnings("unchecked") // Java cannot create an array of a generic class's inner class.
    private @Nullable Attempt[] newAttempts(int count) {
        return (Attempt[]) new LeaderLink<?, ?>.Attempt[count];
    }

    /** A link to one member: waiting for its welcome, or carrying the session. */
    private final class Attempt implements Link.Listener<SessionFrame> {
        private final int member;
        private final Link<SessionFrame> link;
        private int quietTicks;

        /** In ticks. A session that ends as soon as it begins is not made again before the next. */
        private int age;

        Attempt(int member) {
            this.member = member;
            this.link = env.network().connect(members.get(member), carrier, this);
        }

        @Override
        public void onMessage(SessionFrame frame) {
            switch (frame) {
                case SessionFrame.Greeting(long run) -> listener.onGreeting(link.peer(), run);
                case SessionFrame.Welcome welcome -> welcomed(this, welcome.term());
                case SessionFrame.Heartbeat _, SessionFrame.Relax _, SessionFrame.Identify _, SessionFrame.Renew _ ->
                    heard();
                case SessionFrame.Leaving _ -> search();
                case SessionFrame.Reached(long reign, long index, Long life) ->
                    listener.onReached(reign, index, life == null ? 0 : life);
                case SessionFrame.Reading reading -> {
                    heard();
                    listener.onReading(reading.nanos());
                }
                case SessionFrame.Data data -> {
                    heard();
                    if (!closed) {
                        listener.onMessage(protocol.replies().decode(data.body()));
                    }
                }
            }
        }

        /** If the member's machine has restarted, only a write finds out that the link is gone. */
        int countQuietTick() {
            age++;
            if (++quietTicks % SILENT_TICKS == 0) {
                link.send(new SessionFrame.Heartbeat());
            }
            return quietTicks;
        }

        private void heard() {
            boolean wasSilent = !isResponsive();
            quietTicks = 0;
            if (wasSilent) {
                stopSearching();
                onWritable();
            }
        }

        @Override
        public void onWritable() {
            if (equals(session) && isWritable()) {
                listener.onWritable();
            }
        }

        @Override
        public void onClosed() {
            if (equals(session)) {
                endSession();
                if (!closed && age > 0) {
                    search();
                }
            } else {
                waiting[member] = null;
            }
        }
    }
}
