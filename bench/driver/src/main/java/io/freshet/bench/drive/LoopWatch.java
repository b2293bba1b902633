package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Lateness;
import io.freshet.bench.wire.Loops;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** A timer on one of the driver's loops. Whatever makes it late delays that loop's requests and answers as much. */
final class LoopWatch implements Runnable {
    private static final long PERIOD = 10 * Clock.MILLISECOND;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final EventLoop loop;
    private final Lateness.Part part;
    private long due = Clock.now();

    private LoopWatch(EventLoop loop, Lateness.Part part) {
        this.loop = loop;
        this.part = part;
    }

    /** Loops whose lateness counts against the run. */
    static Loops watched(String name, int count, Lateness lateness) {
        Loops loops = new Loops(name, count);
        loops.all().forEach(loop -> loop.execute(new LoopWatch(loop, lateness.part("a " + name + "s' loop"))));
        return loops;
    }

    @Override
    public void run() {
        long now = Clock.now();
        // A stall counts for every time that it covers.
        for (; due <= now; due += PERIOD) {
            part.did(due, now);
        }
        part.used(THREADS.getCurrentThreadCpuTime(), now);
        Loops.later(loop, due - now, this);
    }
}
