package io.freshet.worker;

import io.freshet.controller.placement.Run;
import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import io.freshet.store.publish.RangeOutput;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links between one range and the other ranges of its run. Each range dials those before it. A link is never made
 * twice, so every message arrives once and in order, or else the run fails.
 */
final class Exchange {
    private static final Protocol<Message, Message> PROTOCOL = Protocol.of("exchange", 1, Message.class, Message.class);
    private static final Duration REDIAL = Duration.ofMillis(20);

    private static final Duration OVERDUE = Duration.ofSeconds(1);

    private sealed interface Message {}

    /** The first message each way. */
    private record Hello(int range) implements Message {}

    private record Steps(List<Moment> moments) implements Message {}

    private record StageRows(byte[] rows) implements Message {}

    private record Output(RangeOutput piece) implements Message {}

    interface Listener {
        /** The links are all up, rows have arrived, or there is room to send again. */
        void onProgress();

        /** Range 0 has released the next steps. */
        void onSteps(List<Moment> moments);

        /** This is range 0, and another range has computed this. */
        void onOutput(int range, RangeOutput piece);

        void onBroken(String peer);
    }

    private static final class Peer {
        final ArrayDeque<byte[]> received = new ArrayDeque<>();

        @Nullable
        Link<Message> link;
    }

    private final Env env;
    private final Run run;
    private final KeyRange self;
    private final Listener listener;
    private final List<Peer> peers;
    private final Network.Service service;
    private long waitingSince;
    private int linked;
    private boolean closed;

    Exchange(Env env, Run run, KeyRange self, Listener listener) {
        this.env = env;
        this.run = run;
        this.self = self;
        this.listener = listener;
        this.waitingSince = env.nanoTime();
        this.peers = Stream.generate(Peer::new).limit(self.count()).toList();
        this.service = env.network().serve(protocol(), link -> new Connection(link));
        for (int range = 0; range < self.index(); range++) {
            dial(range);
        }
    }

    boolean isConnected() {
        return linked == self.count() - 1;
    }

    /** Sends each range, this one included, its share of a stage. */
    void sendStage(List<byte[]> rows) {
        waitingSince = env.nanoTime();
        for (int range = 0; range < peers.size(); range++) {
            if (range == self.index()) {
                peers.get(range).received.add(rows.get(range));
            } else {
                link(range).send(new StageRows(rows.get(range)));
            }
        }
    }

    /** What every range sent this one in the oldest stage, or null until all of it is here. */
    @Nullable
    List<byte[]> receiveStage() {
        List<byte[]> rows = new ArrayList<>(peers.size());
        for (Peer peer : peers) {
            if (peer.received.isEmpty()) {
                return null;
            }
        }
        peers.forEach(peer -> rows.add(peer.received.remove()));
        return rows;
    }

    /** A worker that has kept this range waiting for long, for its link or for the rows of the latest stage. */
    @Nullable
    String overduePeer() {
        if (env.nanoTime() - waitingSince > OVERDUE.toNanos()) {
            for (int range = 0; range < peers.size(); range++) {
                Peer peer = peers.get(range);
                if (range != self.index() && (isConnected() ? peer.received.isEmpty() : peer.link == null)) {
                    return run.workers().get(range).name();
                }
            }
        }
        return null;
    }

    /** For range 0: tells the others of the next steps. */
    void sendSteps(List<Moment> moments) {
        for (int range = 1; range < peers.size(); range++) {
            link(range).send(new Steps(moments));
        }
    }

    boolean canSendOutput() {
        return link(0).isWritable();
    }

    /** For the other ranges: hands range 0 a piece of output. */
    void sendOutput(RangeOutput piece) {
        link(0).send(new Output(piece));
    }

    void close() {
        closed = true;
        service.close();
        for (Peer peer : peers) {
            if (peer.link != null) {
                peer.link.close();
            }
        }
    }

    private Protocol<Message, Message> protocol() {
        return PROTOCOL.instance(Long.toString(run.id()));
    }

    private Link<Message> link(int range) {
        return Check.notNull(peers.get(range).link, "the link to a range");
    }

    private void dial(int range) {
        if (!closed) {
            new Connection(range).link.send(new Hello(self.index()));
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
            this.link = env.network().connect(run.workers().get(dialled).name(), protocol(), this);
        }

        @Override
        public void onMessage(Message message) {
            if (closed) {
                link.close();
                return;
            }
            switch (message) {
                case Hello hello -> greet(hello.range());
                case Steps steps -> listener.onSteps(steps.moments());
                case Output output -> listener.onOutput(range, output.piece());
                case StageRows stage -> {
                    peers.get(range).received.add(stage.rows());
                    listener.onProgress();
                }
            }
        }

        private void greet(int from) {
            Peer peer = peers.get(from);
            if (peer.link != null) {
                // The peer saw the first link break before this end did.
                listener.onBroken(link.peer());
                return;
            }
            if (range < 0) {
                link.send(new Hello(self.index()));
            }
            range = from;
            greeted = true;
            peer.link = link;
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
                listener.onBroken(link.peer());
            } else if (range >= 0) {
                env.schedule(REDIAL, () -> dial(range));
            }
        }
    }
}
