package io.freshet.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Holds the sockets of drivers that are on other machines. The gateways meet one client for each, with its own packets
 * and its own TLS. It connects to nothing but the gateways that it was given.
 */
public final class Relay implements AutoCloseable {
    public static final int USUAL_PORT = 6540;

    private final Map<String, Endpoint> gateways;
    private final Loops loops = new Loops("relay", Runtime.getRuntime().availableProcessors());
    private final Channel listener;

    /** Listens on this port, or on a free one if it is 0. */
    public Relay(Collection<Endpoint> gateways, int port) {
        this.gateways = gateways.stream().collect(Collectors.toMap(Endpoint::toString, gateway -> gateway));
        this.listener = new ServerBootstrap()
                .group(loops.group())
                .channel(Loops.listenerType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new ToDriver(channel));
                    }
                })
                .bind(port)
                .syncUninterruptibly()
                .channel();
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public void awaitClose() {
        listener.closeFuture().syncUninterruptibly();
    }

    @Override
    public void close() {
        loops.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a channel to close.
    private final class ToDriver extends Trunk {
        private final Int2ObjectMap<Channel> sockets = new Int2ObjectOpenHashMap<>();

        ToDriver(Channel channel) {
            super(channel);
        }

        @Override
        void onFrame(Kind kind, int connection, ByteBuf body) {
            Channel socket = sockets.get(connection);
            switch (kind) {
                case OPEN -> open(connection, body.toString(UTF_8));
                case ECHO -> send(kind, connection, body);
                case DATA -> {
                    if (socket != null) {
                        socket.writeAndFlush(body.copy(), socket.voidPromise());
                    }
                }
                case CLOSE -> {
                    if (socket != null) {
                        socket.close();
                    }
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            List.copyOf(sockets.values()).forEach(Channel::close);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void open(int connection, String address) {
            Endpoint gateway = gateways.get(address);
            if (gateway == null) {
                channel().close();
                return;
            }
            Channel socket = Loops.newChannel();
            sockets.put(connection, socket);
            ServerSockets.connect(
                    socket, channel().eventLoop(), gateway.host(), gateway.port(), true, new Answers(connection));
            socket.closeFuture().addListener(_ -> {
                sockets.remove(connection);
                send(Kind.CLOSE, connection);
            });
        }

        private final class Answers extends SimpleChannelInboundHandler<ByteBuf> {
            private final int connection;

            Answers(int connection) {
                this.connection = connection;
            }

            @Override
            public void channelActive(ChannelHandlerContext context) {
                send(Kind.OPEN, connection);
            }

            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                send(Kind.DATA, connection, bytes);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        }
    }
}
