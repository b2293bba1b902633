package io.freshet.runtime.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** Reads the TLS settings. Whatever is wrong with them is an {@link IllegalArgumentException} of one line. */
public final class Tls {
    private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)");

    private Tls() {}

    /**
     * A certificate, with any intermediates after it, and its key, as PEM files.
     *
     */
    public record Pair(File certificate, File key) {
        /** The files that two settings name, if they are set. */
        public static Optional<Pair> of(
                ClusterConfig config, ClusterSetting<String> ofCertificate, ClusterSetting<String> ofKey) {
            Optional<File> certificate = file(config, ofCertificate);
            Optional<File> key = file(config, ofKey);
            if (certificate.isPresent() != key.isPresent()) {
                throw new IllegalArgumentException(
                        "set both " + ofCertificate.name() + " and " + ofKey.name() + ", or neither");
            }
            return certificate.map(file -> new Pair(file, key.orElseThrow()));
        }

        public SslContextBuilder forServer() {
            return SslContextBuilder.forServer(privateKey(), chain());
        }

        /** Read here, because Netty's reader starts Bouncy Castle, which costs each process a second. */
        public PrivateKey privateKey() {
            try {
                Matcher pem = PKCS8.matcher(Files.readString(key.toPath(), ISO_8859_1));
                if (!pem.find()) {
                    throw new IOException("convert it with openssl pkcs8 -topk8 -nocrypt");
                }
                return KeyFactory.getInstance(leaf().getPublicKey().getAlgorithm())
                        .generatePrivate(
                                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1))));
            } catch (IOException | GeneralSecurityException e) {
                throw new IllegalArgumentException(
                        key + " is not the unencrypted PKCS#8 key of " + certificate + ": " + e.getMessage(), e);
            }
        }

        public List<X509Certificate> chain() {
            try (InputStream pem = Files.newInputStream(certificate.toPath())) {
                List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
                        .map(X509Certificate.class::cast)
                        .toList();
                if (chain.isEmpty()) {
                    throw new IOException("it is empty");
                }
                chain.getFirst().checkValidity();
                return chain;
            } catch (IOException | CertificateException e) {
                throw new IllegalArgumentException(certificate + " is not a valid certificate: " + e.getMessage(), e);
            }
        }

        /** The certificate itself, which must be valid now. */
        public X509Certificate leaf() {
            return chain().getFirst();
        }
    }

    /** Whether a setting of {@code auto}, {@code on} or {@code off} calls for TLS where this node listens. */
    public static boolean isOn(
            ClusterSetting<ClusterSetting.Encryption> setting, NodeSpec listener, ClusterConfig config) {
        return switch (config.get(setting)) {
            case ON -> true;
            case OFF -> false;
            case AUTO -> !isLoopback(listener.host());
        };
    }

    /** The file that a setting names, if it is set. */
    public static Optional<File> file(ClusterConfig config, ClusterSetting<String> setting) {
        String path = config.get(setting);
        if (!path.isEmpty() && !Files.isReadable(Path.of(path))) {
            throw new IllegalArgumentException(
                    "setting " + setting.name() + ": " + path + " is missing, or this user may not read it");
        }
        return path.isEmpty() ? Optional.empty() : Optional.of(new File(path));
    }

    /** Builds on BoringSSL where that loads, since its handshakes cost a fraction of the JDK's. */
    public static SslContext build(SslContextBuilder builder) {
        try {
            return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("the TLS certificate and key can't be used: " + e.getMessage(), e);
        }
    }

    public static boolean isLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }
}
