package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftEngine;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells the other members, from a loop of its own, that this one is silent only because it is computing. A successor would
 * start the same work again. A member that is paused, cut off or blocked by its disk sends nothing, and is replaced as soon as ever.
 */
final class BusySignal {
    private static final Protocol<PeerMessage, PeerMessage> PROTOCOL =
            Protocol.of("consensus-busy", 1, PeerMessage.class, PeerMessage.class);

    private static final long LATE_NANOS = RaftEngine.BEAT.multipliedBy(2).toNanos();
    /** A turn that has lasted this long may never end. */
    private static final long LONGEST_NANOS = Duration.ofSeconds(5).toNanos();
    /** Links are opened ahead of their use, since a handshake can take long just when they are needed. */
    private static final int LOOKS_PER_RECONNECT = 20;

    private final Env env;
    private final Roster roster;
    private final Map<String, Link<PeerMessage>> links = new HashMap<>();
    private volatile long beatNanos;
    private long cpuNanos;
    private long looks;

    BusySignal(Env env, Roster roster, Peers.Listener listener) {
        this.env = env;
        this.roster = roster;
        this.beatNanos = env.nanoTime();
        env.network().serve(PROTOCOL, link -> message -> {
            if (roster.listedPeers().contains(link.peer())) {
                listener.onMessage(link.peer(), message);
            }
        });
        env.cpuClock().ifPresent(cpu -> {
            Env own = env.fork("busy-signal");
            own.execute(() -> own.every(RaftEngine.BEAT, () -> look(own, cpu)));
        });
    }

    /** The member's loop has had the time to speak for itself. */
    void onBeat() {
        beatNanos = env.nanoTime();
    }

    private void look(Env own, LongSupplier cpu) {

        long silentNanos = own.nanoTime() - beatNanos;
        long before = cpuNanos;
        cpuNanos = cpu.getAsLong();
        if (silentNanos > LATE_NANOS && silentNanos < LONGEST_NANOS && cpuNanos > before) {
            roster.listedPeers().forEach(member -> linkTo(member, own).send(new PeerMessage.Busy()));
        } else if (looks++ % LOOKS_PER_RECONNECT == 0) {
            roster.listedPeers().forEach(member -> linkTo(member, own));
        }
    }

    private Link<PeerMessage> linkTo(String member, Env own) {
        Link<PeerMessage> link = links.get(member);
        if (link == null || !link.isOpen()) {
            link = own.network().connect(member, PROTOCOL, _ -> {});
            links.put(member, link);
        }
        return link;
    }
}
