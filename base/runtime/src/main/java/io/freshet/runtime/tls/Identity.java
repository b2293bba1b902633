package io.freshet.runtime.tls;

import io.freshet.core.Check;
import io.freshet.runtime.real.Durably;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** A P-256 key of Freshet's own making, and its certificate. */
public record Identity(PrivateKey key, X509Certificate certificate) {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** Allows for a peer whose clock is behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    /** One that nobody else certifies. */
    public static Identity selfSigned(String host) {
        return create(List.of(host), null);
    }

    /** A new certificate authority. */
    public static Identity authority() {
        return create(List.of(), null);
    }

    /** One that this authority certifies, as a server and as a client, under these host names and addresses. */
    public Identity issue(List<String> hosts) {
        Check.that(!hosts.isEmpty(), "a certificate needs a host");
        return create(hosts, this);
    }

    /** Reads what {@link #save} wrote. */
    public static Identity load(Path certificateFile, Path keyFile) {
        Tls.Pair files = new Tls.Pair(certificateFile.toFile(), keyFile.toFile());
        return new Identity(files.privateKey(), files.leaf());
    }

    /** Durably writes two PEM files, the certificate last. Only its owner can read the key. */
    public void save(Path certificateFile, Path keyFile) throws IOException {
        Durably.writePrivately(keyFile, pem(new JcaPKCS8Generator(key, null)));
        Durably.syncWithName(Files.write(certificateFile, pem(certificate)));
    }

    private static byte[] pem(Object content) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
            pem.writeObject(content);
        }
        return text.toString().getBytes(StandardCharsets.US_ASCII);
    }

    /** Without hosts it is an authority, and without an issuer it signs itself. */
    private static Identity create(List<String> hosts, @Nullable Identity issuer) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keys = generator.generateKeyPair();
            X500Name subject = new X500NameBuilder()
                    .addRDN(BCStyle.CN, hosts.isEmpty() ? "Freshet cluster authority" : "Freshet machine")
                    .build();
            Instant now = Instant.now();
            JcaX509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                    issuer == null
                            ? subject
                            : X500Name.getInstance(
                                    issuer.certificate.getSubjectX500Principal().getEncoded()),
                    new BigInteger(Long.SIZE * 2, new SecureRandom()),
                    Date.from(now.minus(BACKDATING)),
                    Date.from(now.plus(VALIDITY)),
                    subject,
                    keys.getPublic());
            // Strict verifiers, such as Python's, require both identifiers.
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(keys.getPublic()));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    identifiers.createAuthorityKeyIdentifier(
                            issuer == null ? keys.getPublic() : issuer.certificate.getPublicKey()));
            addUses(builder, hosts);
            var signer = new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(issuer == null ? keys.getPrivate() : issuer.key);
            return new Identity(
                    keys.getPrivate(), new JcaX509CertificateConverter().getCertificate(builder.build(signer)));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalArgumentException("can't sign a certificate: " + e.getMessage(), e);
        }
    }

    private static void addUses(JcaX509v3CertificateBuilder builder, List<String> hosts) throws IOException {
        builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(hosts.isEmpty()));
        builder.addExtension(
                Extension.keyUsage,
                true,
                new KeyUsage(hosts.isEmpty() ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
        if (!hosts.isEmpty()) {
            GeneralName[] names = hosts.stream()
                    .map(host -> new GeneralName(
                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
            }));
        }
    }
}
