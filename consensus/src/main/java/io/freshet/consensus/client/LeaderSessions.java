package io.freshet.consensus.client;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A member's side of its {@link LeaderLink}s. Links wait until the member leads, and close when it stops. */
public final class LeaderSessions {
    private static final long NOT_LEADING = -1;

    private final Env env;
    private final Set<Session<?, ?>> sessions = new LinkedHashSet<>();
    private long term = NOT_LEADING;

    /** The sessions of a member that does not lead yet. */
    public LeaderSessions(Env env) {
        this.env = env;
        env.every(SessionFrame.HEARTBEAT, () -> sessions.forEach(Session::beat));
    }

    /** Hands the sessions of this protocol to the acceptor. */
    public <Q, R> void serve(Protocol<Q, R> protocol, Network.Acceptor<Q, R> acceptor) {
        env.network().serve(SessionFrame.carrying(protocol), link -> {
            Session<Q, R> session = new Session<>(link, protocol, acceptor);
            sessions.add(session);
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

    /** The member no longer leads: ends every session. */
    public void closeAll() {
        term = NOT_LEADING;
        for (Session<?, ?> session : List.copyOf(sessions)) {
            session.link.close();
            session.onClosed();
        }
    }

    private final class Session<Q, R> implements Link<R>, Link.Listener<SessionFrame> {
        private final Link<SessionFrame> link;
        private final Protocol<Q, R> protocol;
        private final Network.Acceptor<Q, R> acceptor;
        private Link.@Nullable Listener<Q> listener;
        private int slowness = 1;
        /** The beats that have passed since this end last sent anything. */
        private int quietBeats;

        Session(Link<SessionFrame> link, Protocol<Q, R> protocol, Network.Acceptor<Q, R> acceptor) {
            this.link = link;
            this.protocol = protocol;
            this.acceptor = acceptor;
        }

        void begin() {
            link.send(new SessionFrame.Welcome(term));
            listener = acceptor.accept(this);
        }

        void beat() {
            if (listener != null && quietBeats >= slowness && link.isWritable()) {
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
        public boolean isWritable() {
            return link.isWritable();
        }

        @Override
        public boolean isOpen() {
            return link.isOpen();
        }

        @Override
        public void setReading(boolean reading) {
            link.setReading(reading);
        }

        @Override
        public void close() {
            sessions.remove(this);
            link.close();
        }
    }
}
