package io.freshet.gateway.net;

import io.freshet.gateway.limit.ConnectionLimit;
import io.freshet.runtime.real.NettyEnv;
import io.freshet.runtime.real.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts clients on one port, and deals them out to the loops in turn. */
public final class Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

    /** Every subscriber of a failed gateway may arrive at once. The kernel caps this at its own limit. */
    private static final int BACKLOG = 32_768;

    public static final Duration DRAIN_TIME = Duration.ofSeconds(10);
    /** How long a client that is being let go has to come to the end of a transaction. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final AttributeKey<Boolean> DISMISSED = AttributeKey.valueOf("dismissed");
    private static final WriteBufferWaterMark WATER_MARKS = new WriteBufferWaterMark(64 << 10, 256 << 10);

    /** A loop, and what adds the handlers of a new connection on it. */
    public record Server(NettyEnv loop, Consumer<Channel> setUp) {}

    private final List<Server> servers;
    private final List<Arrivals> arrivals;
    private final AtomicInteger connections;
    private final long mostConnections;
    private final ChannelFuture bound;
    private final Set<Channel> clients = ConcurrentHashMap.newKeySet();
    private final NettyEnv env;
    private boolean draining;
    private boolean shedding;
    private int next;

    /** Starts to listen. If the port can't be had, the node stops. */
    public Listener(NettyEnv env, int port, List<Server> servers, AtomicInteger connections) {
        this.servers = List.copyOf(servers);
        this.arrivals =
                servers.stream().map(server -> new Arrivals(server.loop)).toList();
        this.connections = connections;
        this.mostConnections = ConnectionLimit.of(env.config()).accepted();
        this.env = env;
        env.onMembership(this::followMembership);
        followMembership();
        env.every(
                ClientResends.REVIEW_PERIOD,
                () -> clients.forEach(client -> Channels.onItsLoop(client, ClientResends::review)));
        Dealer dealer = new Dealer();
        bound = new ServerBootstrap()
                .group(env.eventLoop())
                .channel(Sockets.serverChannel())
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(dealer)
                // Never reached: a bootstrap could deal only to the loops of one Netty group.
                .childHandler(dealer)
                .bind(env.self().host(), port)
                .addListener(result -> env.execute(() -> {
                    if (!result.isSuccess()) {
                        throw new IllegalStateException("cannot listen for clients on port " + port, result.cause());
                    }
                }));
    }

    /** Whether the client's session should end as soon as that leaves nothing in doubt. */
    public static boolean isDismissed(Channel client) {
        return client.hasAttr(DISMISSED);
    }

    /** Whether it takes new clients. */
    public boolean isOpen() {
        return bound.isSuccess() && !shedding;
    }

    /** Refuses new clients, and lets the others go a few at a time, so that they don't all descend on another gateway. */
    public void drain() {
        if (!draining) {
            draining = true;
            clients.forEach(this::dismissSoon);
        }
    }

    /** Lets this share of the clients go in the same way. It refuses new ones meanwhile, or they might come straight back. */
    public void shed(double share) {
        if (!shedding) {
            shedding = true;
            env.schedule(DRAIN_TIME, () -> shedding = false);
            List<Channel> all = new ArrayList<>(clients);
            Collections.shuffle(all, env.random());
            all.subList(0, (int) Math.round(share * all.size())).forEach(this::dismissSoon);
        }
    }

    /** Only a client that has its loop can be closed. */
    private void enlist(Channel client) {
        clients.add(client);
        if (!client.isOpen()) {
            clients.remove(client);
        } else if (draining) {
            dismissSoon(client);
        }
    }

    private void dismissSoon(Channel client) {
        // Few go at first, since the gateway that they go to may have just started, with cold code.
        double lateness = Math.sqrt(env.random().nextDouble());
        env.schedule(Duration.ofNanos((long) (lateness * DRAIN_TIME.minus(GRACE).toNanos())), () -> {
            client.attr(DISMISSED).set(true);
            env.schedule(
                    GRACE,
                    () -> Channels.onItsLoop(client, own -> {
                        var _ = own.close();
                    }));
        });
    }

    private void followMembership() {
        if (env.config().isActive(env.self().name())) {
            draining = false;
        } else {
            drain();
        }
    }

    private final class Dealer extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            Channel client = (Channel) accepted;
            if (draining || shedding || connections.get() >= mostConnections) {
                client.unsafe().closeForcibly();
                return;
            }
            connections.incrementAndGet();
            var _ = client.closeFuture().addListener(_ -> {
                connections.decrementAndGet();
                clients.remove(client);
            });
            Server server = servers.get(next);
            Arrivals queue = arrivals.get(next);
            next = (next + 1) % servers.size();
            client.config().setOption(ChannelOption.TCP_NODELAY, true);
            client.config().setOption(ChannelOption.SO_KEEPALIVE, true);
            ClientResends.start(client);
            client.config().setWriteBufferWaterMark(WATER_MARKS);
            client.pipeline().addLast(new ChannelInitializer<Channel>() {
                @Override
                protected void initChannel(Channel channel) {
                    server.setUp.accept(channel);
                    channel.pipeline().addLast(new CloseOnFailure());
                }
            });
            queue.add(() -> {
                var _ = server.loop.eventLoop().register(client);
                env.execute(() -> enlist(client));
            });
        }
    }

    private static final class CloseOnFailure extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            if (failure instanceof IOException || failure.getCause() instanceof IOException) {
                LOG.debug("A client's connection broke: {}", failure.toString());
            } else {
                LOG.error(
                        "Closing a client's connection after an unexpected failure. Please report this as a bug.",
                        failure);
            }
            var _ = context.close();
        }
    }
}
