package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.core.Versions;
import io.freshet.runtime.Env;
import io.freshet.runtime.Uptime;
import io.freshet.runtime.admin.Ailment;
import io.freshet.runtime.admin.Build;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.VersionException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One simulated machine: its disk, its wall clock, and the process that runs on it, if any. */
public final class SimNode {
    private static final long CPU_PERIOD_NANOS = 100_000_000;
    private static final long START_MICROS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * 1000;

    private final Simulation simulation;

    private final String name;
    private final SplittableRandom random;
    private final SimDisk disk;
    private final Usage usage = new Usage();
    private @Nullable Function<Env, ?> program;
    private @Nullable SimProcess process;
    private @Nullable Object instance;
    private Usage.Prices prices = Usage.Prices.USUAL;
    private @Nullable ClusterConfig file;
    private @Nullable NodeSpec spec;
    private Build build = new Build("simulated", Versions.OF_THIS_BUILD);
    private boolean retired;
    private boolean powered = true;
    private long clockErrorMicros;
    private long sleptMicros;
    private int boots;
    private int lossPercent;
    private int cpuPercent;
    private long longestOffloadNanos = 1_000_000;
    private long taskNanos;
    private long tasksRun;

    SimNode(Simulation simulation, String name, SplittableRandom random) {
        this.simulation = simulation;
        this.name = name;
        this.random = random;
        this.disk = new SimDisk(
                random.split(), this::wallMicros, () -> simulation.scheduler().thread() instanceof SimEnv);
    }

    /** The node's name. */
    public String name() {
        return name;
    }

    /** The node's disk, with its faults. */
    public SimDisk disk() {
        return disk;
    }

    /** Starts a process that runs this program on its first loop, and returns what the program does. */
    public <T> T start(Function<Env, T> newProgram) {
        Check.that(!isRunning(), "%s is already running", name());
        program = newProgram;
        powered = true;
        process = new SimProcess(simulation, this, random.split());
        SimEnv env = process.newLoop("main");
        List<T> result = new ArrayList<>();
        simulation.scheduler().runAs(env, () -> result.add(newProgram.apply(env)));
        instance = result.getFirst();
        simulation.network().wakeAll();
        return result.getFirst();
    }

    /** Kills the process if it is running, and starts the same program again on whatever the disk holds. */
    public void restart() {
        kill();
        try {
            if (!retired) {
                start(Check.notNull(program, "the program of " + name()));
            }
        } catch (VersionException e) {
            LoggerFactory.getLogger(SimNode.class).info("{} doesn't start: {}", name, e.getMessage());
        }
    }

    /** Kills the process, and ignores every later {@link #restart}. */
    public void retire() {
        retired = true;
        kill();
    }

    /** From now on the node starts from this cluster file, whatever becomes of the simulation's. */
    public void keepFile(ClusterConfig kept) {
        file = kept;
        spec = null;
    }

    /** From now on the node's processes take themselves for this build. One that is too old for the cluster stops, or doesn't start. */
    public void install(Build installed) {
        build = installed;
    }

    /** What the program returned when it was last started. */
    public <T> T instance(Class<T> type) {
        return type.cast(Check.notNull(instance, "the program of " + name()));
    }

    /** Whether a process exists, paused or not. A full or failing disk can end it. */
    public boolean isRunning() {
        return process != null;
    }

    /** Like SIGKILL: links close, and what was written stays, though it is still not synced. */
    public void kill() {
        SimProcess victim = process;
        process = null;
        if (victim != null) {
            victim.end();
        }
    }

    /** Ends the process without closing its links, and drops or tears what the disk had not synced. */
    public void losePower() {
        powered = false;
        boots++;
        kill();
        disk.losePower();
    }

    /** Like SIGSTOP: nothing runs until {@link #resume}, and links stay open. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    /** Like one long turn of its first loop. Any others go on. */
    public void holdFirstLoop(Duration time) {
        Check.notNull(process, "the process").firstLoop().hold(time);
    }

    /** Like SIGCONT. */
    public void resume() {
        if (process != null) {
            process.resume();
            simulation.network().wakeAll();
        }
    }

    /** Moves the wall clock, forward or back. */
    public void jumpClock(Duration by) {
        clockErrorMicros += by.toNanos() / 1000;
    }

    /** Like waking from a suspension: the wall clock has moved on, and the monotonic one has not. */
    public void wakeAfter(Duration sleep) {
        jumpClock(sleep);
        sleptMicros += sleep.toNanos() / 1000;
    }

    /** Makes offloaded work, and so every sync, take up to this long. It starts at 1 ms. */
    public void setOffloadTime(Duration longest) {
        longestOffloadNanos = longest.toNanos();
    }

    /** Makes each task of its pool take this much longer. */
    public void setTaskTime(Duration time) {
        taskNanos = time.toNanos();
    }

    /** How many tasks its pools have run. */
    public long tasksRun() {
        return tasksRun;
    }

    long taskNanos() {
        return taskNanos;
    }

    void countTask() {
        tasksRun++;
    }

    /** Gives the machine so much of an ailment, as {@code freshet fault} does. 0 ends it. */
    public void setAilment(Ailment ailment, int amount) {
        switch (ailment) {
            case SLOW_DISK -> disk.setSyncTime(Duration.ofMillis(amount));
            case SLOW_CPU -> cpuPercent = amount;
            case PACKET_LOSS -> lossPercent = amount;
        }
    }

    /** What all of this node's processes have done. */
    public Usage usage() {
        return usage;
    }

    /** Sets what the node's loops take their CPU time to be. It doesn't slow them down. */
    public void setPrices(Usage.Prices newPrices) {
        prices = newPrices;
    }

    public Usage.Prices prices() {
        return prices;
    }

    /** How many links the node has open. */
    public int links() {
        return process == null ? 0 : process.links();
    }

    Build build() {
        return build;
    }

    ClusterConfig file() {
        return file == null ? simulation.config() : file;
    }

    /** A node that has yet to join may be called already, and is then taken for a tool. */
    NodeSpec spec() {
        if (spec == null) {
            spec = file().find(name).orElse(null);
        }
        return spec == null ? NodeSpec.tool(name) : spec;
    }

    @Nullable
    SimProcess process() {
        return process;
    }

    boolean isElsewhereIn(ClusterConfig known) {
        return known.find(name)
                .filter(node -> !node.address().equals(spec().address()))
                .isPresent();
    }

    int lossPercent() {
        return lossPercent;
    }

    /** How long it is until the machine next runs its process, which is 0 while it does. */
    long nanosUntilCpu() {
        long intoPeriod = simulation.scheduler().now() % CPU_PERIOD_NANOS;
        return cpuPercent == 0 || intoPeriod < CPU_PERIOD_NANOS / 100 * cpuPercent ? 0 : CPU_PERIOD_NANOS - intoPeriod;
    }

    boolean isPowered() {
        return powered;
    }

    long wallMicros() {
        return START_MICROS + simulation.scheduler().now() / 1000 + clockErrorMicros;
    }

    Uptime uptime() {
        return new Uptime(name + "/" + boots, simulation.scheduler().now() / 1000 + sleptMicros);
    }

    long drawHalfOffloadNanos() {
        return random.nextLong(longestOffloadNanos / 2 + 1);
    }
}
