package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.state.StateStore;
import java.util.function.Consumer;

/**
 * What the operators of one range share.
 *
 * @param checkpoint run for each chunk that an operator makes from nothing or from its state; it may throw
 */
public record Workspace(StateStore store, Results results, Runnable checkpoint) {
    /** A writer that passes the checkpoint with each chunk. */
    public ChunkWriter writer(Layout layout, Consumer<Chunk> target) {
        return new ChunkWriter(layout, checked(target));
    }

    /** The target, behind the checkpoint. */
    public Consumer<Chunk> checked(Consumer<Chunk> target) {
        return chunk -> {
            checkpoint.run();
            target.accept(chunk);
        };
    }
}
