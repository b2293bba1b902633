package io.freshet.gateway.net;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What is on its way to one client. It gathers in a buffer, which an idle connection doesn't have. */
public final class Output {
    private static final int FLUSH_BYTES = 64 << 10;
    private static final int FIRST_CAPACITY = 256;

    /** How long a closing connection waits for a client that has stopped reading. */
    private static final int LINGER_SECONDS = 30;

    private final Channel channel;
    private final Function<ByteBuf, Object> framing;
    private final Signal writable = new Signal();
    private @Nullable ByteBuf buffer;

    public Output(Channel channel) {
        this(channel, bytes -> bytes);
    }

    /** An output whose bytes {@code framing} turns into messages for the channel's encoders. */
    public Output(Channel channel, Function<ByteBuf, Object> framing) {
        this.channel = channel;
        this.framing = framing;
    }

    /** The buffer to append to. It is valid until the next flush. */
    public ByteBuf buffer() {
        return buffer(FIRST_CAPACITY);
    }

    public void write(byte[] bytes) {
        buffer(bytes.length).writeBytes(bytes);
    }

    private ByteBuf buffer(int capacity) {
        if (buffer == null) {
            buffer = channel.alloc().ioBuffer(capacity);
        }
        return buffer;
    }

    /** The bytes that have gathered since the last flush. */
    public int size() {
        return buffer == null ? 0 : buffer.writerIndex();
    }

    /** Takes back what was appended since the buffer had this size. */
    public byte[] cut(int size) {
        byte[] tail = new byte[size() - size];
        if (buffer != null) {
            buffer.getBytes(size, tail).writerIndex(size);
        }
        return tail;
    }

    public void flush() {
        ByteBuf full = buffer;
        buffer = null;
        if (full != null) {
            var _ = channel.writeAndFlush(framing.apply(full), channel.voidPromise());
        }
    }

    public boolean hasRoom() {
        return channel.isWritable();
    }

    /** Flushes if much has gathered, and completes when the client can take more. */
    public CompletableFuture<Done> room(Job job) {
        if (size() >= FLUSH_BYTES) {
            flush();
        }
        job.checkpoint();
        return channel.isWritable() ? Futures.done() : writable.await(job);
    }

    /** The channel's handler calls this when Netty says that the channel's writability has changed. */
    public void writabilityChanged() {
        if (channel.isWritable()) {
            // Netty may be in the middle of a flush, and would then ignore the next one.
            channel.eventLoop().execute(writable::fire);
        }
    }

    /** Sends what has gathered, and then closes the connection. */
    public void close() {
        ByteBuf last = buffer();
        buffer = null;
        var _ = channel.writeAndFlush(framing.apply(last)).addListener(ChannelFutureListener.CLOSE);
        if (channel.isOpen()) {
            var _ = channel.eventLoop().schedule(this::drop, LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void drop() {
        var _ = channel.close();
    }
}
