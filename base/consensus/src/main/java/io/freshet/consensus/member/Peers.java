package io.freshet.consensus.member;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Protocol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A member's links to the others. Each sends on the links that it opened. Messages may be lost. */
final class Peers {
    private static final Protocol<PeerMessage, PeerMessage> PROTOCOL =
            Protocol.of(ReplicatedGroup.PEERS_PROTOCOL, 1, PeerMessage.class, PeerMessage.class);

    // After a long cut TCP retries only rarely, and a new connection gets through sooner.
    private static final int STUCK_BEATS = 60;

    /** Hears the other members. */
    interface Listener {
        void onMessage(String member, PeerMessage message);

        /** The member's link to this one has closed. */
        void onLinkLost(String member);

        /** What each new link starts with. */
        PeerMessage greeting();
    }

    private final Env env;
    private final Roster roster;
    private final Listener listener;
    private final Map<String, Link<PeerMessage>> outgoing = new HashMap<>();
    private final Map<String, Link<PeerMessage>> incoming = new HashMap<>();
    private final Map<String, Integer> unansweredBeats = new HashMap<>();
    private final Set<String> interrupted = new HashSet<>();

    Peers(Env env, Roster roster, Listener listener) {
        this.env = env;
        this.roster = roster;
        this.listener = listener;
        env.network().serve(PROTOCOL, this::accept);
    }

    /** Those that count in this member's majorities. */
    List<String> names() {
        return roster.votingPeers();
    }

    /** Whether the member's link to this one is open. */
    boolean isLinked(String member) {
        Link<PeerMessage> link = incoming.get(member);
        return link != null && link.isOpen();
    }

    /** Opens the links that have closed or seem stuck. Called every beat. */
    void reconnect() {
        for (String name : roster.listedPeers()) {
            Link<PeerMessage> link = outgoing.get(name);
            Integer beats = unansweredBeats.computeIfPresent(name, (_, count) -> count + 1);
            if (link != null && beats != null && beats > STUCK_BEATS) {
                link.close();
                unansweredBeats.remove(name);
            }
            if (link == null || !link.isOpen()) {
                Link<PeerMessage> opened = env.network().connect(name, PROTOCOL, _ -> {});
                opened.send(listener.greeting());
                outgoing.put(name, opened);
                interrupted.add(name);
            }
        }
    }

    /** Sends the greeting again, however full the links are. */
    void greet() {
        roster.listedPeers().stream()
                .map(outgoing::get)
                .filter(Objects::nonNull)
                .forEach(link -> link.send(listener.greeting()));
    }

    /** Sends the message, or drops it if the link is closed or full, so that a silent member costs bounded memory. */
    void send(String member, PeerMessage message) {
        Link<PeerMessage> link = outgoing.get(member);
        if (link != null && link.isWritable()) {
            link.send(message);
        } else {
            interrupted.add(member);
        }
    }

    /** Sends a message that a healthy member answers. */
    void ask(String member, PeerMessage message) {
        unansweredBeats.putIfAbsent(member, 0);
        send(member, message);
    }

    /** Whether a message to or from this member may have been lost since this was last asked. */
    boolean takeInterruption(String member) {
        return interrupted.remove(member);
    }

    private Link.Listener<PeerMessage> accept(Link<PeerMessage> link) {
        String member = link.peer();
        if (!roster.listedPeers().contains(member)) {
            link.close();
            return _ -> {};
        }
        // What a member sent before it restarted must not arrive after it has been told where the others are.
        Link<PeerMessage> earlier = incoming.put(member, link);
        if (earlier != null) {
            earlier.close();
        }
        interrupted.add(member);
        return new Link.Listener<>() {
            @Override
            public void onMessage(PeerMessage message) {
                unansweredBeats.remove(member);
                listener.onMessage(member, message);
            }

            @Override
            public void onClosed() {
                listener.onLinkLost(member);
            }
        };
    }
}
