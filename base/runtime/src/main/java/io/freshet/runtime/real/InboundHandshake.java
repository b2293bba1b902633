package io.freshet.runtime.real;

import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.Handshake.Claim;
import io.freshet.runtime.real.Handshake.Side;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Handshake} of the side that listens. It ends by moving the connection to the loop that serves it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class InboundHandshake extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(InboundHandshake.class);

    private final Host host;
    private final Handshake.Challenge challenge = new Handshake.Challenge(Handshake.VERSION, Handshake.nonce());
    private @Nullable Future<?> deadline;

    InboundHandshake(Host host) {
        this.host = host;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        deadline = context.executor().schedule(() -> context.close(), Handshake.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        Handshake.send(context.channel(), challenge);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
            throws IOException, GeneralSecurityException {
        byte[] certificate = LinkEncryption.certificateOf(context.channel());
        String secret = host.config.secret();
        Channel channel = context.channel();
        if (!(Handshake.decode(frame) instanceof Handshake.Hello(Handshake.Intent intent, byte[] proof))
                || !new Claim(Side.CALLER, challenge, intent, certificate).isProvedBy(proof, secret)) {
            warn(channel, "it did not prove the cluster's secret");
            refuse(channel, "the two cluster files have different secrets", false);
            return;
        }
        Host.Server<?, ?> server = host.servers.get(intent.protocol());
        NodeSpec caller = host.locate(intent.from());
        if (!intent.to().equals(host.self.name())) {
            refuse(channel, "that address belongs to " + host.self.name(), false);
        } else if (caller != null
                && !caller.address().equals(intent.fromAddress())
                && !MembershipRelay.isOnlyNews(intent.protocol())) {
            // A voter that was given up for lost must never vote beside its replacement.
            refuse(channel, "it knows " + caller.name() + " to be at " + caller.address() + ", not here", false);
        } else if (server == null) {
            refuse(channel, "it does not serve " + intent.protocol(), !servesAnotherVersion(intent.protocol()));
        } else {
            context.pipeline().remove(this);
            Handshake.Welcome welcome =
                    new Handshake.Welcome(new Claim(Side.LISTENER, challenge, intent, certificate).prove(secret));
            handOver(channel, server, intent.from(), welcome);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException tls) {
            warn(
                    context.channel(),
                    "its TLS handshake failed (" + tls.getMessage()
                            + "): check both ends' link_tls and tls.* settings");
        } else if (!(cause instanceof IOException)) {
            warn(context.channel(), "it is not a Freshet node (" + cause.getMessage() + ")");
        }
        context.close();
    }

    // The caller sends nothing until it is welcomed, so no message is in flight while the channel has no loop.
    private static void handOver(Channel channel, Host.Server<?, ?> server, String peer, Handshake.Welcome welcome) {
        NettyEnv env = server.env();
        channel.deregister()
                .addListener(_ -> env.eventLoop().register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        Handshake.send(channel, welcome);
                        env.links().accept(channel, server, peer);
                    }
                }));
    }

    private boolean servesAnotherVersion(String protocol) {
        String name = protocol.substring(0, protocol.lastIndexOf(' ') + 1);
        return host.servers.keySet().stream().anyMatch(served -> served.startsWith(name));
    }

    private static void refuse(Channel channel, String reason, boolean routine) {
        Handshake.send(channel, new Handshake.Refusal(reason, routine)).addListener(ChannelFutureListener.CLOSE);
    }

    private void warn(Channel channel, String reason) {
        if (host.mayWarn()) {
            LOG.warn("Refused a connection from {}: {}", channel.remoteAddress(), reason);
        }
    }
}
