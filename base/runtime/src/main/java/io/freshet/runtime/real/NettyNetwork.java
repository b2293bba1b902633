package io.freshet.runtime.real;

import io.freshet.core.Check;
import io.freshet.runtime.admin.AdminService;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The links of one {@link NettyEnv}. */
final class NettyNetwork implements Network {
    /** Each costs a system call. */
    private static final int MOST_LINKS_COUNTED = 64;

    private final NettyEnv env;
    private final Host host;
    private final Set<NettyLink<?, ?>> links = new LinkedHashSet<>();

    NettyNetwork(NettyEnv env, Host host) {
        this.env = env;
        this.host = host;
    }

    @Override
    public <Q, R> Service serve(Protocol<Q, R> protocol, Acceptor<Q, R> acceptor) {
        Host.Server<Q, R> server = new Host.Server<>(env, protocol, acceptor);
        Check.that(host.servers.putIfAbsent(protocol.id(), server) == null, "%s is already served", protocol.id());
        return () -> host.servers.remove(protocol.id(), server);
    }

    @Override
    public <Q, R> Link<Q> connect(String node, Protocol<Q, R> protocol, Link.Listener<R> listener) {
        Check.that(env.inLoop(), "a link to %s was opened off its loop", node);
        NodeSpec target = host.locate(node);
        NettyLink<Q, R> link = new NettyLink<>(env, node, protocol.requests(), protocol.replies(), isAdmin(protocol));
        link.listen(listener);
        Bootstrap bootstrap = new Bootstrap()
                .group(env.eventLoop())
                .channel(Sockets.clientChannel())
                .resolver(OffLoopResolver.GROUP)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        Sockets.configureLink(opened);
                        if (target != null) {
                            host.encryption.addTo(opened, target);
                        }
                        opened.pipeline().addLast(new Frames(), new Caller(host, link, protocol.id()));
                    }
                });
        // A node that has just joined may not have been heard of yet. The link fails, as if the node were down.
        ChannelFuture opening = target == null
                ? bootstrap.register().addListener(ChannelFutureListener.CLOSE)
                : bootstrap.connect(target.host(), target.port()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        if (target != null) {
            OffLoopResolver.abandonIfMoved(opening, target.host());
        }
        adopt(link, opening.channel());
        return link;
    }

    @Override
    public void takeTraffic(Traffic each) {
        links.stream().limit(MOST_LINKS_COUNTED).forEach(link -> link.takeTraffic(each));
    }

    <Q, R> void accept(Channel channel, Host.Server<Q, R> server, String peer) {
        Protocol<Q, R> protocol = server.protocol();
        NettyLink<R, Q> link = new NettyLink<>(env, peer, protocol.replies(), protocol.requests(), isAdmin(protocol));
        link.deliver(() -> link.listen(server.acceptor().accept(link)));
        adopt(link, channel);
        link.establish();
    }

    void forget(NettyLink<?, ?> link) {
        links.remove(link);
    }

    void applyFaults() {
        List.copyOf(links).forEach(link -> link.setCut(host.isCutFrom(link.peer())));
        links.forEach(link -> link.setLoss(host.lossFrom(link.peer())));
    }

    void breakLinksTo(String peer) {
        List.copyOf(links).stream().filter(link -> link.peer().equals(peer)).forEach(NettyLink::sever);
    }

    void closeLinks() {
        List.copyOf(links).forEach(NettyLink::close);
    }

    private void adopt(NettyLink<?, ?> link, Channel channel) {
        links.add(link);
        link.attach(channel, host.isCutFrom(link.peer()));
        link.setLoss(host.lossFrom(link.peer()));
    }

    private static boolean isAdmin(Protocol<?, ?> protocol) {
        return protocol.name().startsWith(AdminService.PROTOCOL_NAME);
    }
}
