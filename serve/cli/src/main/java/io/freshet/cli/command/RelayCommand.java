package io.freshet.cli.command;

import io.freshet.bench.wire.Relay;
import io.freshet.cli.status.Logins;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "bench-relay",
        description = {
            "Hold clients' sockets for freshet bench --relays, which runs on another machine.",
            "It stays in the foreground, and connects only to the gateways in the folder's cluster file."
        })
final class RelayCommand extends ClusterCommand {
    @Option(names = "--port", paramLabel = "P", description = "Where drivers find it. The default is ${DEFAULT-VALUE}.")
    private int port = Relay.USUAL_PORT;

    @Override
    void run() throws IOException {
        try (Relay relay = new Relay(Logins.gateways(cluster().config()).values(), port)) {
            out().printf("Relaying on port %d%n", relay.port());
            relay.awaitClose();
        }
    }
}
