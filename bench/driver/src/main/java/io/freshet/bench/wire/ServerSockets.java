package io.freshet.bench.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLException;

/** Connects sockets to servers of PostgreSQL's protocol, with TLS wherever it is offered. */
final class ServerSockets {
    /** A machine that loses power closes nothing, and by default a request to it would be waited for two hours. */
    private static final int KEEP_ALIVE_SECONDS = 10;

    static final int SSL_REQUEST = 80877103;

    private static final String LOOPBACK = "127.0.0.";

    /**
     * Past 14,000 connections from one address to one port, Linux takes 2 ms to find each a port. When a gateway failed, that kept
     * every loop from reading its other subscribers for a second.
     */
    private static final int CLIENT_ADDRESSES = 8;

    private ServerSockets() {}

    /**
     * The handler finds the channel active once a startup message may be sent. A failure to connect closes it.
     *
     * @param fromAnyAddress not for PostgreSQL, which by default admits only 127.0.0.1
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    static void connect(
            Channel socket, EventLoop loop, String host, int port, boolean fromAnyAddress, ChannelHandler handler) {
        ChannelFactory<Channel> itsChannel = () -> socket;
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channelFactory(itsChannel)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(Loops.keepAliveIdleOption(), KEEP_ALIVE_SECONDS);
        if (Epoll.isAvailable()) {
            bootstrap
                    .option(EpollChannelOption.TCP_KEEPINTVL, 1)
                    .option(EpollChannelOption.TCP_USER_TIMEOUT, 1500 * KEEP_ALIVE_SECONDS);
        }
        socket.pipeline().addLast(new TlsOffer());
        if (fromAnyAddress && Epoll.isAvailable() && host.equals(LOOPBACK + 1)) {
            bootstrap
                    .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
                    .localAddress(LOOPBACK + (1 + ThreadLocalRandom.current().nextInt(CLIENT_ADDRESSES)), 0);
        }
        bootstrap.handler(handler).connect(host, port);
    }

    private static final class TlsOffer extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
        public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(
                    context.alloc().ioBuffer().writeInt(2 * Integer.BYTES).writeInt(SSL_REQUEST),
                    context.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf answer) {
            if (answer.readByte() == 'S') {
                context.pipeline().addFirst(Tls.CONTEXT.newHandler(context.alloc()));
            }
            context.fireChannelActive().pipeline().remove(this);
        }
    }

    /** Made on first use. It takes any certificate: the cluster is the benchmark's own, and only the cost matters. */
    private static final class Tls {
        static final SslContext CONTEXT = create();

        private static SslContext create() {
            try {
                return SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .endpointIdentificationAlgorithm(null)
                        .build();
            } catch (SSLException e) {
                throw new IllegalStateException("every JDK has TLS", e);
            }
        }
    }
}
