package io.freshet.worker.exchange;

import io.freshet.core.codec.Tag;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.disk.Lz4;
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

    /** Another message, compressed. An update's two rows are nearly alike, so rows shrink well. */
    @Tag(5)
    record Packed(int plainBytes, byte[] compressed) implements Message {
        /** A shorter message fits a packet or two as it is. */
        private static final int LEAST_BYTES = 2 << 10;

        /** Only huge rows make a longer one, and they would hold the loop. */
        private static final int MOST_BYTES = 8 << 20;

        static Message ifWorthIt(Message message) {
            long bytes = PROTOCOL.requests().lengthUpTo(message, MOST_BYTES);
            if (bytes < LEAST_BYTES || bytes >= MOST_BYTES) {
                return message;
            }
            byte[] plain = PROTOCOL.requests().encode(message);
            return new Packed(plain.length, Lz4.compress(Slice.of(plain)));
        }

        Message unpack() {
            return PROTOCOL.requests().decode(Lz4.decompress(compressed, plainBytes));
        }
    }
}
