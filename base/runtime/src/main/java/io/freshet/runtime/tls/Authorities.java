package io.freshet.runtime.tls;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertPathValidator;
import java.security.cert.CertStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.security.interfaces.DSAKey;
import java.security.interfaces.RSAKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Judges a server's certificates as OpenSSL does for libpq. Java ends a chain at any certificate that it has been given, and checks
 * nothing of that one. Here only a self-signed one ends a chain, and it is checked like the others.
 */
public final class Authorities extends X509ExtendedTrustManager {
    private static final String FOR_SERVERS = "1.3.6.1.5.5.7.3.1";
    private static final int LEAST_KEY_BITS = 2048;

    /** The bits of digitalSignature, keyEncipherment and keyAgreement. */
    private static final List<Integer> HANDSHAKE_USES = List.of(0, 2, 4);

    private final PKIXBuilderParameters rules;

    /** It knows what a handshake asks of a key, and the host's name if the caller wants that checked. */
    private final X509ExtendedTrustManager standard;

    private Authorities(List<X509Certificate> trusted, @Nullable Collection<CRL> revocations)
            throws GeneralSecurityException {
        Set<TrustAnchor> roots = trusted.stream()
                .filter(Authorities::isRoot)
                .map(root -> new TrustAnchor(root, null))
                .collect(Collectors.toSet());
        if (roots.isEmpty()) {
            throw new CertificateException("sslrootcert has no self-signed certificate that is valid now");
        }
        rules = new PKIXBuilderParameters(roots, null);
        rules.addCertStore(storeOf(trusted));
        rules.setRevocationEnabled(revocations != null);
        if (revocations != null) {
            rules.addCertStore(storeOf(revocations));
        }
        TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
        managers.init(new CertPathTrustManagerParameters(rules));
        standard = (X509ExtendedTrustManager) managers.getTrustManagers()[0];
    }

    /** Those of a PEM file. Unless the revocations are null, each authority of a chain needs its list among them. */
    public static Authorities in(Path file, @Nullable Collection<CRL> revocations)
            throws IOException, GeneralSecurityException {
        return new Authorities(List.of(PemFiles.certificates(file)), revocations);
    }

    public static Authorities ofJdk() throws GeneralSecurityException {
        TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
        managers.init((KeyStore) null);
        return new Authorities(
                List.of(((X509ExtendedTrustManager) managers.getTrustManagers()[0]).getAcceptedIssuers()), null);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String exchange) throws CertificateException {
        standard.checkServerTrusted(chain, exchange);
        check(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String exchange, Socket socket)
            throws CertificateException {
        standard.checkServerTrusted(chain, exchange, socket);
        check(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String exchange, SSLEngine engine)
            throws CertificateException {
        standard.checkServerTrusted(chain, exchange, engine);
        check(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String exchange) throws CertificateException {
        throw new CertificateException("these authorities are for servers");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String exchange, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, exchange);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String exchange, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, exchange);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return standard.getAcceptedIssuers();
    }

    /** A root that is put into the path, as if it had been issued by itself, has its constraints and its revocation checked. */
    private void check(X509Certificate[] sent) throws CertificateException {
        try {
            X509CertSelector server = new X509CertSelector();
            server.setCertificate(sent[0]);
            PKIXBuilderParameters search = (PKIXBuilderParameters) rules.clone();
            search.setTargetCertConstraints(server);
            search.addCertStore(storeOf(List.of(sent)));
            PKIXCertPathBuilderResult found = (PKIXCertPathBuilderResult)
                    CertPathBuilder.getInstance("PKIX").build(search);
            List<X509Certificate> chain = new ArrayList<>();
            for (var issued : found.getCertPath().getCertificates()) {
                chain.add((X509Certificate) issued);
                require(
                        !chain.getLast().getSigAlgName().matches("(MD.|SHA1)with.*"),
                        chain.getLast(),
                        "a weak signature");
            }
            chain.add(found.getTrustAnchor().getTrustedCert());
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), rules);
            boolean[] uses = sent[0].getKeyUsage();
            require(
                    uses == null || HANDSHAKE_USES.stream().anyMatch(use -> uses[use]),
                    sent[0],
                    "a key that is not for handshakes");
            for (X509Certificate each : chain) {
                List<String> purposes = each.getExtendedKeyUsage();
                require(purposes == null || purposes.contains(FOR_SERVERS), each, "other purposes than a server's");
                require(hasStrongKey(each), each, "a key of under " + LEAST_KEY_BITS + " bits");
            }
        } catch (GeneralSecurityException e) {
            throw new CertificateException(e.getMessage(), e);
        }
    }

    /** The JDK itself refuses the curves that are too small. */
    private static boolean hasStrongKey(X509Certificate certificate) {
        return switch (certificate.getPublicKey()) {
            case RSAKey key -> key.getModulus().bitLength() >= LEAST_KEY_BITS;
            case DSAKey key -> key.getParams().getP().bitLength() >= LEAST_KEY_BITS;
            default -> true;
        };
    }

    private static boolean isRoot(X509Certificate certificate) {
        try {
            certificate.checkValidity();
            return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
        } catch (CertificateException _) {
            return false;
        }
    }

    private static void require(boolean condition, X509Certificate certificate, String fault)
            throws CertificateException {
        if (!condition) {
            throw new CertificateException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " has " + fault);
        }
    }

    private static CertStore storeOf(Collection<?> contents) throws GeneralSecurityException {
        return CertStore.getInstance("Collection", new CollectionCertStoreParameters(contents));
    }
}
