package io.freshet.postgres.server;

import io.freshet.runtime.tls.Authorities;
import io.freshet.runtime.tls.PemFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.postgresql.ssl.NonValidatingFactory;
import org.postgresql.ssl.WrappedFactory;

/**
 * TLS by libpq's rules. The driver's own factory checks a certificate only under {@code verify-ca} and {@code verify-full},
 * knows no revocation list, and reads only RSA keys.
 */
public final class LibpqTls extends WrappedFactory {
    /** The {@code sslrootcert} that stands for the machine's own authorities. */
    static final String SYSTEM = "system";

    private final Properties properties;

    /** The driver calls this for each connection, so files that have been replaced are read anew. */
    public LibpqTls(Properties properties) {
        this.properties = properties;
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(identity(), new TrustManager[] {trust()}, null);
            SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(plain, host, port, autoClose);
            String least = get(UrlParameter.SSL_MIN_PROTOCOL_VERSION).orElse("TLSv1.2");
            Optional<String> most = get(UrlParameter.SSL_MAX_PROTOCOL_VERSION);
            socket.setEnabledProtocols(Arrays.stream(socket.getEnabledProtocols())
                    .filter(version -> version.compareTo(least) >= 0 && version.compareTo(most.orElse(version)) <= 0)
                    .toArray(String[]::new));
            return socket;
        } catch (GeneralSecurityException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /**
     * Where libpq would go on unchecked, for want of the file or without TLS, an authority that the URL names is still
     * required: the file may be missing on just one of the cluster's machines.
     */
    private TrustManager trust() throws IOException, GeneralSecurityException {
        Optional<String> named = get(UrlParameter.SSLROOTCERT);
        if (named.equals(Optional.of(SYSTEM))) {
            return Authorities.ofJdk();
        }
        String mode = get(UrlParameter.SSLMODE).orElse("prefer");
        Path roots = file(UrlParameter.SSLROOTCERT, "root.crt");
        boolean mayBePlain = mode.equalsIgnoreCase("prefer") || mode.equalsIgnoreCase("allow");
        return named.isEmpty() && (mayBePlain || (mode.equalsIgnoreCase("require") && !Files.exists(roots)))
                ? new NonValidatingFactory.NonValidatingTM()
                : Authorities.in(roots, revocations());
    }

    /** Null if none is asked for. */
    private @Nullable List<CRL> revocations() throws IOException, GeneralSecurityException {
        List<Path> files = new ArrayList<>();
        Optional<String> folder = get(UrlParameter.SSLCRLDIR);
        if (folder.isPresent()) {
            try (Stream<Path> all = Files.list(Path.of(folder.get()))) {
                // These are the names that "openssl rehash" gives.
                all.filter(file -> file.toString().matches(".*\\.r[0-9]+")).forEach(files::add);
            }
        }
        Path single = file(UrlParameter.SSLCRL, "root.crl");
        if (get(UrlParameter.SSLCRL).isPresent() || (folder.isEmpty() && Files.exists(single))) {
            files.add(single);
        }
        List<CRL> lists = new ArrayList<>();
        for (Path file : files) {
            lists.addAll(CertificateFactory.getInstance("X.509").generateCRLs(PemFiles.read(file)));
        }
        return lists.isEmpty() && folder.isEmpty() ? null : lists;
    }

    private KeyManager[] identity() throws IOException, GeneralSecurityException {
        Path certificate = file(UrlParameter.SSLCERT, "postgresql.crt");
        if (get(UrlParameter.SSLCERTMODE).equals(Optional.of("disable"))
                || (get(UrlParameter.SSLCERT).isEmpty() && !Files.exists(certificate))) {
            return new KeyManager[0];
        }
        return PemFiles.identity(
                certificate,
                file(UrlParameter.SSLKEY, "postgresql.key"),
                get(UrlParameter.SSLPASSWORD).orElse(""));
    }

    private Path file(UrlParameter parameter, String usualName) {
        return get(parameter)
                .map(Path::of)
                .orElseGet(() -> Path.of(System.getProperty("user.home"), ".postgresql", usualName));
    }

    private Optional<String> get(UrlParameter parameter) {
        return Optional.ofNullable(properties.getProperty(parameter.property())).filter(value -> !value.isEmpty());
    }
}
