package io.freshet.consensus.client;

import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What travels on a session's link. The client sends nothing before the member's {@link Welcome}. */
sealed interface SessionFrame {
    /** How often a leader shows that it is alive on a session that is otherwise quiet. */
    Duration HEARTBEAT = Duration.ofMillis(75);

    /** The member leads in this term, and the session has begun. A member that does not lead yet sends only its {@link Greeting}. */
    @Tag(1)
    record Welcome(long term) implements SessionFrame {}

    /** One message of the protocol that the session carries. */
    @Tag(2)
    record Data(byte[] body) implements SessionFrame {}

    /** The sender is still there. */
    @Tag(3)
    record Heartbeat() implements SessionFrame {}

    /** The client needs only one heartbeat in this many. */
    @Tag(4)
    record Relax(int slowness) implements SessionFrame {}

    /** Starts a writer's session, and ends its earlier ones, so that nothing still on its way in them can run later. */
    @Tag(5)
    record Identify(long writer, long session) implements SessionFrame {}

    /** The leader's monotonic clock, which a writer gets with every beat. */
    @Tag(6)
    record Reading(long nanos) implements SessionFrame {}

    /** The writer has had this {@link Reading}, and still wants every commit that it has not taken back. */
    @Tag(7)
    record Renew(long nanos) implements SessionFrame {}

    /** What a member sends first on every link. {@code run} differs after each restart. */
    @Tag(8)
    record Greeting(long run) implements SessionFrame {}

    /** The protocol of the links that carry sessions of another. */
    static Protocol<SessionFrame, SessionFrame> carrying(Protocol<?, ?> protocol) {
        return Protocol.of(protocol.name() + "/leader", protocol.version(), SessionFrame.class, SessionFrame.class);
    }

    /** The leader is about to hand over, so the client should be waiting on the other members. */
    @Tag(9)
    record Leaving() implements SessionFrame {}

    /** No later message rests on more of the log than this bookmark, until the next such frame. */
    @Tag(10)
    record Reached(
            long reign, long index, @Since(8) @Nullable Long life) implements SessionFrame {}
}
