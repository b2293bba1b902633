package io.freshet.runtime.real;

import io.freshet.runtime.net.Link;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Cuts a connection into frames: a four-byte length, then that many bytes. A stranger gets only small ones. */
final class Frames extends ByteToMessageDecoder {
    private static final int HANDSHAKE_BYTES = 4096;

    private int limit = HANDSHAKE_BYTES;

    static ByteBuf of(Channel channel, byte[] body) {
        return channel.alloc()
                .ioBuffer(Integer.BYTES + body.length)
                .writeInt(body.length)
                .writeBytes(body);
    }

    /** The peer has proved the secret. */
    static void trust(Channel channel) {
        Frames frames = channel.pipeline().get(Frames.class);
        // A peer that gave up during the handshake leaves a closed channel, which has no handlers.
        if (frames != null) {
            frames.limit = Link.MAX_MESSAGE_BYTES;
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> frames) {
        if (in.readableBytes() < Integer.BYTES) {
            return;
        }
        long length = in.getUnsignedInt(in.readerIndex());
        if (length > limit) {
            in.skipBytes(in.readableBytes());
            throw new TooLongFrameException("a frame of " + length + " bytes is over the limit of " + limit);
        }
        if (in.readableBytes() - Integer.BYTES >= length) {
            frames.add(in.skipBytes(Integer.BYTES).readRetainedSlice((int) length));
        }
    }
}
