package io.freshet.runtime.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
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

/** Reads the certificates and keys with which Freshet is a client of other servers. */
public final class PemFiles {
    private static final char[] NO_PASSWORD = {};

    private PemFiles() {}

    /** For a client of a server that these authorities certify, or with null the machine's own. It shows a certificate if it has both files. */
    public static SSLContext clientContext(
            @Nullable String authorities, @Nullable String certificate, @Nullable String key)
            throws IOException, GeneralSecurityException {
        SSLContext made = SSLContext.getInstance("TLS");
        made.init(
                certificate == null || key == null ? null : identity(Path.of(certificate), Path.of(key), ""),
                new TrustManager[] {
                    authorities == null ? Authorities.ofJdk() : Authorities.in(Path.of(authorities), null)
                },
                null);
        return made;
    }

    /** A client's chain and its key, which the password opens if it is encrypted. */
    public static KeyManager[] identity(Path certificate, Path key, String password)
            throws IOException, GeneralSecurityException {
        X509Certificate[] chain = certificates(certificate);
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("client", privateKey(chain[0], key, password.toCharArray()), NO_PASSWORD, chain);
        KeyManagerFactory managers = KeyManagerFactory.getInstance("SunX509");
        managers.init(store, NO_PASSWORD);
        return managers.getKeyManagers();
    }

    private static PrivateKey privateKey(X509Certificate certificate, Path file, char[] password) throws IOException {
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

    public static InputStream read(Path file) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new IOException(file + " is missing, or Freshet may not read it");
        }
        return new ByteArrayInputStream(Files.readAllBytes(file));
    }
}
