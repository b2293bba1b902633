package io.freshet.gateway.net;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.tls.Identity;
import io.freshet.runtime.tls.Tls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** TLS for a gateway's clients. Where it is on, it is the only way in. Any thread may use it. */
public final class ClientTls {

    private static final Pattern SIGNATURE_HASH = Pattern.compile("SHA(256|384|512)with.*");

    /** Every subscriber of a failed gateway may be in the queue. */
    private static final int HANDSHAKE_SECONDS = 60;

    private final SslContext context;
    private final Optional<byte[]> channelBinding;

    private ClientTls(SslContextBuilder builder, X509Certificate own) {
        this.context = Tls.build(builder.protocols("TLSv1.3", "TLSv1.2"));
        this.channelBinding = hash(own);
    }

    /** The gateway's TLS, if the settings call for it: with its clients' own certificate, its machine's, or a made-up one. */
    public static Optional<ClientTls> of(ClusterConfig config, NodeSpec gateway) {
        if (!Tls.isOn(ClusterSetting.CLIENT_TLS, gateway, config)) {
            return Optional.empty();
        }
        Tls.Pair given = Tls.Pair.of(config, ClusterSetting.CLIENT_TLS_CERTIFICATE, ClusterSetting.CLIENT_TLS_KEY)
                .or(() -> Tls.Pair.of(config, ClusterSetting.TLS_CERTIFICATE, ClusterSetting.TLS_KEY))
                .orElse(null);
        if (given != null) {
            return Optional.of(new ClientTls(given.forServer(), given.leaf()));
        }
        Identity own = Identity.selfSigned(gateway.host());
        return Optional.of(new ClientTls(SslContextBuilder.forServer(own.key(), own.certificate()), own.certificate()));
    }

    /** Encrypts everything on the channel from now on. */
    public void start(Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc());
        handler.setHandshakeTimeout(HANDSHAKE_SECONDS, TimeUnit.SECONDS);
        channel.pipeline().addFirst(handler);
    }

    /**
     * The {@code tls-server-end-point} binding of RFC 5929, by which a password also proves that nobody sits in the
     * middle. There is none if the certificate's signature names no hash.
     */
    public Optional<byte[]> channelBinding() {
        return channelBinding;
    }

    private static Optional<byte[]> hash(X509Certificate own) {
        Matcher hash = SIGNATURE_HASH.matcher(own.getSigAlgName());
        try {
            return hash.matches()
                    ? Optional.of(
                            MessageDigest.getInstance("SHA-" + hash.group(1)).digest(own.getEncoded()))
                    : Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("a certificate in use can be hashed", e);
        }
    }
}
