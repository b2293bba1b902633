package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Heaps;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Memory;
import io.freshet.bench.measure.NodeProcess;
import io.freshet.bench.measure.Pages;
import io.freshet.bench.scenario.Cluster;
import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.machines.Placer;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.ClusterStatus;
import io.freshet.cli.status.Deadline;
import io.freshet.cli.status.Logins;
import io.freshet.cli.status.ViewStatus;
import io.freshet.consensus.member.Member;
import io.freshet.runtime.admin.Ailment;
import io.freshet.runtime.admin.Readings;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Footprint;
import io.freshet.runtime.roll.Heard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster, in one folder or on several machines, as the benchmark's scenarios control it. */
public final class BenchCluster implements Cluster, AutoCloseable {
    private static final Duration FREEZE_LIMIT = Duration.ofMinutes(1);
    private static final Duration READING_LIMIT = Duration.ofSeconds(5);
    private static final Duration ROLL_PATIENCE = Duration.ofMillis(800);

    private final LocalCluster cluster;
    private final Admin admin;

    public BenchCluster(LocalCluster cluster) {
        this.cluster = cluster;
        this.admin = new Admin(cluster.config());
        admin.followMembership();
    }

    @Override
    public SequencedMap<String, Endpoint> gateways() {
        return Logins.gateways(admin.config());
    }

    @Override
    public List<Member> members() {
        return status().nodes().stream()
                .map(node -> new Member(node.name(), node.role().label(), node.machine(), node.source(), node.leader()))
                .toList();
    }

    @Override
    public List<Cost.Use> uses() {
        List<Cost.Use> uses =
                new ArrayList<>(List.of(use(Cost.DRIVER, Cost.DRIVER, Footprint.of(ProcessHandle.current()))));
        Map<String, Heard> roll = isHere() ? Map.of() : admin.roll(ROLL_PATIENCE);
        for (NodeSpec node : admin.config().nodes()) {
            Optional<Footprint> footprint = isHere()
                    ? cluster.processes().find(node.name()).map(Footprint::of).filter(used -> used.cpuMillis() > 0)
                    : Optional.ofNullable(roll.get(node.name()))
                            .map(heard -> new Footprint(
                                    heard.vitals().cpuMillis(), heard.vitals().residentBytes()));
            footprint.ifPresent(used -> uses.add(use(node.name(), node.role().label(), used)));
        }
        return uses;
    }

    @Override
    public List<Memory.Use> memory() {
        return !isHere()
                ? List.of()
                : processes().stream()
                        .filter(process -> !process.role().equals(Cost.DRIVER))
                        .map(process -> new Memory.Use(
                                process.role(),
                                Pages.proportionalBytes(process.pid()),
                                Pages.cachedBytes(cluster.folder().nodeFolder(process.node()))))
                        .toList();
    }

    @Override
    public List<Heaps.Use> heaps() {
        Map<String, Heard> roll = admin.roll(ROLL_PATIENCE);
        return admin.config().nodes().stream()
                .flatMap(node -> Stream.ofNullable(roll.get(node.name()))
                        .map(heard -> new Heaps.Use(
                                node.role().label(), heard.vitals().heapBytes())))
                .toList();
    }

    @Override
    public List<NodeProcess> processes() {
        Stream<NodeProcess> nodes = admin.config().nodes().stream()
                .flatMap(node -> cluster.processes().find(node.name()).stream()
                        .map(process -> new NodeProcess(node.name(), node.role().label(), process.pid())));
        return Stream.concat(
                        nodes,
                        Stream.of(new NodeProcess(
                                Cost.DRIVER,
                                Cost.DRIVER,
                                ProcessHandle.current().pid())))
                .toList();
    }

    @Override
    public Map<String, List<String>> workersOfViews() {
        return status().views().stream().collect(Collectors.toMap(ViewStatus::name, ViewStatus::workers));
    }

    @Override
    public Map<String, Long> positions(List<String> nodes) {
        Map<String, Long> positions = new HashMap<>();
        admin.client()
                .status(nodes, ROLL_PATIENCE)
                .forEach((node, report) -> positions.put(node, report.status().position()));
        return positions;
    }

    @Override
    public Supplier<Insides> insides() {
        Map<String, Readings> lastReadings = new HashMap<>();
        return () -> insidesSince(lastReadings);
    }

    private Insides insidesSince(Map<String, Readings> lastReadings) {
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
                    insides.addDurations(
                            now.node().name(), stage, Readings.limitNanos(bucket), counts[bucket] - earlier[bucket]);
                }
            });
            now.refusedDeltas()
                    .forEach((reason, count) -> insides.addRefusals(
                            reason, count - before.refusedDeltas().getOrDefault(reason, 0L)));
        }
        return insides;
    }

    @Override
    public void kill(List<String> nodes, int secondsDown) throws IOException {
        Map<String, Long> earlier = admin.client().starts(nodes);
        if (isHere()) {
            cluster.processes().kill(nodes);
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(secondsDown));
            cluster.with(admin.config()).startStopped(nodes);
        } else {
            admin.client().crash(nodes, secondsDown);
        }
        awaitReturn(nodes, earlier);
    }

    @Override
    public Collection<List<String>> growToFiveVoters(Consumer<String> progress) throws IOException {
        try (Steering steering = new Steering(cluster, progress)) {
            steering.apply(Placer.layoutOf(steering.refresh()).withVoters(ClusterConfig.MOST_VOTERS));
            ClusterConfig grown = steering.refresh();
            admin.env().current().adopt(grown.membership());
            return grown.nodes().stream()
                    .filter(node -> node.role().isVoter())
                    .map(grown::groupOf)
                    .distinct()
                    .toList();
        }
    }

    @Override
    public void killAll(Runnable whenDead) throws IOException {
        List<String> all = admin.config().nodes().stream().map(NodeSpec::name).toList();
        if (isHere()) {
            cluster.down();
            whenDead.run();
            cluster.startStopped(all);
        } else {
            admin.client().crash(all, 0);
            whenDead.run();
        }
    }

    @Override
    public void lose(List<String> nodes, int secondsSilent) throws IOException {
        Map<String, Long> earlier = admin.client().starts(nodes);
        admin.client().pause(nodes, secondsSilent, true);
        awaitReturn(nodes, earlier);
    }

    @Override
    public Duration replaceAfter() {
        return cluster.config().get(ClusterSetting.REPLACE_AFTER);
    }

    @Override
    public void freeze(String worker, int seconds) throws IOException {
        admin.client().freeze(worker, seconds);
        require(Poll.until(() -> admin.reports(List.of(worker)).isEmpty(), FREEZE_LIMIT), worker + " didn't stop");
    }

    @Override
    public void restartAll(Consumer<String> progress, Consumer<String> before) throws IOException {
        try (Steering steering = new Steering(cluster, progress)) {
            steering.restartAll(null, node -> before.accept(node.name()));
        }
    }

    @Override
    public void raiseVersion(Consumer<String> progress) throws IOException {
        try (Steering steering = new Steering(cluster, progress)) {
            steering.raiseVersion();
        }
    }

    @Override
    public void grow(Consumer<String> progress) throws IOException {
        try (Steering steering = new Steering(cluster, progress)) {
            Blueprint now = Placer.layoutOf(steering.refresh());
            steering.apply(new Blueprint(
                    now.machines(),
                    now.sources(),
                    now.replicas() + 1,
                    now.shards() + 1,
                    now.workers() + 1,
                    now.gateways() + 1,
                    now.port()));
        }
    }

    @Override
    public void drain(List<String> nodes, Consumer<String> progress) throws IOException {
        try (Steering steering = new Steering(cluster, progress)) {
            steering.drain(nodes);
        }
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
    public void slowDisks(List<String> nodes, int millis) throws IOException {
        admin.client().sicken(nodes, Ailment.SLOW_DISK, millis);
    }

    @Override
    public void slowCpus(List<String> nodes, int percent) throws IOException {
        admin.client().sicken(nodes, Ailment.SLOW_CPU, percent);
    }

    @Override
    public void losePackets(List<String> nodes, int percent) throws IOException {
        admin.client().sicken(nodes, Ailment.PACKET_LOSS, percent);
    }

    @Override
    public void heal() throws IOException {
        admin.client().heal();
    }

    @Override
    public void close() {
        admin.close();
    }

    private boolean isHere() {
        return cluster.config().runsInOneFolder();
    }

    private static Cost.Use use(String node, String role, Footprint used) {
        return new Cost.Use(node, role, used.cpuMillis(), used.residentBytes());
    }

    private void awaitReturn(List<String> nodes, Map<String, Long> earlier) {
        try (Steering steering = new Steering(cluster, _ -> {})) {
            steering.awaitReady(nodes, earlier);
        }
    }

    private ClusterStatus status() {
        return ClusterStatus.of(cluster, admin, Deadline.after(READING_LIMIT));
    }
}
