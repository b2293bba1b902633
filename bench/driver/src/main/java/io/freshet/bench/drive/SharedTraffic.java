package io.freshet.bench.drive;

import io.freshet.bench.traffic.Commit;
import io.freshet.bench.traffic.Commits;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One traffic for many loops, none of which ever sleeps or spins for it. Waking a thread takes far longer than a commit holds
 * the traffic, so loops that slept in turn spent half their time asleep, and capped the rate.
 */
final class SharedTraffic {
    private static final long GAP_NANOS = 200_000;

    private final Commits traffic;
    private final Lock turn = new ReentrantLock();

    SharedTraffic(Commits traffic) {
        this.traffic = traffic;
    }

    /** Draws commits until a loop's stock has this many, unless another loop has the traffic. */
    void tryRefill(Queue<Commit> stock, int size) {
        var _ = ifFree(() -> {
            while (stock.size() < size) {
                stock.add(traffic.next());
            }
            return stock;
        });
    }

    /** For each of these commits, what {@link Commits#acknowledge} gives. It is null if another loop has the traffic. */
    @Nullable
    List<List<Commit>> tryAcknowledge(List<Commit> commits) {
        return ifFree(() -> commits.stream().map(traffic::acknowledge).toList());
    }

    /** Runs a short piece of a long job on the traffic, and then leaves the loops time to find it free. */
    <T> T inTurn(Supplier<T> piece) {
        turn.lock();
        try {
            return piece.get();
        } finally {
            turn.unlock();
            LockSupport.parkNanos(GAP_NANOS);
        }
    }

    private <T> @Nullable T ifFree(Supplier<T> work) {
        if (!turn.tryLock()) {
            return null;
        }
        try {
            return work.get();
        } finally {
            turn.unlock();
        }
    }
}
