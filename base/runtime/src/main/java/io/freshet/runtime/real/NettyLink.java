package io.freshet.runtime.real;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.config.LinkVersion;
import io.freshet.runtime.config.VersionException;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a TCP link. Outgoing messages wait here until the handshake is done, and incoming ones while the listener
 * is not reading. An injected cut holds up both, so it works even if the other end knows nothing of it.
 *
 * @param <O> what this end sends
 * @param <I> what it receives
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is reported.
final class NettyLink<O, I> implements Link<O> {
    private static final Logger LOG = LoggerFactory.getLogger(NettyLink.class);
    private static final Duration LINGER = Duration.ofSeconds(10);
    private static final int EARLY_FLUSH_BYTES = 256 << 10;

    private final NettyEnv env;
    private final String peer;
    private final Codec<O> outgoing;
    private final Codec<I> incoming;
    private final boolean immuneToCuts;
    private final LinkVersion version;
    private final Queue<byte[]> unsent = new ArrayDeque<>();
    private final Queue<Runnable> undelivered = new ArrayDeque<>();
    private Listener<I> listener = _ -> {};
    private @Nullable Channel channel;
    private long unsentBytes;
    private long writes;
    private long writtenBytes;
    private long resendsTold;
    private int lossPercent;
    private boolean open = true;
    private boolean established;
    private boolean reading = true;
    private boolean cut;
    private boolean full;
    private boolean flushScheduled;

    NettyLink(NettyEnv env, String peer, Codec<O> outgoing, Codec<I> incoming, boolean immuneToCuts) {
        this.env = env;
        this.peer = peer;
        this.outgoing = outgoing;
        this.incoming = incoming;
        this.immuneToCuts = immuneToCuts;
        this.version = new LinkVersion(env.current().version(), this::queue);
    }

    @Override
    public String peer() {
        return peer;
    }

    @Override
    public void send(O message) {
        Check.that(env.inLoop(), "a link to %s was used off its loop", peer);
        if (!open) {
            return;
        }
        byte[] body = outgoing.encode(message);
        Check.that(body.length <= MAX_MESSAGE_BYTES, "a message to %s is too big", peer);
        version.send(body);
        if (unsentBytes >= EARLY_FLUSH_BYTES) {
            flush();
        } else if (!flushScheduled) {
            flushScheduled = true;
            env.atEndOfTurn(() -> {
                flushScheduled = false;
                flush();
            });
        }
    }

    private void queue(byte[] frame) {
        unsent.add(frame);
        unsentBytes += Integer.BYTES + frame.length;
    }

    @Override
    public boolean isWritable() {
        return open && !full;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void setReading(boolean wanted) {
        if (reading != wanted) {
            reading = wanted;
            adjustReading();
        }
    }

    @Override
    public void close() {
        if (!end()) {
            return;
        }
        if (established) {
            hangUp();
        } else if (unsent.isEmpty()) {
            channel().close();
        }
        env.schedule(LINGER, channel()::close);
    }

    void listen(Listener<I> newListener) {
        listener = newListener;
    }

    void attach(Channel newChannel, boolean isCut) {
        channel = newChannel;
        cut = isCut && !immuneToCuts;
        newChannel.closeFuture().addListener(_ -> env.execute(() -> deliver(this::closedByPeer)));
    }

    /** The handshake is done. */
    void establish() {
        established = true;
        Frames.trust(channel());
        channel().pipeline().addLast(new Reader());
        if (open) {
            flush();
            adjustReading();
        } else {
            hangUp();
        }
    }

    /** Breaks the connection, as a failure of the network would. */
    void sever() {
        channel().close();
    }

    void setCut(boolean isCut) {
        cut = isCut && !immuneToCuts;
        flush();
        adjustReading();
    }

    /** The kernel's count of packets is not within Netty's reach, so it is worked out from the writes. */
    void takeTraffic(Network.Traffic listener) {
        if (writes > 0 && channel instanceof EpollSocketChannel socket && socket.isActive()) {
            EpollTcpInfo tcp = socket.tcpInfo();
            listener.onLink(peer, writes + writtenBytes / Math.max(1, tcp.sndMss()), tcp.totalRetrans() - resendsTold);
            resendsTold = tcp.totalRetrans();
            writes = 0;
            writtenBytes = 0;
        }
    }

    void setLoss(int percent) {
        if (percent != lossPercent && !immuneToCuts && channel().isOpen()) {
            lossPercent = percent;
            PacketLoss.set(channel(), percent);
        }
    }

    /** Runs an event of this link now or, if it is held up, in its turn. */
    void deliver(Runnable event) {
        if (open) {
            undelivered.add(event);
            drain();
        }
    }

    private void drain() {
        while (open && reading && !cut && channel != null && !undelivered.isEmpty()) {
            env.run(undelivered.remove());
        }
    }

    private void adjustReading() {
        if (open && established) {
            channel().config().setAutoRead(reading && !cut);
        }
        if (!undelivered.isEmpty()) {
            env.execute(this::drain);
        }
    }

    // All of a turn's messages go out in one buffer, and so in one system call.
    @Override
    public void flush() {
        if (established && !cut && !unsent.isEmpty()) {
            ByteBuf frames = channel().alloc().ioBuffer(Math.toIntExact(unsentBytes));
            for (byte[] body; (body = unsent.poll()) != null; ) {
                frames.writeInt(body.length).writeBytes(body);
            }
            writes++;
            writtenBytes += unsentBytes;
            unsentBytes = 0;
            channel().writeAndFlush(frames);
        }
        checkRoom();
    }

    private void checkRoom() {
        boolean wasFull = full;
        full = unsentBytes > Sockets.WINDOW.high() || (established && !channel().isWritable());
        if (wasFull && !full) {
            env.execute(() -> {
                if (isWritable()) {
                    listener.onWritable();
                }
            });
        }
    }

    // Closing a socket that has unread input resets the connection and can lose what was sent. So only the output is
    // shut, and input is read and dropped until the peer closes too.
    private void hangUp() {
        flush();
        channel().config().setAutoRead(true);
        channel().writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel()).shutdownOutput());
    }

    private void closedByPeer() {
        end();
        listener.onClosed();
    }

    private boolean end() {
        boolean wasOpen = open;
        open = false;
        undelivered.clear();
        env.links().forget(this);
        return wasOpen;
    }

    private Channel channel() {
        return Check.notNull(channel, "the link's channel");
    }

    private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            if (!open) {
                return;
            }
            if (!frame.isReadable()) {
                version.marked();
            } else if (version.isPeerTooOld()) {
                throw new IllegalStateException("it speaks a cluster version that this build no longer does");
            } else {
                I message = incoming.decode(frame.nioBuffer());
                deliver(() -> listener.onMessage(message));
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            checkRoom();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof Error error) {
                env.run(() -> {
                    throw error;
                });
            } else if (cause instanceof VersionException || cause instanceof DiskException) {
                env.run(() -> {
                    throw (RuntimeException) cause;
                });
            } else if (!(cause instanceof IOException)) {
                LOG.warn(
                        "Closing the link to {}, which sent something unreadable. Check that both run the same version.",
                        peer,
                        cause);
            }
            // Frames that were read along with a bad one must not be delivered after the gap.
            deliver(NettyLink.this::closedByPeer);
            context.close();
        }
    }
}
