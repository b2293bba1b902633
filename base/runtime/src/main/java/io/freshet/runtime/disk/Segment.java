package io.freshet.runtime.disk;

import io.freshet.runtime.disk.SegmentLog.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One file of a {@link SegmentLog}, used by one thread at a time.
 *
 * <p>The file is a row of records: checksum, format, payload length, the previous record's key, this record's key, and
 * the payload, which the format may say is compressed. The checksum covers all that follows it. The previous key makes a missing record as plain as a bad one.
 * Zeros may follow the last record.
 */
final class Segment {
    static final int HEADER_BYTES = 4 + 1 + 4 + 8 + 8;

    /** A file is checked through one small buffer, since fresh memory costs a start more than the reading does. */
    private static final int INDEXING_BYTES = 2 << 20;

    private static final byte PLAIN = 1;
    private static final byte COMPRESSED = 2;
    private static final int FORMAT_AT = 4;
    private static final int LENGTH_AT = 5;
    private static final int PREVIOUS_KEY_AT = 9;
    private static final int KEY_AT = 17;

    private final long baseKey;
    private final DiskFile file;
    private long size;
    private long zeroedUpTo;
    private boolean indexed;
    private long[] keys = new long[0];
    private int[] ends = new int[0];
    private int count;

    Segment(long baseKey, DiskFile file) {
        this.baseKey = baseKey;
        this.file = file;
        this.size = file.size();
    }

    /** The key of the record before this segment's first. */
    long baseKey() {
        return baseKey;
    }

    long size() {
        return size;
    }

    /** The key of the last record before any damage. */
    long lastKey() {
        index();
        return count == 0 ? baseKey : keys[count - 1];
    }

    /** Writes records, of which the first follows {@code previousKey}, and compresses those of a size. */
    void append(long previousKey, List<Entry> entries, int compressedFromBytes) {
        index();
        int bytes = 0;
        for (Entry entry : entries) {
            bytes += sizeOf(entry);
        }
        ByteBuffer out = ByteBuffer.allocate(bytes);
        long previous = previousKey;
        for (Entry entry : entries) {
            int start = out.position();
            byte[] plain = entry.payload();
            byte[] compressed =
                    plain.length < compressedFromBytes || !entry.compressible() ? plain : Zstd.compress(plain);
            boolean isSmaller = compressed.length < plain.length;
            byte[] payload = isSmaller ? compressed : plain;
            out.putInt(0).put(isSmaller ? COMPRESSED : PLAIN).putInt(payload.length);
            out.putLong(previous).putLong(entry.key()).put(payload);
            out.putInt(start, checksum(out, start, out.position()));
            remember(entry.key(), Math.toIntExact(size + out.position()));
            previous = entry.key();
        }
        file.write(size, out.flip());
        size += out.limit();
    }

    /** Reads the records after a key, at least one and about {@code maxBytes} at most, as far as they are sound. */
    List<Entry> read(long afterKey, int maxBytes) {
        int first = countUpTo(afterKey);
        int end = first;
        while (end < count && (end == first || ends[end] - start(first) <= maxBytes)) {
            end++;
        }
        ByteBuffer in = ByteBuffer.wrap(file.read(start(first), start(end) - start(first)));
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (int i = first, at = 0; i < end && (i == first || bytes < maxBytes); i++) {
            int next = endOfSoundRecord(in, at, i == 0 ? baseKey : keys[i - 1]);
            if (next < 0) {
                break;
            }
            byte[] payload = Arrays.copyOfRange(in.array(), at + HEADER_BYTES, next);
            entries.add(new Entry(keys[i], in.get(at + FORMAT_AT) == COMPRESSED ? Zstd.decompress(payload) : payload));
            bytes += entries.getLast().payload().length;
            at = next;
        }
        return entries;
    }

    /** Durably removes the records after a key, and any damaged tail. */
    void truncateAfter(long key) {
        count = countUpTo(key);
        size = start(count);
        zeroedUpTo = 0;
        file.truncate(size);
        file.sync();
    }

    /** Writes this many zeros after the records, unless some are left from the last time. */
    void zeroAhead(int bytes) {
        if (size >= zeroedUpTo) {
            file.write(size, ByteBuffer.allocate(bytes));
            zeroedUpTo = size + bytes;
        }
    }

    void sync() {
        file.sync();
    }

    void close() {
        file.close();
    }

    static int sizeOf(Entry entry) {
        return HEADER_BYTES + entry.payload().length;
    }

    private int countUpTo(long key) {
        index();
        int found = Arrays.binarySearch(keys, 0, count, key);
        return found >= 0 ? found + 1 : -found - 1;
    }

    private int start(int record) {
        return record == 0 ? 0 : ends[record - 1];
    }

    // Done on first use, so that opening a long log reads only its last segment.
    private void index() {
        if (indexed) {
            return;
        }
        indexed = true;
        ByteBuffer in = ByteBuffer.allocate((int) Math.min(size, INDEXING_BYTES));
        while (size - start(count) >= HEADER_BYTES) {
            int start = start(count);
            file.read(start, in.clear());
            in.flip();
            int at = 0;
            for (int end; (end = endOfSoundRecord(in, at, lastKey())) >= 0; at = end) {
                remember(in.getLong(at + KEY_AT), start + end);
            }
            if (at == 0) {
                long needed = in.limit() < HEADER_BYTES ? 0 : (long) HEADER_BYTES + in.getInt(LENGTH_AT);
                if (needed <= in.capacity() || needed > size - start) {
                    return;
                }
                in = ByteBuffer.allocate((int) needed);
            }
        }
    }

    private void remember(long key, int end) {
        if (count == keys.length) {
            keys = Arrays.copyOf(keys, Math.max(16, count * 2));
            ends = Arrays.copyOf(ends, keys.length);
        }
        keys[count] = key;
        ends[count++] = end;
    }

    private static int endOfSoundRecord(ByteBuffer in, int start, long previousKey) {
        int room = in.limit() - start - HEADER_BYTES;
        int length = room < 0 ? -1 : in.getInt(start + LENGTH_AT);
        if (length < 0 || length > room) {
            return -1;
        }
        int end = start + HEADER_BYTES + length;
        if (in.getInt(start) != checksum(in, start, end)) {
            return -1;
        }
        byte format = in.get(start + FORMAT_AT);
        if (format != PLAIN && format != COMPRESSED) {
            throw new DiskException("a log has records of format " + format + ", which this build cannot read", null);
        }
        return in.getLong(start + PREVIOUS_KEY_AT) == previousKey ? end : -1;
    }

    private static int checksum(ByteBuffer bytes, int start, int end) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(start + Integer.BYTES, end - start - Integer.BYTES));
        return (int) crc.getValue();
    }
}
