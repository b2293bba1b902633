package io.freshet.cli.command;

import io.freshet.cli.CommandException;
import io.freshet.cli.machines.Host;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that name a new cluster's machines. */
final class MachineOptions {
    @Option(
            names = "--machines",
            paramLabel = "HOSTS[=ROLES]",
            description = {
                "Hosts such as db[01-40].example.com, and the roles that they are kept for, such as =worker,gateway.",
                "It may be given several times."
            })
    private List<String> machines = List.of();

    @Option(
            names = "--zones",
            split = ",",
            paramLabel = "ZONE",
            description = "Failure zones, dealt out to the hosts in turn.")
    private List<String> zones = List.of();

    /** None if no machine was named. */
    List<Blueprint.Pool> pools() {
        List<Blueprint.Pool> pools = new ArrayList<>();
        machines.forEach(text -> pools.add(pool(text, Host.of(pools).size())));
        return pools;
    }

    int zoneCount() {
        return zones.size();
    }

    /** The zones go on being dealt where the earlier hosts left off. */
    private Blueprint.Pool pool(String text, int earlierHosts) {
        List<String> dealt = new ArrayList<>(zones);
        Collections.rotate(dealt, -earlierHosts);
        String[] parts = text.split("=", 2);
        List<Role> roles = parts.length == 1
                ? List.of()
                : Arrays.stream(parts[1].split(",")).map(MachineOptions::role).toList();
        return new Blueprint.Pool(parts[0], dealt, roles);
    }

    private static Role role(String label) {
        List<Role> roles =
                Arrays.stream(Role.values()).filter(role -> role != Role.TOOL).toList();
        return roles.stream()
                .filter(role -> role.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new CommandException("'" + label + "' is none of "
                        + roles.stream().map(Role::label).toList()));
    }
}
