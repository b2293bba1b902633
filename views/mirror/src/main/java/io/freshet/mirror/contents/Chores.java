package io.freshet.mirror.contents;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Light work that nobody waits for, of which hundreds of views may have some at once. The loop does one piece a turn. */
final class Chores {
    private final Env env;
    private final Queue<Runnable> due = new ArrayDeque<>();

    Chores(Env env) {
        this.env = env;
    }

    boolean isEmpty() {
        return due.isEmpty();
    }

    void add(Runnable chore) {
        if (due.isEmpty()) {
            env.schedule(Duration.ZERO, this::doOne);
        }
        due.add(chore);
    }

    private void doOne() {
        due.element().run();
        due.remove();
        if (!due.isEmpty()) {
            env.schedule(Duration.ZERO, this::doOne);
        }
    }
}
