package io.freshet.cli.status;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A wait for nodes that may be silent. Silence says something about a node only while the command listens, so the wait is
 * counted in ticks of the command's loop, which are missed while it is stopped, starved or loading its classes.
 */
final class Patience {
    private static final Duration TICK = Duration.ofMillis(10);

    /** Shorter than any question's own timeout, which goes by the clock. */
    private static final Duration SURELY_IN_TIME = Duration.ofMillis(800);

    private final Env env;
    private final Duration least;
    private final Duration usual;
    private final Deadline deadline;
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();
    private Duration listened = Duration.ZERO;

    Patience(Env env, Duration usual) {
        this(env, usual, usual, new Deadline(env.nanoTime()));
    }

    /** It listens for the usual time, or until the deadline, but never for less than the least. */
    Patience(Env env, Duration least, Duration usual, Deadline deadline) {
        this.env = env;
        this.least = least;
        this.usual = usual;
        this.deadline = deadline;
    }

    /**
     * Ends with true once the question is settled, or with false once patience has run out. Call it once.
     *
     * @param question runs on the loop, and calls back there when all have answered, refused or timed out. It is asked again
     *     if it may have timed out.
     */
    CompletableFuture<Boolean> waitFor(Consumer<Runnable> question) {
        env.execute(() -> {
            ask(question);
            env.schedule(TICK, this::tick);
        });
        return over;
    }

    private void ask(Consumer<Runnable> question) {
        long asked = env.nanoTime();
        question.accept(() -> {
            if (env.nanoTime() - asked < SURELY_IN_TIME.toNanos()) {
                over.complete(true);
            } else if (!over.isDone()) {
                ask(question);
            }
        });
    }

    private void tick() {
        listened = listened.plus(TICK);
        boolean late = env.nanoTime() - deadline.nanos() >= 0;
        if (listened.compareTo(late ? least : usual) >= 0) {
            over.complete(false);
        } else if (!over.isDone()) {
            env.schedule(TICK, this::tick);
        }
    }
}
