package io.freshet.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;

/** A connection whose socket a {@link Relay} holds. It is opened by being registered. */
final class RelayedChannel extends AbstractChannel {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final Trunk trunk;
    private final int number;
    private final Endpoint server;
    private final Runnable onClose;
    private boolean connected;
    private boolean closed;

    RelayedChannel(Trunk trunk, int number, Endpoint server, Runnable onClose) {
        super(trunk.channel());
        this.trunk = trunk;
        this.number = number;
        this.server = server;
        this.onClose = onClose;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Its listeners hear of the closing.
    void onFrame(Trunk.Kind kind, ByteBuf body) {
        switch (kind) {
            case OPEN -> {
                connected = true;
                pipeline().fireChannelActive();
            }
            case DATA -> pipeline().fireChannelRead(body.copy()).fireChannelReadComplete();
            case CLOSE, ECHO -> close();
        }
    }

    @Override
    protected void doRegister(ChannelPromise promise) {
        trunk.send(
                Trunk.Kind.OPEN,
                number,
                Unpooled.wrappedBuffer(server.toString().getBytes(UTF_8)));
        var _ = promise.setSuccess();
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer messages) {
        while (messages.current() instanceof ByteBuf bytes) {
            trunk.send(Trunk.Kind.DATA, number, bytes);
            messages.remove();
        }
    }

    @Override
    protected void doClose() {
        closed = true;
        onClose.run();
        trunk.send(Trunk.Kind.CLOSE, number);
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBeginRead() {}

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                var _ = promise.setFailure(new UnsupportedOperationException());
            }
        };
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return loop.equals(parent().eventLoop());
    }

    @Override
    protected SocketAddress localAddress0() {
        return parent().localAddress();
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return parent().remoteAddress();
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return !closed;
    }

    @Override
    public boolean isActive() {
        return connected && !closed;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }
}
