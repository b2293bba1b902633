package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;

/** Finds out which of a cluster file's machines this one is. */
final class ThisMachine {
    private ThisMachine() {}

    /** The host's own name is tried first, which spares a look-up for each machine. */
    static String among(List<String> machines) {
        List<String> found = ownName()
                .filter(machines::contains)
                .map(List::of)
                .orElseGet(() -> machines.stream().filter(ThisMachine::isHere).toList());
        require(!found.isEmpty(), "none of the cluster file's machines is this one: say which with --machine");
        require(
                found.size() == 1,
                "this machine could be any of " + String.join(", ", found) + ": say which with --machine");
        return found.getFirst();
    }

    private static Optional<String> ownName() {
        try {
            return Optional.of(InetAddress.getLocalHost().getHostName());
        } catch (UnknownHostException e) {
            return Optional.empty();
        }
    }

    private static boolean isHere(String host) {
        try {
            return NetworkInterface.getByInetAddress(InetAddress.getByName(host)) != null;
        } catch (IOException e) {
            return false;
        }
    }
}
