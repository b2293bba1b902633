package io.freshet.gateway.session;

import io.freshet.gateway.net.Channels;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.wire.Backend;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;

/** A client's TCP connection, as {@link Presence} needs it. */
record ClientLine(Inbox inbox, UnattendedCommit commit) implements Presence.Line {
    @Override
    public boolean mayHideAClose() {
        return inbox.mayHideAClose();
    }

    @Override
    public boolean isCommitAhead() {
        return commit.isAhead();
    }

    @Override
    public long backlogBytes() {
        return inbox.backlogBytes();
    }

    @Override
    public long seenNanos() {
        return inbox.seenNanos();
    }

    @Override
    public void probe() {
        Channel channel = inbox.channel;
        // A client that closes with data unread resets the connection by itself.
        if (channel.isWritable()) {
            ByteBuf probe = channel.alloc().ioBuffer();
            Backend.parameterStatus(probe, Setting.SERVER_ENCODING.sqlName(), Setting.SERVER_ENCODING.initial());
            var _ = channel.writeAndFlush(probe, channel.voidPromise());
        }
    }

    @Override
    public boolean hasAcknowledgedAll() {
        return Channels.hasAcknowledgedAll(inbox.channel);
    }

    @Override
    public long roundTripNanos() {
        return Channels.roundTripNanos(inbox.channel);
    }
}
