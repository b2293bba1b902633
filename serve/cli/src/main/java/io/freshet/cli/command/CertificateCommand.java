package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.runtime.real.Durably;
import io.freshet.runtime.tls.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certificate",
        description = "Make a certificate authority, and a key and a certificate for each machine.")
final class CertificateCommand extends BaseCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "HOST[,ALIAS...]",
            description =
                    "A machine's host as the cluster file has it, and any other names or addresses that clients use.")
    private List<String> machines = List.of();

    @Option(
            names = "--out",
            paramLabel = "FOLDER",
            required = true,
            description =
                    "Gets ca.crt, ca.key and a folder for each machine. An authority that is there already is used again.")
    private Path folder = Path.of("");

    @Override
    void run() throws IOException {
        List<List<String>> names = machines.stream()
                .map(machine -> List.of(machine.split(",", -1)))
                .toList();
        for (List<String> hosts : names) {
            hosts.forEach(host ->
                    require(host.matches("[\\w*:][\\w.:-]*"), "\"" + host + "\" is not a host name or an address"));
            require(
                    !Files.exists(folder.resolve(hosts.getFirst())),
                    folder.resolve(hosts.getFirst()) + " exists already");
        }
        Identity authority = authority();
        for (List<String> hosts : names) {
            Path own = Durably.createFolder(folder.resolve(hosts.getFirst()));
            authority.issue(hosts).save(own.resolve("tls.crt"), own.resolve("tls.key"));
            Durably.syncWithName(Files.copy(folder.resolve("ca.crt"), own.resolve("ca.crt")));
            out().printf("Made %s%n", own);
        }
        out().printf(
                        "Copy each folder to its machine, and name its files in the settings tls.ca, tls.certificate and tls.key.%n");
        out().printf("Give clients ca.crt. Keep ca.key off the machines: it is needed only to add one.%n");
    }

    private Identity authority() throws IOException {
        Path certificate = Durably.createFolder(folder).resolve("ca.crt");
        Path key = folder.resolve("ca.key");
        if (Files.exists(certificate)) {
            require(Files.exists(key), certificate + " is there without its key, ca.key");
            return Identity.load(certificate, key);
        }
        require(!Files.exists(key), key + " is there without its certificate, ca.crt");
        Identity made = Identity.authority();
        made.save(certificate, key);
        return made;
    }
}
