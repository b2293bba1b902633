package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.wire.Loops;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Holds the timing of one loop's arrivals back, in order, until the acknowledgements that came before them are known. */
final class Timings {
    private static final long RETRY_NANOS = 10 * Clock.MILLISECOND;

    private record Arrival(long time, Runnable timing) {}

    private final EventLoop loop;
    private final LongSupplier knownUntil;
    private final Queue<Arrival> waiting = new ArrayDeque<>();

    Timings(EventLoop loop, LongSupplier knownUntil) {
        this.loop = loop;
        this.knownUntil = knownUntil;
    }

    EventLoop loop() {
        return loop;
    }

    void arrived(long time, Runnable timing) {
        if (waiting.isEmpty() && time <= knownUntil.getAsLong()) {
            timing.run();
            return;
        }
        if (waiting.isEmpty()) {
            Loops.later(loop, RETRY_NANOS, this::release);
        }
        waiting.add(new Arrival(time, timing));
    }

    private void release() {
        long known = knownUntil.getAsLong();
        while (!waiting.isEmpty() && waiting.element().time <= known) {
            waiting.remove().timing.run();
        }
        if (!waiting.isEmpty()) {
            Loops.later(loop, RETRY_NANOS, this::release);
        }
    }
}
