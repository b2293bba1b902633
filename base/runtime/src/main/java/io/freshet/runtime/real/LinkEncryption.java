package io.freshet.runtime.real;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.tls.Identity;
import io.freshet.runtime.tls.Tls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.util.Optional;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * TLS between nodes. Any thread may use it.
 *
 * <p>With the setting {@code tls.ca}, each end shows its machine's certificate and checks the other's against that
 * authority, and the caller checks the host's name too. Without it, each process makes up a certificate and the caller
 * takes any. Either way the {@link Handshake}'s proofs of the secret cover the certificate that each side saw: a man in
 * the middle has to show a different one, and then neither proof holds.
 */
final class LinkEncryption {

    private static final String PROTOCOL = "TLSv1.3";

    private record Issued(File authority, Tls.Pair own) {}

    private final ClusterConfig config;
    private final @Nullable Issued issued;

    /** Made on first use, so that a cluster on loopback never loads TLS. */
    private @Nullable SslContext callers;

    LinkEncryption(ClusterConfig config) {
        this.config = config;
        this.issued = Tls.file(config, ClusterSetting.TLS_CA)
                .map(authority -> new Issued(
                        authority,
                        Tls.Pair.of(config, ClusterSetting.TLS_CERTIFICATE, ClusterSetting.TLS_KEY)
                                .orElseThrow(() -> new IllegalArgumentException(
                                        "the setting tls.ca needs tls.certificate and tls.key too"))))
                .orElse(null);
        if (issued != null) {
            // A bad file is reported now, rather than by each link.

            var _ = callers();
        }
    }

    /** What this node accepts links with, if they are encrypted. Both ends work that out from the cluster file. */
    Optional<SslContext> forListener(NodeSpec self) {
        if (!Tls.isOn(ClusterSetting.LINK_TLS, self, config)) {
            return Optional.empty();
        }
        SslContextBuilder builder;
        if (issued == null) {
            Identity own = Identity.selfSigned(self.host());
            builder = SslContextBuilder.forServer(own.key(), own.certificate());
        } else {
            builder = issued.own.forServer().trustManager(issued.authority).clientAuth(ClientAuth.REQUIRE);
        }
        return Optional.of(Tls.build(builder.protocols(PROTOCOL)));
    }

    /** Encrypts a new link, if the node that it goes to expects that. */
    void addTo(Channel channel, NodeSpec target) {
        if (Tls.isOn(ClusterSetting.LINK_TLS, target, config)) {
            channel.pipeline()
                    .addLast(
                            issued == null
                                    ? callers().newHandler(channel.alloc())
                                    : callers().newHandler(channel.alloc(), target.host(), target.port()));
        }
    }

    /** The listener's certificate as this end knows it, or nothing on a link without TLS. */
    static byte[] certificateOf(Channel channel) throws SSLPeerUnverifiedException, CertificateEncodingException {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            return new byte[0];
        }
        SSLSession session = tls.engine().getSession();
        Certificate[] chain =
                tls.engine().getUseClientMode() ? session.getPeerCertificates() : session.getLocalCertificates();
        return chain[0].getEncoded();
    }

    private synchronized SslContext callers() {
        if (callers == null) {
            SslContextBuilder builder = SslContextBuilder.forClient().protocols(PROTOCOL);
            callers = Tls.build(
                    issued == null
                            ? builder.trustManager(InsecureTrustManagerFactory.INSTANCE)
                                    .endpointIdentificationAlgorithm(null)
                            : builder.trustManager(issued.authority)
                                    .keyManager(issued.own.privateKey(), issued.own.chain())
                                    .endpointIdentificationAlgorithm("HTTPS"));
        }
        return callers;
    }
}
