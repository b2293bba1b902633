package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.data.Workload;
import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.machines.Host;
import io.freshet.cli.machines.Placer;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Write the cluster file for a cluster on several machines.",
            "Copy it to each machine, and run freshet agent there."
        })
final class InitCommand extends ClusterCommand {
    private static final int MACHINES_PER_GATEWAY = 20;

    @Option(
            names = "--machines",
            required = true,
            paramLabel = "HOSTS[=ROLES]",
            description = {
                "Hosts such as db[01-40].example.com, and the roles that they are kept for, such as =worker,gateway.",
                "It may be given several times."
            })
    private List<String> machines;

    @Option(
            names = "--zones",
            split = ",",
            paramLabel = "ZONE",
            description = "Failure zones, dealt out to the hosts in turn.")
    private List<String> zones = List.of();

    @Option(
            names = "--sources",
            split = ",",
            paramLabel = "NAME",
            description = "The built-in sources' names, or '' for none. The default is carriers,orders,shipments.")
    private List<String> sources = Workload.LUMEN.sourceNames();

    @Mixin
    private final SizeOptions size = new SizeOptions();

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "On each machine, SQL is on P, HTTP on P+1, and nodes from P+10.")
    private int port = Layout.DEFAULT_PORT;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A cluster setting, such as standbys=0.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--allow-faults", description = "Let freshet fault, and the scenarios of freshet bench, work.")
    private boolean allowFaults;

    @Override
    void run() throws IOException {
        require(!Files.exists(dir.resolve(ClusterConfig.FILE_NAME)), dir + " holds a cluster already");
        sources = Layout.named(sources);
        Layout.requireSourceNames(sources);
        List<Blueprint.Pool> pools = new ArrayList<>();
        machines.forEach(text -> pools.add(pool(text, Host.of(pools).size())));
        List<Host> hosts = Host.of(pools);
        int workers = (int) Math.max(
                2, hosts.stream().filter(host -> host.takes(Role.WORKER)).count());
        int gateways = Math.max(Layout.USUAL_GATEWAYS, hosts.size() / MACHINES_PER_GATEWAY);
        Blueprint layout = size.over(
                new Blueprint(pools, sources, Math.clamp(zones.size(), 2, 3), gateways, workers, gateways, port));
        ClusterConfig config = Logins.withNewPassword(ClusterConfig.of(Placer.found(layout, List.of())))
                .withLayout(layout)
                .withAllowFaults(allowFaults);
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            config = config.withSetting(setting.getKey(), setting.getValue());
        }
        config.checked();
        ClusterFolder folder = ClusterFolder.create(dir);
        folder.found(config);
        folder.saveUrl(config);
        out().printf(
                        "%d nodes are placed on %d machines. Copy %s to each, and run freshet agent there.%n",
                        config.nodes().size(), hosts.size(), folder.configFile());
    }

    /** The zones go on being dealt where the earlier hosts left off. */
    private Blueprint.Pool pool(String text, int earlierHosts) {
        List<String> dealt = new ArrayList<>(zones);
        Collections.rotate(dealt, -earlierHosts);
        String[] parts = text.split("=", 2);
        List<Role> roles = parts.length == 1
                ? List.of()
                : Arrays.stream(parts[1].split(",")).map(InitCommand::role).toList();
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
