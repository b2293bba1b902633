package io.freshet.sim;

import io.freshet.runtime.admin.Build;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.VersionException;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.real.FolderFormat;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** One run of a node's program: its loops, and the protocols that they serve. */
final class SimProcess {
    private static final Logger LOG = LoggerFactory.getLogger(SimProcess.class);

    final Simulation simulation;
    final SimNode node;
    final Build build;
    final CurrentConfig config;
    final SimPool pool;
    final MeterRegistry metrics = new CompositeMeterRegistry();
    final Map<String, SimEnv.Server<?, ?>> servers = new LinkedHashMap<>();
    // Each process has its own origin, so that code which compares two nodes' monotonic clocks fails.
    final long nanoOrigin;

    private final SplittableRandom random;
    private final List<SimEnv> loops = new ArrayList<>();
    private final Queue<Runnable> postponed = new ArrayDeque<>();
    private boolean paused;
    private boolean ended;

    SimProcess(Simulation simulation, SimNode node, SplittableRandom random) {
        this.simulation = simulation;
        this.node = node;
        this.random = random;
        this.build = node.build();
        this.config = new CurrentConfig(node.file(), build.versions(), _ -> {});
        FolderFormat.follow(node.disk(), config.version());
        this.nanoOrigin = random.nextLong(1L << 50);
        this.pool = new SimPool(this);
        var _ = config.listen(this::breakLinksToMovedNodes);
    }

    long draw(long bound) {
        return random.nextLong(bound);
    }

    SimEnv newLoop(String name) {
        SimEnv loop = new SimEnv(this, name, random.split());
        loops.add(loop);
        return loop;
    }

    SimEnv firstLoop() {
        return loops.getFirst();
    }

    void forget(SimEnv loop) {
        loops.remove(loop);
    }

    void breakLinksToMovedNodes() {
        loops.forEach(loop -> loop.links.forEach(SimLink::breakIfPeerHasMoved));
    }

    int links() {
        return loops.stream().mapToInt(loop -> loop.links.size()).sum();
    }

    boolean isPaused() {
        return paused;
    }

    /** Runs code as one of this process's threads, now or when its pause is over. */
    void run(Object thread, Runnable code) {
        if (ended) {
            return;
        }
        boolean isStarved = node.nanosUntilCpu() > 0;
        if (isStarved && postponed.isEmpty()) {
            simulation.scheduler().add(node.nanosUntilCpu(), this::catchUp);
        }
        if (paused || isStarved || !postponed.isEmpty()) {
            postponed.add(() -> runNow(thread, code));
        } else {
            runNow(thread, code);
        }
    }

    void pause() {
        paused = true;
    }

    void resume() {
        if (paused) {
            paused = false;
            simulation.scheduler().add(0, this::catchUp);
        }
    }

    void end() {
        ended = true;
        postponed.clear();
        for (SimEnv loop : List.copyOf(loops)) {
            loop.abort();
        }
    }

    private void catchUp() {
        if (!paused && !postponed.isEmpty()) {
            postponed.remove().run();
            simulation.scheduler().add(node.nanosUntilCpu(), this::catchUp);
        }
    }

    private void runNow(Object thread, Runnable code) {
        if (LOG.isDebugEnabled()) {
            MDC.put("node", "%.4f %s".formatted(simulation.scheduler().now() / 1e9, thread));
        }
        long start = System.nanoTime();
        simulation.scheduler().runAs(thread, () -> {
            try {
                code.run();
            } catch (DiskException | VersionException e) {
                LOG.info("{} stops: {}", node.name(), e.getMessage());
                node.kill();
            }
        });
        node.usage().ran(System.nanoTime() - start);
    }
}
