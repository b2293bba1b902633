package io.freshet.gateway;

import io.freshet.connect.api.Connectors;
import io.freshet.controller.client.ControllerClient;
import io.freshet.gateway.activity.SessionDirectory;
import io.freshet.gateway.auth.Tokens;
import io.freshet.gateway.auth.Users;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.History;
import io.freshet.gateway.cluster.Meters;
import io.freshet.gateway.cluster.TransactionIds;
import io.freshet.gateway.cluster.ViewRenewal;
import io.freshet.gateway.console.Exhibitor;
import io.freshet.gateway.http.HttpServer;
import io.freshet.gateway.limit.Throttle;
import io.freshet.gateway.live.LiveQueries;
import io.freshet.gateway.monitor.Metrics;
import io.freshet.gateway.monitor.Monitor;
import io.freshet.gateway.net.Channels;
import io.freshet.gateway.net.ClientTls;
import io.freshet.gateway.net.Listener;
import io.freshet.gateway.session.RequestLoops;
import io.freshet.gateway.session.SqlServer;
import io.freshet.gateway.statement.PlannerRehearsal;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.forward.ForwardingMirror;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.NettyEnv;
import io.freshet.sinks.run.SinkAdmin;
import io.freshet.sinks.run.SinkEnv;
import io.freshet.sinks.run.SinkHost;
import io.freshet.sinks.run.Targets;
import io.freshet.source.SourceWitnesses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A gateway, wired together. It serves real sockets, so it runs only on a real {@link Env}. */
public final class GatewayNode implements Node {
    /** Loops for one kind of frequent request, of which there may be so many times {@code gateway.loops}. */
    private record Kind(String name, Duration tick, int loopFactor) {}

    /** A commit waits for one tick on its way to the source, and for one on its way back. A read waits only once. */
    private static final Kind COMMITS = new Kind("commits", Duration.ofMillis(2), 1);

    /** Readers' loops work in bursts, as each confirmation lets a batch go. */
    private static final Kind READS = new Kind("reads", Duration.ofMillis(6), 2);

    private final Mirror mirror;
    private final ControllerClient controller;
    private final Meters meters;
    private final List<Listener> listeners;
    private final CompletableFuture<?> warm;

    private GatewayNode(NettyEnv env, Connectors connectors, Targets targets) {
        Metrics metrics = new Metrics(env.metrics());
        mirror = ForwardingMirror.start(env);
        controller = new ControllerClient(env, mirror::adopt);
        mirror.adopt(controller.catalog());
        CompletableFuture<Boolean> rehearsed = new CompletableFuture<>();
        env.offload(() -> PlannerRehearsal.run(SystemCatalog.OBJECTS), () -> rehearsed.complete(true));
        warm = CompletableFuture.allOf(rehearsed, mirror.warmUp());
        meters = Meters.in(env.metrics());
        Throttle throttle = new Throttle(env, controller, mirror);

        TransactionIds ids = new TransactionIds(env, controller);
        SourceWitnesses witnesses = SourceWitnesses.start(env);
        SinkAdmin sinks = SinkHost.start(new SinkEnv(
                env.fork("sinks"),
                controller,
                mirror,
                targets,
                History.of(env.config(), controller)::shown,
                SinkEnv.USUAL_PIECE_BYTES));
        NettyEnv watching = env.fork("monitor");
        Monitor monitor = new Monitor(
                new Cluster(watching, controller, mirror, meters, throttle, ids, witnesses, connectors, sinks));
        watching.execute(() -> {
            RandomGenerator random = new SplittableRandom(watching.random().nextLong());
            ViewRenewal.start(watching, controller, () -> Statements.newId(random));
        });
        Exhibitor exhibitor = new Exhibitor(watching);
        Users users = new Users(
                env.config().get(ClusterSetting.PASSWORD), env.config().secret());
        Tokens tokens = new Tokens(env.config());
        LiveQueries live = new LiveQueries(
                new Cluster(env.fork("live"), controller, mirror, meters, throttle, ids, witnesses, connectors, sinks));
        Optional<ClientTls> tls = ClientTls.of(env.config(), env.self());
        SessionDirectory directory = new SessionDirectory(watching);
        Function<Kind, RequestLoops> loops = kind -> {
            List<SqlServer> servers = new ArrayList<>();
            for (int i = 1; i <= kind.loopFactor * env.config().get(ClusterSetting.GATEWAY_LOOPS); i++) {
                NettyEnv loop = env.fork(kind.name + "-" + i);
                Cluster cluster =
                        new Cluster(loop, controller, mirror, meters, throttle, ids, witnesses, connectors, sinks);
                SqlServer server = new SqlServer(cluster, new Feeds(cluster, live), users, directory, tls, kind.tick);
                loop.spaceTurns(() -> RequestLoops.spacingNanos(server));
                servers.add(server);
            }
            return new RequestLoops(env, servers);
        };
        SqlServer.Places places =
                new SqlServer.Places(loops.apply(COMMITS)::serverFor, loops.apply(READS)::serverFor, Channels::move);
        List<Listener.Server> sql = new ArrayList<>();
        List<Listener.Server> http = new ArrayList<>();
        for (int i = 1; i <= env.config().get(ClusterSetting.GATEWAY_LOOPS); i++) {
            NettyEnv loop = env.fork("clients-" + i);
            Cluster cluster =
                    new Cluster(loop, controller, mirror, meters, throttle, ids, witnesses, connectors, sinks);
            Feeds feeds = new Feeds(cluster, live);
            SqlServer server = new SqlServer(cluster, feeds, users, directory, tls);
            sql.add(new Listener.Server(loop, channel -> server.serve(channel, places)));
            HttpServer web = new HttpServer(cluster, feeds, users, tokens, monitor, metrics, exhibitor);
            http.add(new Listener.Server(loop, channel -> {
                tls.ifPresent(encryption -> encryption.start(channel));
                web.serve(channel);
            }));
        }
        NodeSpec self = env.self();
        listeners = List.of(
                new Listener(env, self.sqlPort(), sql, meters.connections()),
                new Listener(env, self.httpPort(), http, meters.connections()));
    }

    /** Starts a gateway. Call it on the node's loop. */
    public static Node start(Env env, Connectors connectors, Targets targets) {
        return new GatewayNode((NettyEnv) env, connectors, targets);
    }

    @Override
    public Duration windDown() {
        listeners.forEach(Listener::drain);
        return meters.connections().get() == 0 ? Duration.ZERO : Listener.DRAIN_TIME;
    }

    @Override
    public int keepClients(int most) {
        int clients = meters.connections().get();
        if (clients > most) {
            listeners.forEach(listener -> listener.shed(1 - (double) most / clients));
        }
        return clients;
    }

    @Override
    public NodeStatus status() {
        String detail = meters.connections().get() + " connections, "
                + meters.subscriptions().get() + " subscriptions"
                + (controller.isConnected() ? "" : "; the controller can't be reached")
                + (warm.isDone() ? "" : "; warming up");
        return new NodeStatus(warm.isDone() && listeners.stream().allMatch(Listener::isOpen), false, 0, detail);
    }
}
