package io.freshet.cli.status;

import io.freshet.cli.CommandException;
import io.freshet.consensus.client.GoOnWithout;
import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.AdminClient;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.real.NettyEnv;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A command's links to the nodes, on a loop of their own. */
public final class Admin implements AutoCloseable {
    /** Twice the time after which a busy node says that it is busy. */
    static final Duration PATIENCE = Duration.ofSeconds(1);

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
        return CompletableFuture.supplyAsync(() -> new ControllerClient(env, _ -> {}), env)
                .join();
    }

    public AdminClient client() {
        return client;
    }

    /** What the nodes that answer say. */
    public Map<String, NodeStatus> statuses() {
        return statusesOf(client.status(PATIENCE));
    }

    /** The same, waiting for silent nodes no longer than this if all the others have answered. */
    Map<String, NodeStatus> statuses(Duration timeLeft) {
        return statusesOf(client.status(PATIENCE, timeLeft));
    }

    private static Map<String, NodeStatus> statusesOf(Map<String, AdminClient.Report> reports) {
        Map<String, NodeStatus> statuses = new HashMap<>();
        reports.forEach((node, report) -> statuses.put(node, report.status()));
        return statuses;
    }

    /** Orders a voter to stop waiting to hear from a lost one. */
    public void goOnWithout(String voter, String lost) {
        CompletableFuture<Outcome<NodeStatus>> outcome = new CompletableFuture<>();
        env.execute(() -> new CallClient<>(env, voter, GoOnWithout.PROTOCOL)
                .call(new GoOnWithout(lost), PATIENCE, outcome::complete));
        switch (outcome.join()) {
            case Outcome.Done<NodeStatus> _ -> {}
            case Outcome.NotExecuted(String reason) -> throw new CommandException(reason);
            case Outcome.Unknown(String reason) -> throw new CommandException(reason);
        }
    }

    @Override
    public void close() {
        env.close();
    }
}
