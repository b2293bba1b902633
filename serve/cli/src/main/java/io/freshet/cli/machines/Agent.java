package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.NodeProcesses;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.controller.healing.Offers;
import io.freshet.runtime.admin.Exits;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.ProcessImage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one machine's nodes running. It follows the membership, so it starts nodes that join and stops those that leave,
 * and it keeps the machine's cluster file up to date. It listens on no port but that of its probes, if it has one.
 *
 * <p>Nodes stop with it, unless it is killed outright. Then they run on, and the next agent takes them over. So does
 * the one that it becomes when its launcher leads to another release.
 */
public final class Agent implements AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(100);

    /** A little longer than a gateway takes to let its clients go. */
    private static final Duration FOR_GATEWAYS = Duration.ofSeconds(13);

    private static final Duration FOR_OTHERS = Duration.ofSeconds(3);
    private static final Duration RETRY_RELEASE = Duration.ofSeconds(10);

    private final ClusterFolder folder;
    private final NodeProcesses processes;
    private final String machine;
    private final PrintWriter log;
    private final Admin admin;
    private final FileLock sole;
    private final Map<String, Ward> wards = new LinkedHashMap<>();
    private final @Nullable Integer probePort;
    private final @Nullable Probes probes;
    private volatile ClusterConfig config;
    private boolean closed;
    private long nextReleaseNanos = System.nanoTime();

    /** What a newly installed release says against running this cluster, while it is being asked. */
    private @Nullable CompletableFuture<Optional<String>> trial;

    /** A node of this machine. */
    private static final class Ward {
        final NodeSpec spec;
        final Backoff backoff = new Backoff();

        @Nullable
        Process child;

        /** The node's process, which is not a child if an earlier agent started it. */
        @Nullable
        ProcessHandle process;

        long dueNanos = System.nanoTime();

        /** Whether it last ended on request. */
        boolean wasAsked;

        Ward(NodeSpec spec) {
            this.spec = spec;
        }
    }

    /** With a null {@code machine}, it is the one of the file's that has this host's name or one of its addresses. */
    public Agent(LocalCluster cluster, @Nullable String machine, @Nullable Integer probePort, PrintWriter log)
            throws IOException {
        require(
                !cluster.config().nodes().isEmpty(),
                "the cluster file has no nodes yet: place them with freshet apply");
        this.folder = cluster.folder();
        this.processes = cluster.processes();
        this.config = cluster.config();
        this.machine = machine == null ? ThisMachine.among(machinesOf(config)) : machine;
        this.log = log;
        this.sole = folder.lockForAgent();
        cluster.settleFolders();
        if (ClusterFolder.awaitsGateways(config)) {
            folder.claimForNewHistory(config);
        }
        this.admin = new Admin(config);
        admin.followMembership();
        this.probePort = probePort;
        this.probes = probePort == null ? null : new Probes(probePort, admin, this.machine, this::say);
    }

    /** Supervises until {@link #stopNodes}. */
    public void run() throws IOException {
        say("Supervising the nodes of " + machine);
        follow(admin.config());
        admin.env().execute(() -> Offers.keepMaking(admin.env(), () -> MachineOffer.of(machine, config, folder)));
        while (tick()) {
            LockSupport.parkNanos(TICK.toNanos());
        }
    }

    /** Has the nodes hand their work over and end, and kills those that don't in time. It ends {@link #run} too. Any thread may call it. */
    public synchronized void stopNodes() {
        closed = true;
        if (probes != null) {
            probes.beginStopping();
        }
        // Clients may still need the others.
        askToEnd(role -> role == Role.GATEWAY, FOR_GATEWAYS);
        askToEnd(role -> role != Role.GATEWAY, FOR_OTHERS);
        processes.kill(List.copyOf(wards.keySet()));
    }

    private void askToEnd(Predicate<Role> chosen, Duration patience) {
        List<Ward> leaving = wards.values().stream()
                .filter(ward -> chosen.test(ward.spec.role()) && isAlive(ward))
                .toList();
        List<String> names = leaving.stream().map(ward -> ward.spec.name()).toList();
        if (!names.isEmpty()) {
            say("Stopping " + Steering.describe(names));
            try {
                admin.client().restart(names);
                Poll.until(() -> leaving.stream().noneMatch(Agent::isAlive), patience);
            } catch (IOException | IllegalArgumentException e) {
                say("They can't hand their work over: " + e.getMessage());
            }
        }
    }

    /** After a failure of the agent's own, such as a full disk, its nodes run on. */
    @Override
    public synchronized void close() throws IOException {
        wards.clear();
        if (probes != null) {
            probes.close();
        }
        admin.close();
        sole.channel().close();
    }

    private static List<String> machinesOf(ClusterConfig config) {
        Stream<String> listed = config.layout() == null
                ? Stream.empty()
                : Host.of(config.layout().machines()).stream().map(Host::name);
        return Stream.concat(config.nodes().stream().map(NodeSpec::machine), listed)
                .distinct()
                .toList();
    }

    private synchronized boolean tick() throws IOException {
        if (closed) {
            return false;
        }
        if (admin.config().membership().isNewsTo(config.membership())) {
            follow(admin.config());
        }
        Launcher.ofThisProcess().ifPresent(this::followRelease);
        for (Ward ward : wards.values()) {
            if (ward.process != null && !isAlive(ward)) {
                ended(ward, ward.process);
            }
            // One that has failed can't wait to see which release it is to run.
            if (ward.process == null && System.nanoTime() - ward.dueNanos >= 0 && (trial == null || !ward.wasAsked)) {
                start(ward);
            }
            processes.trimLog(ward.spec.name());
        }
        return true;
    }

    /** Becomes the agent of the release that is installed now, unless that one couldn't run this cluster. */
    private void followRelease(Launcher launcher) {
        Optional<Path> other = launcher.other();
        if (other.isEmpty() || System.nanoTime() - nextReleaseNanos < 0) {
            trial = null;
            return;
        }
        String dir = "--dir=" + folder.root();
        if (trial == null) {
            trial = CompletableFuture.supplyAsync(() -> launcher.complaintAbout(List.of("agent", dir, "--check")));
        }
        if (!trial.isDone()) {
            return;
        }
        try {
            Optional<String> complaint = trial.join();
            if (complaint.isPresent()) {
                throw new IOException(complaint.get());
            }
            say("Changing to the release in " + other.get() + ". Each node gets it when it next starts");
            List<String> arguments = new ArrayList<>(List.of("agent", dir, "--machine=" + machine));
            if (probePort != null) {
                arguments.add("--probe-port=" + probePort);
            }
            launcher.become(arguments);
        } catch (IOException e) {
            say("Not changing to the release in " + other.get() + ": " + e.getMessage());
            nextReleaseNanos = System.nanoTime() + RETRY_RELEASE.toNanos();
        }
    }

    private synchronized void follow(ClusterConfig latest) throws IOException {
        // Nodes that were replaced while the machine was away leave as any others do.
        config.nodes().stream()
                .filter(node -> node.machine().equals(machine))
                .forEach(node -> wards.computeIfAbsent(node.name(), _ -> new Ward(node)));
        config = folder.saveMembership(
                latest.membership(), (file, later) -> LayoutDrift.followAsAgent(machine, file, later));
        Map<String, NodeSpec> own = new LinkedHashMap<>();
        config.nodes().stream()
                .filter(node -> node.machine().equals(machine))
                .forEach(node -> own.put(node.name(), node));
        for (Ward ward : List.copyOf(wards.values())) {
            String name = ward.spec.name();
            NodeSpec now = own.get(name);
            if (now == null || !now.address().equals(ward.spec.address()) || now.joined() != ward.spec.joined()) {
                wards.remove(name);
                processes.kill(List.of(name));
                say(name + " has left"
                        + folder.setAside(name)
                                .map(aside -> ", and its folder is now " + aside)
                                .orElse(""));
            }
        }
        own.values().forEach(node -> wards.computeIfAbsent(node.name(), _ -> new Ward(node)));
    }

    private static boolean isAlive(Ward ward) {
        return ward.child != null
                ? ward.child.isAlive()
                : ward.process != null && !NodeProcesses.hasEnded(ward.process);
    }

    private void ended(Ward ward, ProcessHandle process) {
        int status = ward.child == null ? ProcessImage.reap(process.pid()).orElse(-1) : ward.child.exitValue();
        Duration wait = Exits.timeDown(status).orElseGet(() -> ward.backoff.afterFailure(System.nanoTime()));
        say(ward.spec.name() + " ended" + (status < 0 ? "" : " with status " + status) + ", and starts again in "
                + wait.toMillis() + " ms");
        ward.wasAsked = Exits.timeDown(status).isPresent();
        ward.child = null;
        ward.process = null;
        ward.dueNanos = System.nanoTime() + wait.toNanos();
    }

    /** The file is read again, so that a node that restarts gets the settings as they are now. */
    private void start(Ward ward) {
        String name = ward.spec.name();
        ward.backoff.started(System.nanoTime());
        ward.process = processes.find(name).orElse(null);
        if (ward.process != null) {
            say(name + " is running already, as pid " + ward.process.pid());
            return;
        }
        try {
            Process child = processes.spawn(ward.spec, ClusterConfig.load(folder.configFile()));
            ward.child = child;
            ward.process = child.toHandle();
            say(name + " started, as pid " + child.pid());
        } catch (IOException e) {
            say(name + " could not be started: " + e.getMessage());
            ward.dueNanos = System.nanoTime()
                    + ward.backoff.afterFailure(System.nanoTime()).toNanos();
        }
    }

    private void say(String news) {
        log.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + news);
        log.flush();
    }
}
