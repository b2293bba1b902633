package io.freshet.gateway.net;

import io.freshet.runtime.Env;
import io.freshet.runtime.real.NettyEnv;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Moves clients' channels between loops, and deals with those that may be moving. */
public final class Channels {
    /** Linux's number for the state of a connection that neither end has closed. */
    private static final int TCP_ESTABLISHED = 1;

    /** Where a channel with no kernel behind it may put its {@link #inputAgeNanos}. */
    public static final AttributeKey<Long> INPUT_AGE = AttributeKey.valueOf("input-age");

    private Channels() {}

    /** For how long at least this machine has had the latest input. */
    public static long inputAgeNanos(Channel channel) {
        if (channel.isOpen() && channel instanceof EpollSocketChannel socket) {
            return TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv());
        }
        return Objects.requireNonNullElse(channel.attr(INPUT_AGE).get(), 0L);
    }

    /** Whether the far end is open and has acknowledged all that it was sent. Without epoll, only whether this end is open. */
    public static boolean hasAcknowledgedAll(Channel channel) {
        if (channel.isOpen() && channel instanceof EpollSocketChannel socket) {
            EpollTcpInfo connection = socket.tcpInfo();
            return connection.state() == TCP_ESTABLISHED && connection.unacked() == 0;
        }
        return channel.isOpen();
    }

    /** The kernel's estimate of a slow round trip. Without epoll, 0. */
    public static long roundTripNanos(Channel channel) {
        if (channel.isOpen() && channel instanceof EpollSocketChannel socket) {
            EpollTcpInfo connection = socket.tcpInfo();
            return TimeUnit.MICROSECONDS.toNanos(connection.rtt() + 4 * connection.rttvar());
        }
        return 0;
    }

    /**
     * Hands a channel to another loop. Call it on the channel's own. Until one of the callbacks runs, its handlers may
     * still be given what was read.
     *
     * @param arrived runs on the new loop, ahead of anything that is read there
     * @param stayed runs on this loop instead, if the channel has closed
     */
    public static void move(Channel channel, Env target, Runnable arrived, Runnable stayed) {
        var _ = channel.deregister().addListener(_ -> {
            if (!channel.isOpen()) {
                stayed.run();
                return;
            }
            ChannelPromise registered = channel.newPromise().addListener(_ -> {
                // The old loop was the one that waited for room in the socket.
                channel.flush();
                arrived.run();
            });
            var _ = ((NettyEnv) target).eventLoop().register(registered);
        });
    }

    /** Acts on a channel from any thread, on the loop that has it by then. */
    static void onItsLoop(Channel channel, Consumer<Channel> action) {
        if (channel.eventLoop().inEventLoop()) {
            action.accept(channel);
        } else {
            channel.eventLoop().execute(() -> onItsLoop(channel, action));
        }
    }
}
