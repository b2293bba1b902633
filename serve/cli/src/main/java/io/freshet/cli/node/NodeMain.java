package io.freshet.cli.node;

import io.freshet.capture.CaptureNode;
import io.freshet.capture.CaptureProbes;
import io.freshet.connect.api.Connectors;
import io.freshet.connect.api.SourceNodes;
import io.freshet.controller.ControllerNode;
import io.freshet.core.ClusterVersion;
import io.freshet.gateway.GatewayNode;
import io.freshet.kafka.KafkaConnector;
import io.freshet.mysql.MysqlConnector;
import io.freshet.postgres.PostgresConnector;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.VersionException;
import io.freshet.runtime.real.HostNames;
import io.freshet.runtime.real.NodeProcess;
import io.freshet.sinks.RealTargets;
import io.freshet.source.ReplicaNode;
import io.freshet.source.SourceVoterNode;
import io.freshet.store.StoreNode;
import io.freshet.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Runs one node until its process is killed. */
public final class NodeMain {
    /** A system property with the pid of a process that the node must not outlive. */
    public static final String OWNER_PROPERTY = "freshet.owner";

    private NodeMain() {}

    /** What {@code freshet up} runs, with the cluster file, the node's name and its folder, and no parser to load. */
    public static void main(String[] args) throws InterruptedException {
        try {
            run(Path.of(args[0]), args[1], Path.of(args[2]));
        } catch (IOException | VersionException e) {
            System.err.println(e.getMessage());
            System.exit(1);
        }
    }

    public static void run(Path clusterFile, String name, Path folder) throws IOException, InterruptedException {
        HostNames.expectMoves();
        ClusterVersion.startAtOldest();
        System.getProperties().putIfAbsent(Logging.LEVEL_PROPERTY, "info");
        Long owner = Long.getLong(OWNER_PROPERTY);
        if (owner != null) {
            endWith(owner);
        }
        NodeProcess.start(ClusterConfig.load(clusterFile).checked(), name, folder, env -> {
                    env.onMembership(() -> endIfRemoved(env));
                    return start(
                            env.self().role() == Role.STORE ? OrderedRestores.obey(env, folder) : env,
                            new SourceNodesProcess(clusterFile, folder));
                })
                .awaitClose();
    }

    private static void endIfRemoved(Env env) {
        if (env.config()
                .find(env.self().name())
                .filter(node -> node.address().equals(env.self().address()))
                .isEmpty()) {
            LoggerFactory.getLogger(NodeMain.class).info("Stopping: this node has left the cluster, or was replaced");
            Runtime.getRuntime().halt(0);
        }
    }

    static Node start(Env env, SourceNodes builtIn) {
        Connectors connectors = new Connectors(
                builtIn, new PostgresConnector(env), new KafkaConnector(env), new MysqlConnector(env.config()));
        return switch (env.self().role()) {
            case CONTROLLER -> ControllerNode.start(env, new CaptureProbes(connectors));
            case STORE -> StoreNode.start(env);
            case WORKER -> WorkerNode.start(env);
            case SOURCE -> SourceVoterNode.start(env);
            case REPLICA -> ReplicaNode.start(env);
            case GATEWAY -> GatewayNode.start(env, connectors, new RealTargets(env));
            case CAPTURE -> CaptureNode.start(env, connectors);
            case TOOL -> throw new IllegalArgumentException("a tool is not a node that can be run");
        };
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing comes after the halt.
    private static void endWith(long owner) {
        ProcessHandle.of(owner)
                .map(ProcessHandle::onExit)
                .orElseGet(() -> CompletableFuture.completedFuture(ProcessHandle.current()))
                .thenRun(() -> Runtime.getRuntime().halt(0));
    }
}
