package io.freshet.consensus.raft;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Runs MicroRaft's tasks on the loop, at once but never one inside another. */
final class LoopExecutor implements RaftNodeExecutor {
    // MicroRaft resends after four to eight of these. Links are reliable, so haste would only double a slow batch.
    private static final Duration RESEND_ROUND = Duration.ofMillis(125);

    private final Env env;
    private final Runnable afterTasks;
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    private final Set<Timer> timers = new HashSet<>();
    private boolean running;
    private boolean stopped;

    LoopExecutor(Env env, Runnable afterTasks) {
        this.env = env;
        this.afterTasks = afterTasks;
    }

    void stop() {
        stopped = true;
        // They would keep the engine's log in memory until they fired.
        timers.forEach(Timer::cancel);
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
        Timer[] own = new Timer[1];
        own[0] = env.schedule(wait, () -> {
            timers.remove(own[0]);
            execute(task);
        });
        timers.add(own[0]);
    }
}
