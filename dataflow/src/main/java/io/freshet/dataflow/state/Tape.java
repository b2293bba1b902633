package io.freshet.dataflow.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/** Copies state to a file or back. One method serves both ways: it returns what it wrote, or what it read. */
public final class Tape {
    private final FileChannel file;
    private final boolean reading;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20).order(ByteOrder.nativeOrder());

    public Tape(FileChannel file, boolean reading) {
        this.file = file;
        this.reading = reading;
        buffer.limit(reading ? 0 : buffer.capacity());
    }

    public boolean isReading() {
        return reading;
    }

    public int number(int value) {
        need(Integer.BYTES);
        if (reading) {
            return buffer.getInt();
        }
        buffer.putInt(value);
        return value;
    }

    byte[] bytes(byte[] values) {
        int length = number(values.length);
        byte[] result = reading ? new byte[length] : values;
        for (int at = 0; at < length; ) {
            need(1);
            int count = Math.min(length - at, buffer.remaining());
            if (reading) {
                buffer.get(result, at, count);
            } else {
                buffer.put(result, at, count);
            }
            at += count;
        }
        return result;
    }

    void words(long[] values, int length) {
        for (int at = 0; at < length; ) {
            need(Long.BYTES);
            int count = Math.min(length - at, buffer.remaining() / Long.BYTES);
            if (reading) {
                buffer.asLongBuffer().get(values, at, count);
            } else {
                buffer.asLongBuffer().put(values, at, count);
            }
            buffer.position(buffer.position() + count * Long.BYTES);
            at += count;
        }
    }

    /** Writes what is buffered, and syncs. */
    public void finish() throws IOException {
        drain();
        file.force(false);
    }

    private void need(int bytes) {
        try {
            if (buffer.remaining() < bytes && reading) {
                file.read(buffer.compact());
                buffer.flip();
            } else if (buffer.remaining() < bytes) {
                drain();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void drain() throws IOException {
        for (buffer.flip(); buffer.hasRemaining(); ) {
            file.write(buffer);
        }
        buffer.clear();
    }
}
