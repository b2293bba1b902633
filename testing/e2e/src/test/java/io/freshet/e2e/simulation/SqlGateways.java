package io.freshet.e2e.simulation;

import io.freshet.catalog.Catalog;
import io.freshet.connect.api.Connectors;
import io.freshet.gateway.activity.SessionDirectory;
import io.freshet.gateway.auth.Users;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.Meters;
import io.freshet.gateway.cluster.TransactionIds;
import io.freshet.gateway.limit.Throttle;
import io.freshet.gateway.live.LiveQueries;
import io.freshet.gateway.session.SqlServer;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.postgres.PostgresConnector;
import io.freshet.runtime.Env;
import io.freshet.sim.Simulation;
import io.freshet.sinks.RealTargets;
import io.freshet.sinks.run.Endings;
import io.freshet.sinks.run.SinkAdmin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The production SQL server, on each of a scenario's gateways and after each of their restarts. */
final class SqlGateways {
    private static final Users USERS = new Users(SqlClient.PASSWORD, "simulated");

    private final Simulation sim;
    private final Map<String, SqlServer> servers = new TreeMap<>();

    SqlGateways(Scenario scenario) {
        this.sim = scenario.sim;
        scenario.addClients(this::serve);
    }

    SqlServer any() {
        return List.copyOf(servers.values()).get(sim.random().nextInt(servers.size()));
    }

    SqlServer named(String gateway) {
        return servers.get(gateway);
    }

    boolean isRunning(SqlServer server) {
        String name = server.cluster().env().self().name();
        return sim.node(name).isRunning() && server.equals(servers.get(name));
    }

    private void serve(Clients gateway) {
        Env env = gateway.env;
        Throttle throttle = new Throttle(env, gateway.controller(), gateway.mirror);
        RealTargets targets = new RealTargets(env);
        Cluster cluster = new Cluster(
                env,
                gateway.controller(),
                gateway.mirror,
                Meters.in(env.metrics()),
                throttle,
                new TransactionIds(env, gateway.controller()),
                Objects.requireNonNull(gateway.witnesses),
                new Connectors(new PostgresConnector(env)),
                new SinkAdmin(env, targets, new Endings(env, gateway.controller(), targets)));
        servers.put(
                env.self().name(),
                new SqlServer(
                        cluster,
                        new Feeds(cluster, new LiveQueries(cluster)),
                        USERS,
                        new SessionDirectory(env),
                        Optional.empty()));
    }

    /** Sends a statement until it succeeds, and gives its value. With a timeout, DDL could land unseen and then fail for good. */
    @Nullable
    String run(String sql) {
        List<SqlClient.Answer> answers = new ArrayList<>();
        while (answers.size() < 50) {
            SqlClient client =
                    SqlClient.patient(sim, this, any().cluster().env().self().name());
            answers.add(client.run(sql));
            client.hangUp();
            if (answers.getLast().succeeded()) {
                return answers.getLast().value();
            }
        }
        throw new AssertionError(sql + " gave " + answers);
    }

    /** The newest catalog that any gateway has. */
    Catalog catalog() {
        return servers.values().stream()
                .map(server -> server.cluster().catalog())
                .max(Comparator.comparingLong(Catalog::version))
                .orElseThrow();
    }
}
