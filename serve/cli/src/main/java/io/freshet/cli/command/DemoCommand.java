package io.freshet.cli.command;

import io.freshet.bench.Demo;
import io.freshet.bench.Load;
import io.freshet.cli.cluster.BenchCluster;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Machine;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.cluster.TemporaryCluster;
import io.freshet.cli.demo.Show;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.Logins;
import java.io.IOException;
import java.sql.SQLException;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description = {
            "Start a cluster sized to this machine, drive the Lumen workload, and show freshness live.",
            "Ctrl-C stops every node."
        })
final class DemoCommand extends LumenCommand {
    private static final String INVITATION = """

            The console has a dispatcher's board, and buttons that set off failures:
              CONSOLE
            Or try it from another terminal. Ctrl-C here stops every node.
              psql URL
              CREATE MATERIALIZED VIEW by_status AS SELECT status, count(*) FROM shipments.shipments GROUP BY status;
              SELECT * FROM by_status ORDER BY status \\watch 0.5
            """;

    @Override
    void run() throws IOException, SQLException {
        Machine machine = Machine.current();
        Load load = load(machine.demoScale());
        Layout usual = layout().withGateways(Demo.WIDEST.gatewayCount());
        Layout layout = options.port != null || Ports.areFree(usual) ? usual : Ports.anywhereFree(usual);
        try (TemporaryCluster temporary =
                new TemporaryCluster(options.newConfig(layout).withAllowFaults(true), dir)) {
            LocalCluster cluster = temporary.cluster();
            out().printf(
                            "Lumen at scale %s, for %d cores and %d GB. The cluster is in %s%n",
                            load.scale(),
                            machine.cores(),
                            Math.round(machine.memoryMb() / 1024.0),
                            cluster.folder().root());
            start(cluster, out());
            String invitation = INVITATION
                    .replace("URL", Logins.url(cluster.config()))
                    .replace("CONSOLE", Logins.consoleUrl(cluster.config()));
            try (BenchCluster controls = new BenchCluster(cluster);
                    Admin links = new Admin(cluster.config());
                    Demo demo = new Demo(controls, load, out())) {
                new Show(demo, links.env(), out()).run(invitation);
            }
        }
    }
}
