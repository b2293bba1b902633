package io.freshet.sim;

import io.freshet.runtime.Pool;
import io.freshet.runtime.Pool.Priority;

/** Runs each task after a delay that is drawn from the seed, so tasks interleave with each other and with the loops in any order. */
final class SimPool implements Pool {
    private final SimProcess process;
    private final String name;

    SimPool(SimProcess process) {
        this.process = process;
        this.name = process.node.name() + " (pool)";
    }

    @Override
    public int threads() {
        return process.simulation.cores();
    }

    @Override
    public void execute(Priority priority, Runnable task) {
        long longestNanos = switch (priority) {
            case PROMPT -> 100_000;
            case BULK -> 500_000;
            case SPARE -> 2_000_000;
        };
        process.simulation
                .scheduler()
                .add(
                        process.draw(longestNanos) + process.node.taskNanos(),
                        () -> process.run(name, () -> {
                            process.node.countTask();
                            task.run();
                        }));
    }
}
