package io.freshet.store.shard;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.runtime.disk.DiskException;
import io.freshet.store.protocol.ViewDelta;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/** The rows of some steps, or of some parts of differences, in a scratch file. Each delta is a checksum, its number of rows and the rows. */
public final class HistoryFile {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int BUFFER_BYTES = 256 << 10;

    private final ScratchFile file;

    /** For each step, where each of its deltas starts, and then where the last ends. */
    private final List<long[]> places = new ArrayList<>();

    private final Long2LongOpenHashMap bytesOfViews = new Long2LongOpenHashMap();
    private volatile boolean closed;

    /** A reader has held on to a step for long after history let it go. */
    @SuppressWarnings("serial")
    public static final class GoneException extends RuntimeException {
        public GoneException() {
            super("a step is no longer kept");
        }
    }

    /** Writes the steps' deltas, which blocks. */
    HistoryFile(ScratchFiles disk, List<List<ViewDelta>> steps) {
        this.file = disk.newFile();
        try {
            write(steps);
        } catch (DiskException e) {
            file.close();
            throw e;
        }
    }

    /** Reads the deltas of the step that had this index. */
    IntFunction<RowBatch> rowsOf(int step) {
        long[] starts = places.get(step);
        return delta -> read(starts[delta], Math.toIntExact(starts[delta + 1] - starts[delta]));
    }

    long byteSize() {
        long[] last = places.getLast();
        return last[last.length - 1];
    }

    long bytesOf(LongPredicate views) {
        return bytesOfViews
                .keySet()
                .longStream()
                .filter(views)
                .map(bytesOfViews::get)
                .sum();
    }

    void close() {
        closed = true;
        file.close();
    }

    private void write(List<List<ViewDelta>> steps) {
        ByteBuffer out = ByteBuffer.allocate(BUFFER_BYTES);
        long end = 0;
        for (List<ViewDelta> deltas : steps) {
            long[] starts = new long[deltas.size() + 1];
            starts[0] = end;
            for (int i = 0; i < deltas.size(); i++) {
                ViewDelta delta = deltas.get(i);
                RowBatch rows = delta.rows();
                int length = HEADER_BYTES + rows.byteSize();
                if (length > out.remaining()) {
                    file.append(out.array(), out.position());
                    out = length > out.capacity() ? ByteBuffer.allocate(length) : out.clear();
                }
                out.putInt(checksum(rows)).putInt(rows.size()).put(rows.data());
                end += length;
                bytesOfViews.addTo(delta.view(), length);
                starts[i + 1] = end;
            }
            places.add(starts);
        }
        file.append(out.array(), out.position());
    }

    private RowBatch read(long position, int length) {
        if (closed) {
            throw new GoneException();
        }
        ByteBuffer in = ByteBuffer.allocate(length);
        file.read(position, in.array(), length);
        int checksum = in.getInt();
        RowBatch rows = new RowBatch(in.getInt(), Arrays.copyOfRange(in.array(), HEADER_BYTES, length));
        if (checksum != checksum(rows)) {
            throw new DiskException("the disk spoiled a step of the views' history", null);
        }
        return rows;
    }

    private static int checksum(RowBatch rows) {
        CRC32C crc = new CRC32C();
        crc.update(rows.data());
        return (int) crc.getValue() + rows.size();
    }
}
