package io.freshet.consensus.raft;

import io.freshet.runtime.Env;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Runs MicroRaft's tasks on the loop, at once but never one inside another. */
final class LoopExecutor implements RaftNodeExecutor {
    // MicroRaft resends after four to eight of these. Links are reliable, so haste would only double a slow batch.
    private static final Duration RESEND_ROUND = Duration.ofMillis(125);

    private final Env env;
    private final Runnable afterTasks;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean running;
    private boolean stopped;

    LoopExecutor(Env env, Runnable afterTasks) {
        this.env = env;
        this.afterTasks = afterTasks;
    }

    void stop() {
        stopped = true;
    }

    @Override
    public void execute(Runnable task) {
        if (stopped) {
            return;
        }
        tasks.add(task);
        if (!running) {
            running = true;
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            running = false;
            afterTasks.run();
        }
    }

    @Override
    public void submit(Runnable task) {
        // That task takes the log as synced when it returns. The engine reports syncs as they really finish.
        if (!(task instanceof FlushTask)) {
            execute(task);
        }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        Duration wait = task instanceof LeaderBackoffResetTask ? RESEND_ROUND : RaftClock.toReal(unit.toNanos(delay));
        env.schedule(wait, () -> execute(task));
    }
}
