package io.freshet.runtime.roll;

import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.util.List;

/** What is said to the keepers of the roll. Injected cuts apply to it, so a node that is cut off falls silent. */
final class RollCall {
    static final Protocol<Request, Reply> PROTOCOL = Protocol.of("roll", 1, Request.class, Reply.class);

    private RollCall() {}

    sealed interface Request {}

    /** The caller's heartbeat. */
    @Tag(1)
    record Present(Vitals vitals) implements Request {}

    @Tag(2)
    record GetRoll() implements Request {}

    /** @param entries none in the answer to a heartbeat */
    record Reply(List<Entry> entries) {}

    record Entry(String node, long ageNanos, Vitals vitals) {}
}
