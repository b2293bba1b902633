package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CRL;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.bc.BcPEMDecryptorProvider;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEInputDecryptorProviderBuilder;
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

    private static final char[] NO_PASSWORD = {};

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
     * Where libpq would go on unchecked, for want of the file or without TLS, an authority that the URL names is still insisted
     * on: the file may be missing on just one of the cluster's machines.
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
            lists.addAll(CertificateFactory.getInstance("X.509").generateCRLs(read(file)));
        }
        return lists.isEmpty() && folder.isEmpty() ? null : lists;
    }

    private KeyManager[] identity() throws IOException, GeneralSecurityException {
        Path certificate = file(UrlParameter.SSLCERT, "postgresql.crt");
        if (get(UrlParameter.SSLCERTMODE).equals(Optional.of("disable"))
                || (get(UrlParameter.SSLCERT).isEmpty() && !Files.exists(certificate))) {
            return new KeyManager[0];
        }
        X509Certificate[] chain = certificates(certificate);
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("client", privateKey(chain[0]), NO_PASSWORD, chain);
        KeyManagerFactory managers = KeyManagerFactory.getInstance("SunX509");
        managers.init(store, NO_PASSWORD);
        return managers.getKeyManagers();
    }

    private PrivateKey privateKey(X509Certificate certificate) throws IOException {
        Path file = file(UrlParameter.SSLKEY, "postgresql.key");
        char[] password = get(UrlParameter.SSLPASSWORD).orElse("").toCharArray();
        byte[] bytes = read(file).readAllBytes();
        try (PEMParser pem = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
            Object first = pem.readObject();
            // "openssl ecparam -genkey" names the curve before the key.
            PrivateKeyInfo key = switch (first instanceof ASN1ObjectIdentifier ? pem.readObject() : first) {
                case PrivateKeyInfo plain -> plain;
                case PEMKeyPair pair -> pair.getPrivateKeyInfo();
                case PEMEncryptedKeyPair sealed ->
                    sealed.decryptKeyPair(new BcPEMDecryptorProvider(password)).getPrivateKeyInfo();
                case PKCS8EncryptedPrivateKeyInfo sealed ->
                    sealed.decryptPrivateKeyInfo(new JcePKCSPBEInputDecryptorProviderBuilder()
                            .setProvider(new BouncyCastleProvider())
                            .build(password));
                case null, default -> PrivateKeyInfo.getInstance(bytes);
            };
            return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
        } catch (IOException | GeneralSecurityException | PKCSException | RuntimeException e) {
            throw new IOException(file + " is not the certificate's key, or sslpassword does not open it", e);
        }
    }

    static X509Certificate[] certificates(Path file) throws IOException {
        try {
            X509Certificate[] all = CertificateFactory.getInstance("X.509").generateCertificates(read(file)).stream()
                    .map(X509Certificate.class::cast)
                    .toArray(X509Certificate[]::new);
            if (all.length == 0) {
                throw new IOException(file + " is empty");
            }
            return all;
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " holds no certificate", e);
        }
    }

    private static InputStream read(Path file) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new IOException(file + " is missing, or Freshet may not read it");
        }
        return new ByteArrayInputStream(Files.readAllBytes(file));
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
