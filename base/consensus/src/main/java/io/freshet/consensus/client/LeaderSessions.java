package io.freshet.consensus.client;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A member's side of its {@link LeaderLink}s. Links wait until the member leads, and close when it stops. */
public final class LeaderSessions {
    private static final long NOT_LEADING = -1;

    private final Env env;
    private final SessionFrame greeting;
    private final Set<Session<?, ?>> sessions = new LinkedHashSet<>();
    private final Map<Long, Session<?, ?>> latestOfWriter = new HashMap<>();
    private final CommitOrder order;
    private long term = NOT_LEADING;

    /** The sessions of a member that does not lead yet. */
    public LeaderSessions(Env env) {
        this.env = env;
        this.order = new CommitOrder(env.nanoTime());
        this.greeting = new SessionFrame.Greeting(env.random().nextLong());
        env.every(SessionFrame.HEARTBEAT, () -> sessions.forEach(Session::beat));
    }

    /** Hands the sessions of this protocol to the acceptor. */
    public <Q, R> void serve(Protocol<Q, R> protocol, Function<WriterLink<R>, Link.Listener<Q>> acceptor) {
        env.network().serve(SessionFrame.carrying(protocol), link -> {
            Session<Q, R> session = new Session<>(link, protocol, acceptor);
            sessions.add(session);
            link.send(greeting);
            if (term != NOT_LEADING) {
                session.begin();
            }
            return session;
        });
    }

    /** The member now leads: welcomes the links that have been waiting. */
    public void open(long leaderTerm) {
        term = leaderTerm;
        List.copyOf(sessions).forEach(Session::begin);
    }

    /** Before this process started, the group may have committed until this long ago. */
    public void noteEarlierRun(long ageMicros) {
        order.noteCommit(env.nanoTime() - TimeUnit.MICROSECONDS.toNanos(ageMicros));
    }

    /** Earlier leaders may have committed until then. */
    public void noteInherited(long nanos) {
        order.noteCommit(nanos);
    }

    /** Another member leads, and may have committed until now. */
    public void notePulse() {
        order.notePulse(env.nanoTime());
    }

    /** Has the clients look out for a successor. A slow member might take long to end their sessions. */
    public void warnOfHandover() {
        sessions.forEach(session -> session.link.send(new SessionFrame.Leaving()));
    }

    /** The member no longer leads: ends every session. */
    public void closeAll() {
        term = NOT_LEADING;
        latestOfWriter.clear();
        List.copyOf(sessions).forEach(Session::end);
    }

    private final class Session<Q, R> implements WriterLink<R>, Link.Listener<SessionFrame> {
        private final Link<SessionFrame> link;
        private final Protocol<Q, R> protocol;
        private final Function<WriterLink<R>, Link.Listener<Q>> acceptor;
        private final WriteLease lease = new WriteLease(env, this::updateReading);
        private SessionFrame.@Nullable Identify identity;
        private long toldIndex;
        private boolean reading = true;
        private Link.@Nullable Listener<Q> listener;
        private int slowness = 1;
        private long beats;
        /** The beats that have passed since this end last sent anything. */
        private int quietBeats;

        Session(Link<SessionFrame> link, Protocol<Q, R> protocol, Function<WriterLink<R>, Link.Listener<Q>> acceptor) {
            this.link = link;
            this.protocol = protocol;
            this.acceptor = acceptor;
        }

        void begin() {
            link.send(new SessionFrame.Welcome(term));
            listener = acceptor.apply(this);
        }

        void end() {
            link.close();
            onClosed();
        }

        void beat() {
            if (identity != null) {
                // A link that is kept full by big answers gets its readings too, or its commits would lapse.
                if (++beats % slowness == 0 && (link.isWritable() || quietBeats < slowness)) {
                    link.send(new SessionFrame.Reading(env.nanoTime()));
                }
            } else if (listener != null && quietBeats >= slowness && link.isWritable()) {
                link.send(new SessionFrame.Heartbeat());
                quietBeats = 0;
            }
            quietBeats++;
        }

        @Override
        public void onMessage(SessionFrame frame) {
            if (listener != null && frame instanceof SessionFrame.Data data) {
                listener.onMessage(protocol.requests().decode(data.body()));
            } else if (frame instanceof SessionFrame.Relax relax) {
                slowness = relax.slowness();
            } else if (frame instanceof SessionFrame.Renew renew) {
                lease.renew(renew.nanos());
            } else if (frame instanceof SessionFrame.Identify identify) {
                register(identify);
            }
        }

        private void register(SessionFrame.Identify identify) {
            identity = identify;
            Session<?, ?> other = latestOfWriter.get(identify.writer());
            if (other != null && other.identity().session() > identify.session()) {
                end();
                return;
            }
            if (other != null) {
                other.end();
            }
            latestOfWriter.put(identify.writer(), this);
            link.send(new SessionFrame.Reading(env.nanoTime()));
        }

        private SessionFrame.Identify identity() {
            return Check.notNull(identity, "the writer's identity");
        }

        @Override
        public long writer() {
            return identity().writer();
        }

        @Override
        public Permit admit(Stamp stamp, Runnable retry) {
            Stamp.Delay delay = stamp.delay();
            if (delay != null && order.hasOvertaken(delay.seenNanos())) {
                return Permit.REFUSED;
            }
            if (!lease.isHeld()) {
                return lease.await(retry) ? Permit.PENDING : Permit.REFUSED;
            }
            order.noteCommit(env.nanoTime() - (delay == null ? 0 : delay.leastAgeNanos()));
            return Permit.GRANTED;
        }

        @Override
        public void tellReached(long reign, long index, long life) {
            if (index > toldIndex) {
                toldIndex = index;
                link.send(new SessionFrame.Reached(reign, index, life == 0 ? null : life));
            }
        }

        @Override
        public void onWritable() {
            if (listener != null) {
                listener.onWritable();
            }
        }

        @Override
        public void onClosed() {
            if (sessions.remove(this) && listener != null) {
                listener.onClosed();
            }
        }

        @Override
        public String peer() {
            return link.peer();
        }

        @Override
        public void send(R message) {
            quietBeats = 0;
            link.send(new SessionFrame.Data(protocol.replies().encode(message)));
        }

        @Override
        public void flush() {
            link.flush();
        }

        @Override
        public boolean isWritable() {
            return link.isWritable();
        }

        @Override
        public boolean isOpen() {
            return link.isOpen();
        }

        @Override
        public void setReading(boolean wanted) {
            reading = wanted;
            updateReading();
        }

        /** A renewal may be behind requests that there is no room for, and the commit that needs it may be why. */
        private void updateReading() {
            link.setReading(reading || lease.isAwaited());
        }

        @Override
        public void close() {
            sessions.remove(this);
            link.close();
        }
    }
}
