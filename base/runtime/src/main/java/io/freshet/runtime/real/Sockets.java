package io.freshet.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The kind of socket that {@link NettyEnv}'s loops take: epoll where there is epoll, and otherwise the JDK's. */
public final class Sockets {
    static final WriteBufferWaterMark WINDOW = new WriteBufferWaterMark(2 << 20, 4 << 20);

    private Sockets() {}

    /** The class of listening sockets. */
    public static Class<? extends ServerSocketChannel> serverChannel() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** The class of connecting sockets. */
    public static Class<? extends SocketChannel> clientChannel() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    static IoHandlerFactory ioHandler() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Sets up a connection between nodes. Keep-alives close one whose far machine has vanished. */
    static void configureLink(Channel channel) {
        ChannelConfig config = channel.config();
        config.setWriteBufferWaterMark(WINDOW);
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, 10);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, 5);
            config.setOption(EpollChannelOption.TCP_KEEPCNT, 6);
            Resends.hasten(channel);
        }
    }
}
