package io.freshet.bench.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of the socket between a driver's loop and a relay, which carries the bytes of many connections. */
abstract class Trunk extends ByteToMessageDecoder {
    /** What a frame says of its connection. */
    enum Kind {
        /** To the relay: connect to the server that is named. From it: the server is ready for a startup message. */
        OPEN,
        DATA,
        CLOSE,
        /** Belongs to no connection, and is sent back as it is. */
        ECHO
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

    /** Frames gather for this long, since the point of a trunk is to need few packets. */
    private static final long GATHER_NANOS = 1_000_000;

    private final Channel channel;
    private @Nullable ByteBuf gathered;

    Trunk(Channel channel) {
        this.channel = channel;
    }

    /** The body is valid only during the call. */
    abstract void onFrame(Kind kind, int connection, ByteBuf body);

    final Channel channel() {
        return channel;
    }

    final void send(Kind kind, int connection) {
        send(kind, connection, Unpooled.EMPTY_BUFFER);
    }

    /** Copies the body. */
    @SuppressWarnings("EnumOrdinal") // Both ends are of one build.
    final void send(Kind kind, int connection, ByteBuf body) {
        if (gathered == null) {
            gathered = channel.alloc().ioBuffer(16 << 10);
            Loops.later(channel.eventLoop(), GATHER_NANOS, this::flush);
        }
        gathered.writeByte(kind.ordinal())
                .writeInt(connection)
                .writeInt(body.readableBytes())
                .writeBytes(body);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        flush();
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        while (in.readableBytes() >= HEADER_BYTES
                && in.readableBytes() - HEADER_BYTES >= in.getInt(in.readerIndex() + 1 + Integer.BYTES)) {
            onFrame(KINDS[in.readByte()], in.readInt(), in.readSlice(in.readInt()));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    private void flush() {
        if (gathered != null && channel.isActive()) {
            ByteBuf frames = gathered;
            gathered = null;
            channel.writeAndFlush(frames, channel.voidPromise());
        }
    }
}
