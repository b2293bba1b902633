package io.freshet.runtime.real;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * TLS between nodes, with no certificates to manage. Each process makes up its own, and the caller takes any. What
 * authenticates it is the {@link Handshake}, whose proofs of the secret cover the certificate that each side saw: a man
 * in the middle has to show a different one, and then neither proof holds.
 */
public final class LinkEncryption {
    /** The setting: {@code on}, {@code off}, or {@code auto} to encrypt links to any address but loopback. */
    static final String SETTING = "link_tls";

    private static final String PROTOCOL = "TLSv1.3";

    private LinkEncryption() {}

    /** Whether links to this node are encrypted. Both ends work it out from the cluster file. */
    static boolean isUsedBy(NodeSpec listener, ClusterConfig config) {
        return isOn(SETTING, listener, config);
    }

    /** Whether a setting like {@code link_tls} calls for encryption of what this node listens to. */
    public static boolean isOn(String name, NodeSpec listener, ClusterConfig config) {
        String setting = config.setting(name, "auto");
        return switch (setting) {
            case "on" -> true;
            case "off" -> false;
            case "auto" -> !isLoopback(listener.host());
            default ->
                throw new IllegalArgumentException("setting " + name + " must be auto, on or off, not " + setting);
        };
    }

    static SslContext newListenerContext(String name) throws IOException {
        SelfSigned identity = SelfSigned.create(name);
        return SslContextBuilder.forServer(identity.key(), identity.certificate())
                .protocols(PROTOCOL)
                .build();
    }

    static SslHandler newCallerHandler(Channel channel) {
        return Callers.CONTEXT.newHandler(channel.alloc());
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

    private static boolean isLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    /** Made on first use, so that a cluster on loopback never loads TLS. */
    private static final class Callers {
        static final SslContext CONTEXT = create();

        private static SslContext create() {
            try {
                return SslContextBuilder.forClient()
                        .protocols(PROTOCOL)
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .endpointIdentificationAlgorithm(null)
                        .build();
            } catch (SSLException e) {
                throw new IllegalStateException("every JDK has " + PROTOCOL, e);
            }
        }
    }
}
