package io.freshet.worker.exchange;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The links between one range and its peers. Of each pair, the later range dials the earlier. */
final class Peers {
    private static final long FIRST_REDIAL_MILLIS = 20;
    private static final long LONGEST_REDIAL_MILLIS = 320;

    interface Listener {
        void onMessage(int range, Message message);

        /** A link has come up, or has room again. */
        void onProgress();

        /** The exchange can't go on, for this reason. */
        void onFailed(String reason);
    }

    private static final class Peer {
        long redialMillis = FIRST_REDIAL_MILLIS;

        /** On one machine, bytes cost less than compressing them. */
        boolean isNear;

        @Nullable
        Link<Message> link;
    }

    private final Env env;
    private final long run;
    private final List<String> workers;
    private final int self;
    private final Routing routing;
    private final Listener listener;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final Network.Service service;
    private int linked;
    private boolean closed;

    Peers(
            Env env,
            long run,
            List<String> workers,
            int self,
            Routing routing,
            Collection<Integer> ranges,
            Listener listener) {
        this.env = env;
        this.run = run;
        this.workers = workers;
        this.self = self;
        this.routing = routing;
        this.listener = listener;
        ranges.forEach(range -> peers.put(range, new Peer()));
        this.service = env.network().serve(protocol(), link -> new Connection(link));
        ranges.stream().filter(range -> range < self).forEach(this::dial);
    }

    boolean areAllLinked() {
        return linked == peers.size();
    }

    OptionalInt firstUnlinked() {
        return peers.keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(range -> peer(range).link == null)
                .findFirst();
    }

    void send(int range, Message message) {
        Peer peer = peer(range);
        Check.notNull(peer.link, "a link that is up").send(peer.isNear ? message : Message.Packed.ifWorthIt(message));
    }

    boolean isWritable(int range) {
        Link<Message> link = peer(range).link;
        return link != null && link.isWritable();
    }

    void close() {
        closed = true;
        service.close();
        for (Peer peer : peers.values()) {
            if (peer.link != null) {
                peer.link.close();
            }
        }
    }

    private Peer peer(int range) {
        return Check.notNull(peers.get(range), "a peer of this range");
    }

    private Protocol<Message, Message> protocol() {
        return Message.PROTOCOL.instance(Long.toString(run));
    }

    private void dial(int range) {
        if (!closed) {
            new Connection(range).link.send(new Message.Hello(self, routing));
        }
    }

    private final class Connection implements Link.Listener<Message> {
        private final Link<Message> link;
        private int range = -1;
        private boolean greeted;

        Connection(Link<Message> accepted) {
            this.link = accepted;
        }

        Connection(int dialled) {
            this.range = dialled;
            this.link = env.network().connect(workers.get(dialled), protocol(), this);
        }

        @Override
        public void onMessage(Message message) {
            if (closed) {
                link.close();
            } else if (message instanceof Message.Hello(int from, Routing theirs)) {
                routing.differenceOf(theirs).ifPresentOrElse(this::refuse, () -> greet(from));
            } else {
                listener.onMessage(range, message instanceof Message.Packed packed ? packed.unpack() : message);
            }
        }

        private void refuse(String difference) {
            link.close();
            listener.onFailed(link.peer() + " " + difference);
        }

        private void broken() {
            listener.onFailed("its link to " + link.peer() + " broke");
        }

        private void greet(int from) {
            Peer peer = peer(from);
            if (peer.link != null) {
                // The peer saw the first link break before this end did.
                broken();
                return;
            }
            if (range < 0) {
                link.send(new Message.Hello(self, routing));
            }
            range = from;
            greeted = true;
            peer.link = link;
            peer.isNear = env.config()
                    .find(workers.get(from))
                    .filter(node -> node.machine().equals(env.self().machine()))
                    .isPresent();
            linked++;
            listener.onProgress();
        }

        @Override
        public void onWritable() {
            if (!closed) {
                listener.onProgress();
            }
        }

        @Override
        public void onClosed() {
            if (greeted && !closed) {
                broken();
            } else if (range >= 0) {
                Peer peer = peer(range);
                env.schedule(Duration.ofMillis(peer.redialMillis), () -> dial(range));
                peer.redialMillis = Math.min(2 * peer.redialMillis, LONGEST_REDIAL_MILLIS);
            }
        }
    }
}
