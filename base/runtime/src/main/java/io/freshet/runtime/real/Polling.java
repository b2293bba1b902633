package io.freshet.runtime.real;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Paces a thread that keeps asking a server. Other threads can hurry it, and wait for its next answer. */
public final class Polling {
    private final Duration period;
    private final Semaphore pokes = new Semaphore(0);
    private long finishedNanos = System.nanoTime();

    public Polling(Duration period) {
        this.period = period;
    }

    /** For the polling thread: waits for a period, or until it is poked. */
    public void rest() throws InterruptedException {
        if (pokes.tryAcquire(period.toNanos(), TimeUnit.NANOSECONDS)) {
            pokes.drainPermits();
        }
    }

    /** For the polling thread: the question that it asked then has been answered or refused. */
    public synchronized void finished(long askedNanos) {
        finishedNanos = askedNanos;
        notifyAll();
    }

    /** Has the server asked at once. */
    public void poke() {
        pokes.release();
    }

    /** Waits until a question that was asked after {@code nanos} has finished, and says whether that was by the deadline. */
    public synchronized boolean await(long nanos, long deadline) throws InterruptedException {
        while (finishedNanos - nanos < 0 && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return finishedNanos - nanos >= 0;
    }
}
