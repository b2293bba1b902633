package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.net.Network;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One direction of a simulated connection. */
final class Pipe {
    private static final long FIRST_RESEND_NANOS = 200_000_000;

    private enum Kind {
        OPEN,
        DATA,
        CLOSE
    }

    private record Packet(Kind kind, long arrival, byte[] bytes) {}

    private final SimNetwork network;
    private final SimNode from;
    private final SimNode to;
    private final String protocol;
    private final Deque<Packet> packets = new ArrayDeque<>();
    private @Nullable Pipe reverse;
    private @Nullable SimLink<?, ?> receiver;
    private long queuedBytes;
    private long sent;
    private long resent;
    private int holds;
    private boolean full;
    private boolean opener;
    private boolean ended;
    private boolean awake;

    private Pipe(SimNetwork network, SimNode from, SimNode to, String protocol) {
        this.network = network;
        this.from = from;
        this.to = to;
        this.protocol = protocol;
    }

    /** Makes both directions of a connection, and returns the one from the node that opens it. */
    static Pipe pair(SimNetwork network, SimNode from, SimNode to, String protocol) {
        Pipe out = new Pipe(network, from, to, protocol);
        Pipe back = new Pipe(network, to, from, protocol);
        out.opener = true;
        out.reverse = back;
        back.reverse = out;
        network.register(out);
        network.register(back);
        return out;
    }

    Pipe reverse() {
        return Check.notNull(reverse, "the way back");
    }

    String destination() {
        return to.name();
    }

    boolean isOpenedBetween(String node) {
        return opener && touches(node);
    }

    boolean touches(String node) {
        return from.name().equals(node) || to.name().equals(node);
    }

    /** Delivers nothing until {@link #release}, as when one route is congested and others are not. */
    void hold() {
        holds++;
    }

    void release() {
        holds--;
        wake();
    }

    void takeTraffic(Network.Traffic listener) {
        listener.onLink(to.name(), sent, resent);
        sent = 0;
        resent = 0;
    }

    boolean leadsToImpostor(SimEnv sender) {
        return sender.process.simulation.isImpostor(to, sender.config());
    }

    boolean isFull() {
        return full;
    }

    void deliverTo(SimLink<?, ?> link) {
        receiver = link;
    }

    void open() {
        add(Kind.OPEN, new byte[0]);
    }

    void send(byte[] message) {
        network.scheduler().observe(Arrays.hashCode(message));
        if (!network.omits(protocol, message)) {
            add(Kind.DATA, message);
        }
    }

    /** Ends this direction after what is in flight. */
    void close() {
        add(Kind.CLOSE, new byte[0]);
        ended = true;
    }

    /** Loses a tail of what is in flight. The far end hears of it only if this end's machine is still on. */
    void abort() {
        int survivors = network.drawSurvivors(packets.size());
        while (packets.size() > survivors) {
            Packet lost = packets.removeLast();
            queuedBytes -= lost.bytes().length;
            ended &= lost.kind() != Kind.CLOSE;
        }
        if (from.isPowered()) {
            close();
        }
    }

    void breakBothWays() {
        abort();
        reverse().abort();
    }

    /** Looks again at the first packet, which something may have been holding up. */
    void wake() {
        if (!awake && !packets.isEmpty()) {
            awake = true;
            long wait = packets.getFirst().arrival() - network.scheduler().now();
            network.scheduler().add(wait, this::deliverFirst);
        }
    }

    private void add(Kind kind, byte[] bytes) {
        if (!ended) {
            packets.add(
                    new Packet(kind, network.scheduler().now() + network.drawDelayNanos() + drawResendNanos(), bytes));
            queuedBytes += bytes.length;
            full |= queuedBytes > network.windowBytes();
            wake();
        }
    }

    /** A lost packet is sent again as by a kernel that can't be told to hurry, and holds up those behind it. */
    private long drawResendNanos() {
        sent++;
        long waited = 0;
        while (network.drawLoss(from, to)) {
            resent++;
            waited += waited + FIRST_RESEND_NANOS;
        }
        return waited;
    }

    private void deliverFirst() {
        awake = false;
        if (packets.isEmpty() || isStalled()) {
            return;
        }
        Packet packet = packets.remove();
        queuedBytes -= packet.bytes().length;
        wake();
        if (full && queuedBytes <= network.windowBytes() / 2) {
            full = false;
            if (reverse().receiver != null) {
                reverse().receiver.becameWritable();
            }
        }
        deliver(packet);
    }

    private void deliver(Packet packet) {
        if (packet.kind() == Kind.CLOSE) {
            network.forget(this);
        }
        SimProcess process = to.process();
        SimEnv.Server<?, ?> server = process == null ? null : process.servers.get(protocol);
        if (packet.kind() == Kind.OPEN
                && server != null
                && (!reverse().leadsToImpostor(server.env()) || MembershipRelay.isOnlyNews(protocol))) {
            SimLink.accept(server, reverse());
        } else if (receiver == null || !receiver.isOpen()) {
            reverse().close();
        } else if (packet.kind() == Kind.DATA) {
            receiver.receive(packet.bytes());
        } else {
            receiver.closedByPeer();
        }
    }

    private boolean isStalled() {
        SimProcess process = to.process();
        return holds > 0
                || !to.isPowered()
                || (process != null && process.isPaused())
                || (receiver != null && receiver.isOpen() && !receiver.isReading())
                || network.isCut(from, to);
    }
}
