package io.freshet.gateway.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;

/** Moves clients' channels between loops, and deals with those that may be moving. */
public final class Channels {
    private Channels() {}

    /**
     * Hands a channel to another loop. Call it on the channel's own. Until one of the callbacks runs, its handlers may
     * still be given what was read.
     *
     * @param arrived runs on the new loop, ahead of anything that is read there
     * @param stayed runs on this loop instead, if the channel has closed
     */
    public static void move(Channel channel, EventLoop target, Runnable arrived, Runnable stayed) {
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
            var _ = target.register(registered);
        });
    }

    /** Closes a channel from any thread, on the loop that has it by then. */
    static void close(Channel channel) {
        if (channel.eventLoop().inEventLoop()) {
            var _ = channel.close();
        } else {
            channel.eventLoop().execute(() -> close(channel));
        }
    }
}
