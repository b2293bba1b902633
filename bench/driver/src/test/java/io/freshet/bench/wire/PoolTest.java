package io.freshet.bench.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PoolTest {
    @AutoClose
    private final Stub stub = new Stub(1);

    @AutoClose
    private final Loops loops = new Loops("test", 1);

    private final Semaphore sent = new Semaphore(0);
    private final Semaphore lost = new Semaphore(0);

    @Test
    void itGrowsWhileJobsWaitAndNoFurtherThanItsLimit() throws InterruptedException {
        submit(new Pool.Limits(2, 5, null), 10);
        assertThat(sent.tryAcquire(5, 1, MINUTES)).isTrue();
        assertThat(sent.tryAcquire(500, MILLISECONDS)).isFalse();
        assertThat(lost.availablePermits()).isZero();
    }

    @Test
    void aJobWithNoAnswerIsLostAndItsConnectionReplaced() throws InterruptedException {
        submit(new Pool.Limits(1, 1, Duration.ofMillis(100)), 3);
        assertThat(lost.tryAcquire(3, 1, MINUTES)).isTrue();
    }

    private void submit(Pool.Limits limits, int jobs) {
        EventLoop loop = loops.all().getFirst();
        Pool pool = new Pool(loop, List.of(stub.endpoint()), limits, Throwable::printStackTrace);
        for (int i = 0; i < jobs; i++) {
            loop.execute(() -> pool.submit(new Unanswered()));
        }
    }

    /** It takes a connection, and asks nothing on it. */
    private final class Unanswered implements Pool.Job {
        @Override
        public boolean send(PgConnection connection) {
            sent.release();
            return true;
        }

        @Override
        public void answered(PgConnection connection, @Nullable ServerError error) {}

        @Override
        public void lost() {
            lost.release();
        }
    }
}
