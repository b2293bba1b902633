package io.freshet.postgres.decode;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The frames of a transaction that has yet to end, in blocks that can spill. One thread adds them, and any may read the blocks. */
final class Parts {
    private static final int BLOCK_BYTES = 256 << 10;

    private final Spill spill;
    private final List<Spill.Kept> blocks = new ArrayList<>();
    private ByteArrayOutputStream last = new ByteArrayOutputStream();

    Parts(Spill spill) {
        this.spill = spill;
    }

    /** Returns whether that has filled a block. */
    boolean add(Frame frame) {
        frame.writeTo(last);
        boolean full = last.size() >= BLOCK_BYTES;
        if (full) {
            endBlock();
        }
        return full;
    }

    void endBlock() {
        Spill.Kept block = spill.keep(last.toByteArray());
        last = last.size() > 2 * BLOCK_BYTES ? new ByteArrayOutputStream() : last;
        last.reset();
        synchronized (this) {
            blocks.add(block);
        }
    }

    synchronized int blocks() {
        return blocks.size();
    }

    List<Frame> block(int number) throws SQLException {
        List<Frame> frames = new ArrayList<>();
        for (ByteBuffer bytes = ByteBuffer.wrap(bytesOf(number)); bytes.hasRemaining(); ) {
            frames.add(Frame.readFrom(bytes));
        }
        return frames;
    }

    synchronized void drop() {
        blocks.forEach(spill::drop);
        blocks.clear();
    }

    private synchronized byte[] bytesOf(int number) throws SQLException {
        if (number >= blocks.size()) {
            throw new SQLException("the transaction has ended");
        }
        return spill.read(blocks.get(number));
    }
}
