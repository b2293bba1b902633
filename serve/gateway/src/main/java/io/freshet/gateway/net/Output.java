package io.freshet.gateway.net;

import io.freshet.core.row.RowReader;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.freshet.gateway.limit.Claim;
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
    private static final int BIG_ROW_BYTES = 128 << 10;
    private static final long MOST_HELD_BYTES = Math.min(16 << 20, Claim.SHARED_BYTES / 32);
    private static final int FIRST_CAPACITY = 256;

    /** How long a closing connection waits for a client that has stopped reading. */
    private static final int LINGER_SECONDS = 30;

    private final Channel channel;
    private final Function<ByteBuf, Object> framing;
    private final Signal writable = new Signal();
    private @Nullable ByteBuf buffer;
    private @Nullable PlainSocket socket;
    private long flushes;
    private boolean holding;

    /** For the big rows that the client has yet to take, and for the full buffers of one that has stopped reading. */
    private @Nullable Claim unsent;

    public Output(Channel channel) {
        this(channel, bytes -> bytes);
    }

    /** An output whose bytes {@code framing} turns into messages for the channel's encoders. */
    public Output(Channel channel, Function<ByteBuf, Object> framing) {
        this.channel = channel;
        this.framing = framing;
    }

    /** Says that the bytes need no framing, and that TLS has begun if it ever will. */
    public void sendDirectlyIfPlain() {
        socket = PlainSocket.of(channel);
    }

    /** The buffer to append to. It is valid until the next flush. */
    public ByteBuf buffer() {
        return buffer(FIRST_CAPACITY);
    }

    /** Like {@link #buffer()}, for this many columns of a row. It fails if they are big and the gateway has no room. */
    public ByteBuf bufferFor(RowReader row, int columns) {
        int bytes = row.start(columns) - row.start(0);
        if (bytes >= BIG_ROW_BYTES) {
            // As text a value may be twice as long.
            unsent().add(2L * bytes);
        }
        return buffer();
    }

    /** Appends the rest of a message that has been begun. If the gateway has no room for it, the client is cut off. */
    public void finishMessage(byte[] message, int from) {
        if (channel.isActive() && unsent().tryResize(message.length - from)) {
            buffer().writeBytes(message, from, message.length - from);
        } else {
            drop();
        }
    }

    private Claim unsent() {
        if (unsent == null) {
            Claim claim = new Claim();
            var _ = channel.closeFuture().addListener(_ -> claim.close());
            unsent = claim;
        }
        return unsent;
    }

    private void releaseIfSent() {
        if (unsent != null && buffer == null && channel.isWritable()) {
            unsent.release();
        }
    }

    public void write(byte[] bytes) {
        write(bytes, 0);
    }

    public void write(byte[] bytes, int from) {
        buffer(bytes.length - from).writeBytes(bytes, from, bytes.length - from);
    }

    private ByteBuf buffer(int capacity) {
        if (buffer == null) {
            ByteBuf spare = socket == null ? null : PlainSocket.takeSpare();
            buffer = spare != null ? spare : channel.alloc().ioBuffer(capacity);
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
            flushes++;
            holding = false;
            if (socket == null || !socket.send(full)) {
                var _ = channel.writeAndFlush(framing.apply(full), channel.voidPromise());
            }
            releaseIfSent();
        }
    }

    /** How often something has been sent. While this stays the same, everything can still be taken back. */
    public long flushes() {
        return flushes;
    }

    /** Until the next flush, lets much more gather before {@link #room} sends it. */
    public void hold() {
        holding = true;
    }

    public boolean hasRoom() {
        return channel.isWritable();
    }

    /** Flushes if much has gathered, and completes when the client can take more. */
    public CompletableFuture<Done> room(Job job) {
        if (size() >= FLUSH_BYTES && !(holding && size() < MOST_HELD_BYTES && unsent().tryGrowTo(2L * size()))) {
            flush();
        }
        job.checkpoint();
        if (channel.isWritable()) {
            return Futures.done();
        }
        unsent().growTo(Claim.SMALL_BYTES);
        return writable.await(job);
    }

    /** The channel's handler calls this when Netty says that the channel's writability has changed. */
    public void writabilityChanged() {
        if (channel.isWritable()) {
            releaseIfSent();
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
