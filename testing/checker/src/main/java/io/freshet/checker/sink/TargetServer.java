package io.freshet.checker.sink;

import io.freshet.checker.client.Context;

/** A real server of the checker's own, which sinks write to. */
interface TargetServer extends AutoCloseable {
    /** What follows {@code INTO} in {@code CREATE SINK}. */
    String destinationOf(Sink sink);

    TargetReader readerOf(Sink sink, Context context);

    void crash();

    void startAgain();

    @Override
    void close();
}
