package io.freshet.cli.cluster;

import io.freshet.bench.measure.Insides;
import io.freshet.bench.scenario.Cluster;
import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.CommandException;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.ClusterStatus;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.Readings;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A local cluster as the benchmark's scenarios control it. */
public final class BenchCluster implements Cluster, AutoCloseable {
    private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(3);
    private static final Duration READING_LIMIT = Duration.ofSeconds(5);

    private final LocalCluster cluster;
    private final Admin admin;
    private final Map<String, Readings> lastReadings = new HashMap<>();

    public BenchCluster(LocalCluster cluster) {
        this.cluster = cluster;
        this.admin = new Admin(cluster.config());
    }

    @Override
    public SequencedMap<String, Endpoint> gateways() {
        return Logins.gateways(cluster.config());
    }

    @Override
    public List<Member> members() {
        return status().nodes().stream()
                .map(node -> new Member(node.name(), node.role().label(), node.source(), node.leader()))
                .toList();
    }

    @Override
    public Map<ProcessHandle, String> processes() {
        Map<ProcessHandle, String> roles = new HashMap<>();
        for (NodeSpec node : cluster.config().nodes()) {
            cluster.processes()
                    .find(node.name())
                    .ifPresent(process -> roles.put(process, node.role().label()));
        }
        return roles;
    }

    @Override
    public List<String> workersOf(String view) {
        return status().views().stream()
                .filter(each -> each.name().equals(view))
                .flatMap(each -> each.workers().stream())
                .toList();
    }

    @Override
    public Insides takeInsides() {
        Insides insides = new Insides();
        for (Readings now : admin.client().readings(READING_LIMIT)) {
            String process = now.node().name() + "/" + now.pid();
            Readings before = lastReadings.getOrDefault(process, now.atStart());
            lastReadings.put(process, now);
            if (now.node().role() == Role.WORKER) {
                insides.addWorker(now.cpuNanos() - before.cpuNanos(), now.leasedSteps() - before.leasedSteps());
            }
            now.stages().forEach((stage, counts) -> {
                long[] earlier = before.stages().getOrDefault(stage, new long[counts.length]);
                for (int bucket = 0; bucket < counts.length; bucket++) {
                    insides.addDurations(stage, Readings.limitNanos(bucket), counts[bucket] - earlier[bucket]);
                }
            });
            now.refusedDeltas()
                    .forEach((reason, count) -> insides.addRefusals(
                            reason, count - before.refusedDeltas().getOrDefault(reason, 0L)));
        }
        return insides;
    }

    @Override
    public void kill(String node) {
        cluster.processes().kill(List.of(node));
    }

    @Override
    public void start(String node) throws IOException {
        cluster.start(node);
        CommandException.require(
                Poll.until(() -> isReady(node), CATCH_UP_LIMIT),
                node + " hasn't caught up " + CATCH_UP_LIMIT.toMinutes() + " minutes after its start");
    }

    @Override
    public void freeze(String worker) throws IOException {
        admin.client().freeze(worker);
        cluster.processes().awaitStopped(worker);
    }

    @Override
    public void resume(String node) {
        cluster.processes().resume(node);
    }

    @Override
    public void lagReplay(String replica, Duration lag) throws IOException {
        admin.client().lag(replica, lag);
    }

    @Override
    public void isolate(List<String> nodes) throws IOException {
        admin.client().isolate(nodes);
    }

    @Override
    public void heal() throws IOException {
        admin.client().heal();
    }

    @Override
    public void stop() throws IOException {
        cluster.down();
    }

    @Override
    public void close() {
        admin.close();
    }

    private boolean isReady(String node) {
        NodeStatus status = admin.statuses().get(node);
        return status != null && status.ready();
    }

    private ClusterStatus status() {
        return ClusterStatus.of(cluster, admin, READING_LIMIT);
    }
}
