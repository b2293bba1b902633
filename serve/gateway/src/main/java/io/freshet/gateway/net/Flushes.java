package io.freshet.gateway.net;

import java.util.ArrayList;
import java.util.List;

/**
 * Puts off one loop's flushes, so that several are made in a row. A write runs through more of the kernel than the processor's caches
 * of code hold, so whatever is done between two writes starts cold. See {@code journal/gateway-cores.md}.
 */
public final class Flushes {
    static final int MOST = Integer.getInteger("flushes", 32);

    private final List<Output> due = new ArrayList<>(MOST);
    private boolean isGathering;

    /** Must be followed by {@link #finish} in the same turn of the loop. */
    public void gather() {
        isGathering = true;
    }

    public void add(Output output) {
        due.add(output);
        if (!isGathering || due.size() >= MOST) {
            flush();
        }
    }

    public void finish() {
        isGathering = false;
        flush();
    }

    private void flush() {
        // A flush that fails may end a stream, which may add its own.
        for (int next = 0; next < due.size(); next++) {
            due.get(next).flush();
        }
        due.clear();
    }
}
