package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Clients that keep committing one statement, from before the constructor returns until they are closed. */
final class Rivals implements AutoCloseable {
    private static final int CLIENTS = 3;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<Integer>> clients = new ArrayList<>();
    private volatile boolean closed;

    /** Each client stops by itself after {@code most} commits. */
    Rivals(String statement, int most) throws InterruptedException {
        CountDownLatch started = new CountDownLatch(CLIENTS);
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(threads.submit(() -> {
                try (Client client = Client.of(2)) {
                    client.run(statement);
                    started.countDown();
                    int commits = 1;
                    for (; commits < most && !closed; commits++) {
                        client.run(statement);
                    }
                    return commits;
                }
            }));
        }
        assertThat(started.await(2, TimeUnit.MINUTES)).isTrue();
    }

    /** Stops them, and says how many commits they made. */
    int stop() {
        closed = true;
        threads.close();
        return clients.stream().mapToInt(Future::resultNow).sum();
    }

    @Override
    public void close() {
        stop();
    }
}
