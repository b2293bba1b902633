package io.freshet.dataflow.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Working arrays for the length of one call of an operator. Each thread has a stack of them, so they are in its cache whichever
 * operator of whichever slice it runs. An operator's own would be cold at every small step, and cost more than its rows.
 */
public final class Scratch implements AutoCloseable {
    /** A buffer that long rows have made bigger than this is let go. */
    static final int KEPT_BYTES = Sizes.of(1 << 18, 64);

    private static final ThreadLocal<Stack> OF_THREAD = ThreadLocal.withInitial(Stack::new);

    /** These three have a place for each row of a chunk. */
    public final int[] rows = new int[Chunk.CAPACITY];

    public final int[] entries = new int[Chunk.CAPACITY];
    public final long[] hashes = new long[Chunk.CAPACITY];

    final int[] pairs = new int[Chunk.CAPACITY / 2];
    final int[] sieved = new int[Chunk.CAPACITY];
    final PackedRows packed = new PackedRows();

    private final ChunkWriter.Buffers written = new ChunkWriter.Buffers();
    private final Stack stack;
    private final int depth;

    private static final class Stack {
        final List<Scratch> frames = new ArrayList<>();
        int taken;
    }

    private Scratch(Stack stack, int depth) {
        this.stack = stack;
        this.depth = depth;
    }

    /** Arrays that no caller is using. Nothing may keep them after {@link #close}. */
    public static Scratch take() {
        Stack stack = OF_THREAD.get();
        if (stack.taken == stack.frames.size()) {
            stack.frames.add(new Scratch(stack, stack.taken));
        }
        return stack.frames.get(stack.taken++);
    }

    /** A writer that ends the use of any earlier one. */
    public ChunkWriter writer(Layout layout, Consumer<Chunk> target) {
        return new ChunkWriter(layout, target, written);
    }

    @Override
    public void close() {
        stack.taken = depth;
        packed.trim();
        written.trim();
    }
}
