package io.freshet.runtime.tls;

import io.freshet.runtime.config.ClusterConfig;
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
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLException;

/** Reads the TLS settings. Whatever is wrong with them is an {@link IllegalArgumentException} of one line. */
public final class Tls {
    private Tls() {}

    /**
     * A certificate, with any intermediates after it, and its key, as PEM files.
     *
     * @param prefix what the names of their two settings start with
     */
    public record Pair(String prefix, File certificate, File key) {
        /** The files that {@code PREFIX.certificate} and {@code PREFIX.key} name, if they are set. */
        public static Optional<Pair> of(ClusterConfig config, String prefix) {
            Optional<File> certificate = file(config, prefix + ".certificate");
            Optional<File> key = file(config, prefix + ".key");
            if (certificate.isPresent() != key.isPresent()) {
                throw new IllegalArgumentException(
                        "set both " + prefix + ".certificate and " + prefix + ".key, or neither");
            }
            return certificate.map(file -> new Pair(prefix, file, key.orElseThrow()));
        }

        public SslContextBuilder forServer() {
            return SslContextBuilder.forServer(certificate, key);
        }

        /** The certificate itself, which must be valid now. */
        public X509Certificate leaf() {
            try {
                X509Certificate leaf = readChain(certificate.toPath()).getFirst();
                leaf.checkValidity();
                return leaf;
            } catch (IOException | CertificateException e) {
                throw new IllegalArgumentException(
                        "setting " + prefix + ".certificate: " + certificate + " is not a valid certificate ("
                                + e.getMessage() + ")",
                        e);
            }
        }
    }

    /** Whether a setting of {@code auto}, {@code on} or {@code off} calls for TLS where this node listens. */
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

    /** The file that a setting names, if it is set. */
    public static Optional<File> file(ClusterConfig config, String name) {
        String path = config.setting(name, "");
        if (!path.isEmpty() && !Files.isReadable(Path.of(path))) {
            throw new IllegalArgumentException(
                    "setting " + name + ": " + path + " is missing, or this user may not read it");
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

    static List<X509Certificate> readChain(Path file) throws IOException {
        try (InputStream pem = Files.newInputStream(file)) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (chain.isEmpty()) {
                throw new IOException(file + " holds no certificate");
            }
            return chain;
        } catch (CertificateException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static boolean isLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }
}
