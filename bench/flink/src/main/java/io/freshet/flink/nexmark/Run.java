package io.freshet.flink.nexmark;

import io.freshet.flink.Jobs;

/** The timed part of one engine's run: its wall and CPU seconds, and the checksum of its final result. */
record Run(double seconds, double cpuSeconds, long checksum) {
    /** A reading of the clock and of this process's CPU time. */
    record Mark(long nanos, long cpuNanos) {
        static Mark now() {
            return new Mark(System.nanoTime(), Jobs.cpuNanos());
        }
    }

    static Run between(Mark start, Mark end, long checksum) {
        return new Run((end.nanos - start.nanos) / 1e9, (end.cpuNanos - start.cpuNanos) / 1e9, checksum);
    }
}
