package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.runtime.real.SelfSigned;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateEncodingException;
import java.util.Base64;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "certificate", description = "Make a key and a self-signed certificate for the gateways' clients.")
final class CertificateCommand extends BaseCommand {
    @Parameters(arity = "1..*", paramLabel = "HOST", description = "Each name or address that clients connect to.")
    private List<String> hosts = List.of();

    @Option(names = "--out", paramLabel = "FOLDER", description = "Where to write tls.crt and tls.key.")
    private Path folder = Path.of("");

    @Override
    void run() throws IOException {
        Path certificate = folder.toAbsolutePath().resolve("tls.crt");
        Path key = folder.toAbsolutePath().resolve("tls.key");
        require(!Files.exists(certificate) && !Files.exists(key), certificate + " or its key exists already");
        SelfSigned made = SelfSigned.create(hosts);
        Files.createDirectories(folder.toAbsolutePath());
        Files.createFile(key, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(key, pem("PRIVATE KEY", made.key().getEncoded()));
            Files.writeString(certificate, pem("CERTIFICATE", made.certificate().getEncoded()));
        } catch (CertificateEncodingException e) {
            throw new IOException(e);
        }
        out().printf("Give the cluster these settings, and give clients the certificate:%n");
        out().printf("  tls.certificate=%s%n  tls.key=%s%n", certificate, key);
    }

    private static String pem(String label, byte[] der) {
        String lines = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
    }
}
