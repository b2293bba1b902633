package io.freshet.mirror.delivery;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that wait for all the slow readers of one mirror. Each reader's share is small, but thousands of them can be
 * slow at once. Any thread may use it.
 */
public final class Backlog {
    private final long limit;
    private final AtomicLong bytes = new AtomicLong();

    public Backlog(long limit) {
        this.limit = limit;
    }

    boolean isFull() {
        return bytes.get() >= limit;
    }

    void add(long change) {
        bytes.addAndGet(change);
    }
}
