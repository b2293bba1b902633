package io.freshet.worker.exchange;

import io.freshet.core.Moment;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import io.freshet.store.publish.RangeOutput;
import java.util.List;

/** What travels between two ranges of a run. */
sealed interface Message {
    Protocol<Message, Message> PROTOCOL = Protocol.of("exchange", 3, Message.class, Message.class);

    /** The first message each way. */
    @Tag(1)
    record Hello(int range, Routing routing) implements Message {}

    /** From a parent: the steps that range 0 has released, whether the run then held its leases, and whether to save after the last. */
    @Tag(2)
    record Steps(List<Moment> moments, boolean leased, boolean saves) implements Message {}

    /**
     * One hop of one stage. It is sent even when empty, since that is how the receiver knows to go on.
     *
     * @param rows for the receiver, and then for each range that its later hops reach, nearest first
     */
    @Tag(3)
    record Hop(List<byte[]> rows) implements Message {}

    /** From a child: output of its own and of the ranges below it. */
    @Tag(4)
    record Output(RangeOutput piece) implements Message {}
}
