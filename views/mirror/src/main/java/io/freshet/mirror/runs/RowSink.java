package io.freshet.mirror.runs;

/** Takes rows, whose bytes it may not keep. */
@FunctionalInterface
public interface RowSink {
    void add(long count, byte[] data, int offset, int length);
}
