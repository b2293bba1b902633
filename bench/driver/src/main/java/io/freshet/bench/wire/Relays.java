package io.freshet.bench.wire;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Latency;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A driver's way to its {@link Relay}s, which are dealt out to its loops. All timing stays on the driver's one clock. */
public final class Relays {
    private static final long ECHO_NANOS = 20 * Clock.MILLISECOND;

    private final List<InetSocketAddress> addresses;
    private final Latency roundTrips;
    private final Consumer<Throwable> onBroken;
    private final Map<EventLoop, ToRelay> trunks = new ConcurrentHashMap<>();
    private final AtomicInteger turn = new AtomicInteger();

    /** {@code roundTrips} gets the time that the driver's loops, the relays' and the way between them add to a request. */
    public Relays(List<InetSocketAddress> addresses, Latency roundTrips, Consumer<Throwable> onBroken) {
        this.addresses = List.copyOf(addresses);
        this.roundTrips = roundTrips;
        this.onBroken = onBroken;
    }

    /** A channel that connects when it is registered with this loop. Call it on the loop. */
    Channel newChannel(EventLoop loop, Endpoint server) {
        ToRelay trunk = trunks.computeIfAbsent(loop, this::connect);
        int number = ++trunk.lastConnection;
        RelayedChannel channel = new RelayedChannel(trunk, number, server, () -> trunk.connections.remove(number));
        trunk.connections.put(number, channel);
        return channel;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure to connect closes the channel.
    private ToRelay connect(EventLoop loop) {
        InetSocketAddress address = addresses.get(turn.getAndIncrement() % addresses.size());
        ToRelay trunk = new ToRelay();
        ChannelFactory<Channel> itsChannel = trunk::channel;
        new Bootstrap().group(loop).channelFactory(itsChannel).handler(trunk).connect(address);
        trunk.channel().closeFuture().addListener(_ -> {
            if (!loop.isShuttingDown()) {
                onBroken.accept(new IOException("the relay at %s:%d is not running, or has another cluster's file"
                        .formatted(address.getHostString(), address.getPort())));
            }
        });
        trunk.echoAt(Clock.now());
        return trunk;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a channel to close.
    private final class ToRelay extends Trunk {
        private final Int2ObjectMap<RelayedChannel> connections = new Int2ObjectOpenHashMap<>();
        private int lastConnection;

        ToRelay() {
            super(Loops.newChannel());
        }

        void echoAt(long due) {
            Loops.later(channel().eventLoop(), due - Clock.now(), () -> {
                send(Kind.ECHO, 0, Unpooled.copyLong(due));
                echoAt(due + ECHO_NANOS);
            });
        }

        @Override
        void onFrame(Kind kind, int number, ByteBuf body) {
            RelayedChannel connection = connections.get(number);
            if (kind == Kind.ECHO) {
                roundTrips.finished(body.readLong(), Clock.now());
            } else if (connection != null) {
                connection.onFrame(kind, body);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
