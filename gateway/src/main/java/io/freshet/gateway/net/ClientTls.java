package io.freshet.gateway.net;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.LinkEncryption;
import io.freshet.runtime.real.SelfSigned;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** TLS for a gateway's clients. Where it is on, it is the only way in. Any thread may use it. */
public final class ClientTls {
    private static final Pattern SIGNATURE_HASH = Pattern.compile("SHA(256|384|512)with.*");

    /** Every subscriber of a failed gateway may be in the queue. */
    private static final int HANDSHAKE_SECONDS = 60;

    private final SslContext context;

    private ClientTls(SslContext context) {
        this.context = context;
    }

    /** The gateway's TLS, if the settings call for it. Without a certificate in them, it makes one up. */
    public static Optional<ClientTls> of(ClusterConfig config, NodeSpec gateway) {
        if (!LinkEncryption.isOn("client_tls", gateway, config)) {
            return Optional.empty();
        }
        String certificate = config.setting("tls.certificate", "");
        String key = config.setting("tls.key", "");
        try {
            SslContextBuilder builder;
            if (certificate.isEmpty() && key.isEmpty()) {
                SelfSigned own = SelfSigned.create(gateway.host());
                builder = SslContextBuilder.forServer(own.key(), own.certificate());
            } else {
                builder = SslContextBuilder.forServer(new File(certificate), new File(key));
            }
            return Optional.of(
                    new ClientTls(builder.protocols("TLSv1.3", "TLSv1.2").build()));
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the settings tls.certificate and tls.key must name a PEM certificate and its PKCS#8 key: "
                            + e.getMessage(),
                    e);
        }
    }

    /** Encrypts everything on the channel from now on. */
    public void start(Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc());
        handler.setHandshakeTimeout(HANDSHAKE_SECONDS, TimeUnit.SECONDS);
        channel.pipeline().addFirst(handler);
    }

    /**
     * The {@code tls-server-end-point} binding of RFC 5929, by which a password also proves that nobody sits in the
     * middle. There is none without TLS, or if the certificate's signature names no hash.
     */
    public static Optional<byte[]> channelBinding(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler == null) {
            return Optional.empty();
        }
        X509Certificate own = (X509Certificate) handler.engine().getSession().getLocalCertificates()[0];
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
