package io.freshet.postgres.decode;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Queue;

/** Frames in their order, packed into blocks that can spill. Each is known by the count of those that came before it. */
final class FrameQueue {
    private static final int BLOCK_BYTES = 128 << 10;

    private final Spill spill;
    private final Queue<Spill.Kept> blocks = new ArrayDeque<>();
    private ByteArrayOutputStream last = new ByteArrayOutputStream();
    private ByteBuffer first = ByteBuffer.allocate(0);
    private long added;
    private long removed;

    FrameQueue(Spill spill) {
        this.spill = spill;
    }

    long added() {
        return added;
    }

    long removed() {
        return removed;
    }

    boolean isEmpty() {
        return added == removed;
    }

    void add(Frame frame) {
        frame.writeTo(last);
        added++;
        if (last.size() >= BLOCK_BYTES) {
            blocks.add(spill.keep(takeLast()));
        }
    }

    Frame remove() throws SQLException {
        if (!first.hasRemaining()) {
            first = ByteBuffer.wrap(blocks.isEmpty() ? takeLast() : spill.take(blocks.remove()));
        }
        Frame frame = Frame.readFrom(first);
        first = first.hasRemaining() ? first : ByteBuffer.allocate(0);
        removed++;
        return frame;
    }

    private byte[] takeLast() {
        byte[] block = last.toByteArray();
        last = new ByteArrayOutputStream();
        return block;
    }
}
