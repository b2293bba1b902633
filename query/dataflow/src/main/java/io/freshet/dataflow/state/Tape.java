package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.core.storage.ScratchFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range's state as a stream of blocks, in the layout that it has in memory, so only the same build can load it. One
 * method of each structure serves both ways: saving, a call notes what it is given; loading, it gives what was noted.
 */
public final class Tape {
    private static final int BLOCK_BYTES = 1 << 20;

    /** Takes a state. It must be done with a block, and have made its own of a file, when a call returns. */
    public interface Sink {
        void write(ByteBuffer block);

        void keep(ScratchFile file);
    }

    /** Gives back what a {@link Sink} took, in the same order. It throws if it can't. */
    public interface Source {
        ByteBuffer read();

        ScratchFile nextFile();
    }

    /** Something that outlasts a step. */
    @FunctionalInterface
    public interface Part {
        void transfer(Tape tape);

        /** Frees what it holds, when it will never be used again. */
        default void discard() {}
    }

    private final @Nullable Sink sink;
    private final @Nullable Source source;
    private ByteBuffer block;

    private Tape(@Nullable Sink sink, @Nullable Source source, int capacity) {
        this.sink = sink;
        this.source = source;
        this.block = ByteBuffer.allocate(capacity).order(ByteOrder.nativeOrder());
    }

    static void save(List<Part> parts, Sink sink) {
        Tape tape = new Tape(sink, null, BLOCK_BYTES);
        parts.forEach(part -> part.transfer(tape));
        tape.nextBlock();
    }

    static void load(List<Part> parts, Source source) {
        Tape tape = new Tape(null, source, 0);
        parts.forEach(part -> part.transfer(tape));
        Check.that(!tape.block.hasRemaining(), "a saved state has more than its dataflow");
    }

    public long word(long value) {
        require(Long.BYTES);
        if (isLoading()) {
            return block.getLong();
        }
        block.putLong(value);
        return value;
    }

    public boolean flag(boolean value) {
        return word(value ? 1 : 0) != 0;
    }

    int number(int value) {
        return (int) word(value);
    }

    void numbers(IntArrayList list) {
        list.size(number(list.size()));
        list.replaceAll((int each) -> number(each));
    }

    boolean isLoading() {
        return source != null;
    }

    public byte[] bytes(byte[] array) {
        int length = number(array.length);
        byte[] bytes = isLoading() ? new byte[length] : array;
        for (int done = 0, part; done < length; done += part) {
            require(1);
            part = Math.min(length - done, block.remaining());
            var _ = isLoading() ? block.get(bytes, done, part) : block.put(bytes, done, part);
        }
        return bytes;
    }

    /** The first words of an array that has room for them. */
    void words(long[] array, int count) {
        for (int done = 0, part; done < count; done += part) {
            require(Long.BYTES);
            part = Math.min(count - done, block.remaining() / Long.BYTES);
            LongBuffer words = block.asLongBuffer();
            var _ = isLoading() ? words.get(array, done, part) : words.put(array, done, part);
            block.position(block.position() + part * Long.BYTES);
        }
    }

    void keep(ScratchFile file) {
        Check.notNull(sink, "the sink").keep(file);
    }

    ScratchFile nextFile() {
        return Check.notNull(source, "the source").nextFile();
    }

    private void require(int bytes) {
        if (block.remaining() < bytes) {
            nextBlock();
        }
    }

    private void nextBlock() {
        if (source != null) {
            block = source.read().order(ByteOrder.nativeOrder());
        } else if (sink != null) {
            sink.write(block.flip());
            block.clear();
        }
    }
}
