package io.freshet.gateway.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a socket past Netty's pipeline and queue, which cost a third as much as the system call. A buffer that the kernel has
 * taken whole serves the loop's next client, while it is still in the cache. A channel closes only on its loop, which is where
 * this runs, so the socket's number can't have passed to another.
 */
final class PlainSocket {
    private static final int MOST_SPARE_BYTES = 8 << 10;
    private static final FastThreadLocal<@Nullable ByteBuf> SPARE = new FastThreadLocal<>();

    private final Socket socket;
    private final ChannelOutboundBuffer queue;

    private PlainSocket(Socket socket, ChannelOutboundBuffer queue) {
        this.socket = socket;
        this.queue = queue;
    }

    /** Null if the channel is encrypted, closed or not a native one. */
    static @Nullable PlainSocket of(Channel channel) {
        return channel instanceof UnixChannel unix
                        && unix.fd() instanceof Socket socket
                        && channel.pipeline().get(SslHandler.class) == null
                        && channel.isOpen()
                ? new PlainSocket(socket, channel.unsafe().outboundBuffer())
                : null;
    }

    /** An empty buffer, if this thread has one to spare. */
    static @Nullable ByteBuf takeSpare() {
        return SPARE.getAndSet(null);
    }

    /** Sends as much as the socket takes now, unless earlier bytes are waiting. If that was all, it keeps the buffer and says so. */
    boolean send(ByteBuf bytes) {
        if (!bytes.hasMemoryAddress() || queue.totalPendingWriteBytes() > 0 || !socket.isOpen()) {
            return false;
        }
        try {
            bytes.skipBytes(socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
        } catch (IOException _) {
            // Netty's own write fails in turn, and closes the channel.
            return false;
        }
        if (bytes.isReadable()) {
            return false;
        }
        ByteBuf unwanted = bytes.capacity() > MOST_SPARE_BYTES ? bytes : SPARE.getAndSet(bytes.clear());
        if (unwanted != null) {
            unwanted.release();
        }
        return true;
    }
}
