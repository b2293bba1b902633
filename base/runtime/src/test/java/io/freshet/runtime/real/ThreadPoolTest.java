package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.freshet.runtime.Pool;
import io.freshet.runtime.Pool.Priority;
import java.io.File;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPoolTest {
    private static final int MOST_NICENESS = 19;

    private final Pool pool = new ThreadPool("node", Runnable::run);

    @Test
    void noTaskWaitsForThoseOfALowerPriority() {
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        for (int i = 0; i < 2 * pool.threads(); i++) {
            pool.execute(Priority.SPARE, released::join);
        }
        pool.execute(Priority.BULK, () -> released.complete(true));

        assertThat(released).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aPromptTaskIsNotAsNiceAsTheSpareOneThatStartedIt() {
        int own = niceness();
        CompletableFuture<Integer> spare = new CompletableFuture<>();
        CompletableFuture<Integer> prompt = spare.thenApplyAsync(_ -> niceness(), at(Priority.PROMPT));
        pool.execute(Priority.SPARE, () -> spare.complete(niceness()));

        assertThat(prompt.join()).isEqualTo(own);
        assertThat(spare.join()).isEqualTo(Math.min(own + 12, MOST_NICENESS));
    }

    private Executor at(Priority priority) {
        return task -> pool.execute(priority, task);
    }

    private static int niceness() {
        String stat = contentOf(new File("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }
}
