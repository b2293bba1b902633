package io.freshet.bench.drive;

import io.freshet.bench.traffic.Commit;
import io.freshet.bench.traffic.Commits;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One traffic for many loops. A thread of its own draws the commits ahead, so that no loop spends its time on that, or waits for a
 * thread that has lost its core.
 */
final class SharedTraffic implements AutoCloseable {
    private static final double STOCK_SECONDS = 0.1;
    private static final double REFILL_SECONDS = 0.002;

    /**
     * The others are the newest, since a commit shows a phantom only if it follows closely on the one that it depends on. These keep
     * any row from staying locked in the stock.
     */
    private static final int OLDEST_ONE_IN = 16;

    private static final long GAP_NANOS = 200_000;

    private record Saved(List<Commit> commits, Consumer<List<List<Commit>>> withSequels) {}

    private final Commits traffic;
    private final Deque<Commit> stock = new ConcurrentLinkedDeque<>();
    private final AtomicInteger stocked = new AtomicInteger();
    private final Queue<Saved> saved = new ConcurrentLinkedQueue<>();
    private final int fullStock;
    private final int refillAt;
    private final Thread thread;

    SharedTraffic(Commits traffic, int rate, Supervisor supervisor) {
        this.traffic = traffic;
        this.fullStock = (int) Math.ceil(rate * STOCK_SECONDS);
        this.refillAt = fullStock - (int) Math.ceil(rate * REFILL_SECONDS);
        this.thread = Thread.ofPlatform().name("traffic").daemon().unstarted(supervisor.watched(this::work));
    }

    /** Returns with a full stock. */
    void start() {
        while (stocked.get() < fullStock) {
            draw();
        }
        thread.start();
    }

    /** The next commit on the clock, or null if the stock has run out. */
    @Nullable
    Commit take() {
        Commit commit = ThreadLocalRandom.current().nextInt(OLDEST_ONE_IN) == 0 ? stock.pollFirst() : stock.pollLast();
        if (commit != null && stocked.decrementAndGet() == refillAt) {
            LockSupport.unpark(thread);
        }
        return commit;
    }

    /** Soon calls back, on the traffic's thread, with what {@link Commits#acknowledge} gives for each of these commits. */
    void acknowledge(List<Commit> commits, Consumer<List<List<Commit>>> withSequels) {
        saved.add(new Saved(commits, withSequels));
        LockSupport.unpark(thread);
    }

    /** Runs a short piece of a long job on the traffic, and then leaves its thread time to find it free. */
    <T> T inTurn(Supplier<T> piece) {
        T result = piece.get();
        LockSupport.parkNanos(GAP_NANOS);
        return result;
    }

    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void work() {
        while (!Thread.currentThread().isInterrupted()) {
            Saved next = saved.poll();
            if (next != null) {
                next.withSequels.accept(
                        next.commits.stream().map(traffic::acknowledge).toList());
            } else if (stocked.get() < fullStock) {
                draw();
            } else {
                LockSupport.park();
            }
        }
    }

    private void draw() {
        stock.addLast(traffic.next());
        stocked.incrementAndGet();
    }
}
