package io.freshet.runtime.real;

import io.freshet.runtime.real.Handshake.Claim;
import io.freshet.runtime.real.Handshake.Side;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Handshake} of the side that opens a link. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which the link hears of.
final class Caller extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(Caller.class);

    private final Host host;
    private final NettyLink<?, ?> link;
    private final Handshake.Intent intent;
    private Handshake.Challenge challenge = new Handshake.Challenge(0, Handshake.nonce());

    Caller(Host host, NettyLink<?, ?> link, String protocol) {
        this.host = host;
        this.link = link;
        this.intent =
                new Handshake.Intent(host.self.name(), host.self.address(), link.peer(), protocol, Handshake.nonce());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
            throws IOException, GeneralSecurityException {
        byte[] certificate = LinkEncryption.certificateOf(context.channel());
        String secret = host.config.secret();
        switch (Handshake.decode(frame)) {
            case Handshake.Challenge offered
            when offered.version() == Handshake.VERSION -> {
                challenge = offered;
                byte[] proof = new Claim(Side.CALLER, challenge, intent, certificate).prove(secret);
                Handshake.send(context.channel(), new Handshake.Hello(intent, proof));
            }
            case Handshake.Challenge other ->
                fail(context, "it speaks version " + other.version() + " of links", false);
            case Handshake.Welcome(byte[] proof)
            when new Claim(Side.LISTENER, challenge, intent, certificate).isProvedBy(proof, secret) -> {
                context.pipeline().remove(this);
                link.establish();
            }
            case Handshake.Welcome _, Handshake.Hello _ -> fail(context, "it did not prove the secret", false);
            case Handshake.Refusal refusal -> fail(context, refusal.reason(), refusal.routine());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException tls) {
            String reason = Objects.requireNonNullElse(tls.getCause(), tls).getMessage();
            fail(
                    context,
                    "the TLS handshake failed (" + reason + "): check both ends' link_tls and tls.* settings",
                    false);
        } else {
            fail(context, cause.toString(), cause instanceof IOException);
        }
    }

    private void fail(ChannelHandlerContext context, String reason, boolean routine) {
        if (!routine && host.mayWarn()) {
            LOG.warn(
                    "Cannot open a link to {}: {}. Compare the two nodes' cluster files and versions.",
                    link.peer(),
                    reason);
        }
        context.close();
    }
}
