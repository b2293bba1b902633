package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.data.Workload;
import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.machines.Host;
import io.freshet.cli.machines.Placer;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.nio.file.Files;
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

    @Mixin
    private final MachineOptions machines = new MachineOptions();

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

    @Option(
            names = "--capture-groups",
            paramLabel = "N",
            description = "Spread the followed sources over N groups of capture nodes. It can't be changed later.")
    private int captureGroups = 1;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A cluster setting, such as standbys=0.")
    private Map<String, String> settings = new LinkedHashMap<>();

    /** Off by default. {@link ClusterConfig#withAllowFaults} says what it gains, why it is off and when to turn it on. */
    @Option(names = "--allow-faults", description = "Let freshet fault, and the scenarios of freshet bench, work.")
    private boolean allowFaults;

    @Mixin
    private final IdentityOptions identity = new IdentityOptions();

    @Override
    void run() throws IOException {
        boolean exists = Files.exists(dir.resolve(ClusterConfig.FILE_NAME));
        require(!exists || identity.isGiven(), dir + " holds a cluster already");
        sources = Layout.named(sources);
        Layout.requireSourceNames(sources);
        Layout.requireCaptureGroups(captureGroups);
        List<Blueprint.Pool> pools = machines.pools();
        require(!pools.isEmpty(), "init needs --machines");
        List<Host> hosts = Host.of(pools);
        int workers = (int) Math.max(
                2, hosts.stream().filter(host -> host.takes(Role.WORKER)).count());
        int gateways = Math.max(Layout.USUAL_GATEWAYS, hosts.size() / MACHINES_PER_GATEWAY);
        Blueprint layout = size.over(new Blueprint(
                pools, sources, Math.clamp(machines.zoneCount(), 2, 3), gateways, workers, gateways, port));
        ClusterConfig config = identity.found(Placer.found(layout, List.of(), captureGroups))
                .withLayout(layout)
                .foundedNow()
                .withAllowFaults(allowFaults);
        if (identity.isGiven()) {
            config = config.withSetting(ClusterSetting.HISTORY_FOUNDED.name(), ClusterSetting.FOUNDED_ON_ORDER);
        }
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            config = config.withSetting(setting.getKey(), setting.getValue());
        }
        config.checked();
        if (exists) {
            update(config);
            return;
        }
        ClusterFolder folder = ClusterFolder.create(dir);
        folder.found(config);
        saveUrl(folder, config);
        out().printf(
                        "%d nodes are placed on %d machines. Copy %s to each, and run freshet agent there.%n",
                        config.nodes().size(), hosts.size(), folder.configFile());
    }

    private static void saveUrl(ClusterFolder folder, ClusterConfig config) throws IOException {
        if (!ClusterFolder.awaitsGateways(config)) {
            folder.saveUrl(config);
        }
    }

    private void update(ClusterConfig wanted) throws IOException {
        ClusterFolder folder = ClusterFolder.open(dir);
        ClusterConfig file = ClusterConfig.load(folder.configFile());
        require(
                file.secret().equals(wanted.secret()),
                dir + " holds another cluster: its secret is not that of --identity");
        require(
                file.foundingSources().equals(wanted.foundingSources()),
                dir + " holds a cluster that was founded with the sources " + file.foundingSources());
        ClusterConfig next = file.withSettings(wanted.settings());
        for (ClusterSetting<Long> kept : List.of(ClusterSetting.HISTORY_FOUNDED, ClusterSetting.HISTORY_BASE)) {
            next = next.withSetting(kept.name(), file.get(kept));
        }
        next.save(folder.configFile());
        saveUrl(folder, next);
        out().println("The cluster file is there already, and has these settings now.");
    }
}
