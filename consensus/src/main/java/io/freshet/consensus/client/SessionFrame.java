package io.freshet.consensus.client;

import io.freshet.runtime.net.Protocol;
import java.time.Duration;

/** What travels on a session's link. The client sends nothing before the member's {@link Welcome}. */
sealed interface SessionFrame {
    /** How often a leader shows that it is alive on a session that is otherwise quiet. */
    Duration HEARTBEAT = Duration.ofMillis(75);

    /** The member leads in this term, and the session has begun. A member that does not lead yet sends nothing. */
    record Welcome(long term) implements SessionFrame {}

    /** One message of the protocol that the session carries. */
    record Data(byte[] body) implements SessionFrame {}

    /** The sender is still there. */
    record Heartbeat() implements SessionFrame {}

    /** The client needs only one heartbeat in this many. */
    record Relax(int slowness) implements SessionFrame {}

    /** The protocol of the links that carry sessions of another. */
    static Protocol<SessionFrame, SessionFrame> carrying(Protocol<?, ?> protocol) {
        return Protocol.of(protocol.name() + "/leader", protocol.version(), SessionFrame.class, SessionFrame.class);
    }
}
