package io.freshet.worker.exchange;

import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.util.List;

/** What travels between two ranges of a run. */
sealed interface Message {
    Protocol<Message, Message> PROTOCOL = Protocol.of("exchange", 4, Message.class, Message.class);

    /** The first message each way. */
    @Tag(1)
    record Hello(int range, Routing routing) implements Message {}

    /** From range 0. */
    @Tag(2)
    record Release(Exchange.Steps steps) implements Message {}

    /** One stage's rows for each of the receiver's slices. It is sent even when empty, since that is how the receiver knows to go on. */
    @Tag(3)
    record Rows(List<byte[]> bySlice) implements Message {}

    /** To range 0. */
    @Tag(4)
    record Output(List<SliceOutput> pieces) implements Message {}
}
