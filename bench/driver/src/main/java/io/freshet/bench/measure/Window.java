package io.freshet.bench.measure;

/** The time that counts: after the warm-up, and before the final checks. */
public final class Window {
    private volatile long start = Long.MAX_VALUE;
    private volatile long end = Long.MAX_VALUE;

    public void open() {
        start = Clock.now();
    }

    public void close() {
        end = Clock.now();
    }

    public boolean contains(long time) {
        return time >= start && time < end;
    }

    boolean hasClosed() {
        return end != Long.MAX_VALUE;
    }

    public long start() {
        return start;
    }

    /** The length of the closed window. */
    public double seconds() {
        return (double) (end - start) / Clock.SECOND;
    }
}
