package io.freshet.cli.status;

import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.AdminClient;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.NettyEnv;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A command's links to the nodes, on a loop of their own. */
public final class Admin implements AutoCloseable {
    /** Leaves {@code status} time to start and to print within its three seconds. */
    static final Duration PATIENCE = Duration.ofMillis(1400);

    private final NettyEnv env;
    private final AdminClient client;

    public Admin(ClusterConfig config) {
        env = NettyEnv.tool(config, "command", failure -> {
            System.err.println("freshet: " + failure);
            Runtime.getRuntime().halt(1);
        });
        client = new AdminClient(env);
    }

    public Env env() {
        return env;
    }

    /** A new client of the controller. */
    public ControllerClient controller() {
        return CompletableFuture.supplyAsync(() -> new ControllerClient(env, _ -> {}), env::execute)
                .join();
    }

    public AdminClient client() {
        return client;
    }

    /** What the nodes that answer say. */
    public Map<String, NodeStatus> statuses() {
        Map<String, NodeStatus> statuses = new HashMap<>();
        client.status(PATIENCE).forEach((node, report) -> statuses.put(node, report.status()));
        return statuses;
    }

    @Override
    public void close() {
        env.close();
    }
}
