package io.freshet.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Frames messages, and sends several in one write. */
final class Outbox {
    private static final int PROTOCOL_3_0 = 3 << 16;

    private final Channel channel;
    private @Nullable ByteBuf buffer;
    private int lengthAt;

    Outbox(Channel channel) {
        this.channel = channel;
    }

    void startup(String user, String database) {
        lengthAt = 0;
        buffer().writeInt(0).writeInt(PROTOCOL_3_0);
        string("user")
                .string(user)
                .string("database")
                .string(database)
                .string("")
                .end();
    }

    Outbox begin(char type) {
        lengthAt = buffer().writeByte(type).writerIndex();
        return int32(0);
    }

    /** Text that ends in a zero byte. */
    Outbox string(String text) {
        bytes(text).buffer().writeByte(0);
        return this;
    }

    /** Text after its length, or a null. */
    Outbox value(@Nullable CharSequence text) {
        int at = buffer().writerIndex();
        int32(-1);
        if (text != null) {
            buffer().setInt(at, buffer().writeCharSequence(text, UTF_8));
        }
        return this;
    }

    Outbox bytes(String text) {
        buffer().writeCharSequence(text, UTF_8);
        return this;
    }

    Outbox int16(int value) {
        buffer().writeShort(value);
        return this;
    }

    Outbox int32(int value) {
        buffer().writeInt(value);
        return this;
    }

    Outbox end() {
        buffer().setInt(lengthAt, buffer().writerIndex() - lengthAt);
        return this;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    void flush() {
        ByteBuf messages = buffer();
        buffer = null;
        channel.writeAndFlush(messages, channel.voidPromise());
    }

    private ByteBuf buffer() {
        if (buffer == null) {
            buffer = channel.alloc().ioBuffer(512);
        }
        return buffer;
    }
}
