package io.freshet.postgres.server;

import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Matches a host with a certificate by libpq's rules. The driver's own take a common name beside other addresses, any of several
 * common names, and a wildcard within a label.
 */
public final class LibpqHostNames implements HostnameVerifier {
    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    @Override
    public boolean verify(String host, SSLSession session) {
        try {
            return isFor(host.replaceAll("[\\[\\]]", ""), (X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException | CertificateParsingException | InvalidNameException _) {
            return false;
        }
    }

    /** The first common name counts only if no alternative name is of the host's kind. */
    private static boolean isFor(String host, X509Certificate certificate)
            throws CertificateParsingException, InvalidNameException {
        Optional<InetAddress> address = addressOf(host);
        List<String> names = alternatives(certificate, DNS_NAME);
        List<String> addresses = alternatives(certificate, IP_ADDRESS);
        if (names.stream().anyMatch(name -> matches(name, host))
                || (address.isPresent()
                        && addresses.stream().map(LibpqHostNames::addressOf).anyMatch(address::equals))) {
            return true;
        }
        return (address.isPresent() ? addresses : names).isEmpty()
                && new LdapName(certificate.getSubjectX500Principal().getName())
                        .getRdns().stream()
                                .filter(part -> part.getType().equals("CN"))
                                .limit(1)
                                .anyMatch(part -> matches(part.getValue().toString(), host));
    }

    private static boolean matches(String name, String host) {
        int dot = host.indexOf('.');
        return name.equalsIgnoreCase(host) || (dot > 0 && name.equalsIgnoreCase("*" + host.substring(dot)));
    }

    private static List<String> alternatives(X509Certificate certificate, int kind) throws CertificateParsingException {
        return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                .filter(name -> name.getFirst().equals(kind))
                .map(name -> name.get(1).toString())
                .toList();
    }

    private static Optional<InetAddress> addressOf(String host) {
        try {
            return Optional.of(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
