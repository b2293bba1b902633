package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Lateness;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.wire.Loops;
import io.freshet.core.Frontier;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LatenessTest {
    private final Meters meters = new Meters(Frontier.EMPTY, 1);
    private final Lateness lateness = meters.lateness();

    @Test
    void aLoopThatStallsMakesTheRunVoid() throws Exception {
        try (Loops loops = LoopWatch.watched("writer", 2, lateness)) {
            meters.window().open();
            EventLoop loop = loops.all().getLast();
            loop.submit(() -> new Supervisor().sleep(Duration.ofMillis(300))).sync();
            loop.schedule(() -> {}, 50, TimeUnit.MILLISECONDS).sync();
        }
        assertThat(lateness.p99Millis()).isGreaterThan(200);
        assertThat(lateness.whyVoid()).hasValueSatisfying(why -> assertThat(why).contains("late", "a writers' loop"));
    }

    @Test
    void neitherARareDelayNorOneOutsideTheWindowDoes() {
        Lateness.Part part = lateness.part("a loop");
        part.did(Clock.now(), Clock.now() + Clock.SECOND);
        meters.window().open();
        long now = Clock.now();
        for (int i = 0; i < 1000; i++) {
            part.did(now, now + (i < 5 ? Clock.SECOND : 9 * Clock.MILLISECOND));
        }
        part.used(0, now);
        part.used(Clock.SECOND / 2, now + Clock.SECOND);
        assertThat(lateness.whyVoid()).isEmpty();
    }

    @Test
    void oneLoopThatIsOverHalfBusyMakesItVoid() {
        meters.window().open();
        long now = Clock.now();
        for (long cpu : new long[] {Clock.SECOND / 10, 6 * Clock.SECOND / 10}) {
            Lateness.Part part = lateness.part("a loop");
            part.used(Clock.SECOND, now);
            part.used(Clock.SECOND + cpu, now + Clock.SECOND);
        }
        assertThat(lateness.whyVoid()).hasValueSatisfying(why -> assertThat(why).contains("0.60 of a core"));
    }
}
