package io.freshet.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Bytes;
import io.freshet.core.SqlError;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * One column of a batch, in primitive arrays. Each row has a {@link RowFormat} tag and a word. For bytes and errors the
 * word locates them in a heap, which vectors share until one adds to it. A new vector is all NULL.
 */
public final class Vector {
    private final byte[] tags;
    private final long[] words;
    private byte[] heap;
    /** The end of the bytes that this vector wrote, or -1 while the heap is borrowed. */
    private int heapEnd = -1;

    public Vector(int size) {
        this(size, ByteArrays.EMPTY_ARRAY);
    }

    private Vector(int size, byte[] heap) {
        this.tags = new byte[size];
        this.words = new long[size];
        this.heap = heap;
    }

    /** A vector whose values will lie in {@code heap}, so that setting them from there copies no bytes. */
    public static Vector over(byte[] heap, int size) {
        return new Vector(size, heap);
    }

    public int size() {
        return tags.length;
    }

    /** The tags themselves, for tight loops. */
    public byte[] tags() {
        return tags;
    }

    /** The words themselves, for tight loops. */
    public long[] words() {
        return words;
    }

    /** The array that {@link #offset} and {@link #length} refer to. Setting a value may replace it. */
    public byte[] heap() {
        return heap;
    }

    public byte tag(int row) {
        return tags[row];
    }

    public boolean isNull(int row) {
        return tags[row] == RowFormat.NULL;
    }

    public boolean isError(int row) {
        return tags[row] == RowFormat.ERROR;
    }

    public long word(int row) {
        return words[row];
    }

    public int offset(int row) {
        return (int) (words[row] >>> Integer.SIZE);
    }

    public int length(int row) {
        return (int) words[row];
    }

    /** The length of a value that lies in the heap, and 0 for any other. */
    public int payloadBytes(int row) {
        return tags[row] <= RowFormat.WORD ? 0 : length(row);
    }

    public byte[] bytes(int row) {
        return Arrays.copyOfRange(heap, offset(row), offset(row) + length(row));
    }

    public String text(int row) {
        return new String(heap, offset(row), length(row), UTF_8);
    }

    public SqlError error(int row) {
        return SqlError.fromBytes(heap, offset(row), length(row));
    }

    public void setNull(int row) {
        tags[row] = RowFormat.NULL;
        words[row] = 0;
    }

    public void setWord(int row, long word) {
        tags[row] = RowFormat.WORD;
        words[row] = word;
    }

    public void setBytes(int row, byte[] bytes) {
        setBytes(row, bytes, 0, bytes.length);
    }

    public void setBytes(int row, byte[] bytes, int offset, int length) {
        setPayload(row, RowFormat.BYTES, bytes, offset, length);
    }

    public void setText(int row, String text) {
        setBytes(row, text.getBytes(UTF_8));
    }

    public void setError(int row, SqlError error) {
        byte[] bytes = error.toBytes();
        setPayload(row, RowFormat.ERROR, bytes, 0, bytes.length);
    }

    /** Copies a value of another vector. */
    public void set(int row, Vector from, int fromRow) {
        byte tag = from.tags[fromRow];
        if (tag <= RowFormat.WORD) {
            tags[row] = tag;
            words[row] = from.words[fromRow];
        } else {
            setPayload(row, tag, from.heap, from.offset(fromRow), from.length(fromRow));
        }
    }

    /** Sets a row from the value encoded at {@code at}, and returns the offset after that value. */
    public int setEncoded(int row, byte[] encoded, int at) {
        byte tag = RowFormat.tag(encoded, at);
        switch (tag) {
            case RowFormat.NULL -> setNull(row);
            case RowFormat.WORD -> setWord(row, RowFormat.word(encoded, at));
            default ->
                setPayload(
                        row, tag, encoded, RowFormat.payloadOffset(encoded, at), RowFormat.payloadLength(encoded, at));
        }
        return RowFormat.skip(encoded, at);
    }

    /** Sets the first {@code size} rows from the values in its own heap that begin at {@code starts}, and moves those past them. */
    public void decode(int[] starts, int size) {
        byte[] encoded = heap;
        for (int row = 0; row < size; row++) {
            int at = starts[row];
            int header = encoded[at] & 0xFF;
            if (header >= RowFormat.FIRST_SHORT_BYTES) {
                int length = header - RowFormat.FIRST_SHORT_BYTES;
                tags[row] = RowFormat.BYTES;
                words[row] = (at + 1L) << Integer.SIZE | length;
                starts[row] = at + 1 + length;
            } else if (header > RowFormat.NULL && header < RowFormat.LONG_BYTES) {
                tags[row] = RowFormat.WORD;
                words[row] = RowFormat.word(encoded, at);
                starts[row] = at + header;
            } else {
                starts[row] = setEncoded(row, encoded, at);
            }
        }
    }

    /** Adds the {@link #payloadBytes} of its first values to their rows' sizes, and returns their sum. */
    public long addPayloadBytes(int[] sizes, int size) {
        long sum = 0;
        if (hasPayloads(size)) {
            for (int row = 0; row < size; row++) {
                int bytes = payloadBytes(row);
                sizes[row] += bytes;
                sum += bytes;
            }
        }
        return sum;
    }

    private boolean hasPayloads(int size) {
        int anyTag = 0;
        for (int row = 0; row < size; row++) {
            anyTag |= tags[row];
        }
        return anyTag > RowFormat.WORD;
    }

    /** Writes each of its first values at the end of its row, and moves that end. It may touch {@link Bytes#SHORT_RUN} bytes more. */
    public void encode(byte[] out, int[] ends, int size) {
        for (int row = 0; row < size; row++) {
            byte tag = tags[row];
            if (tag == RowFormat.WORD) {
                ends[row] = RowFormat.putWord(out, ends[row], words[row]);
            } else if (tag == RowFormat.NULL) {
                out[ends[row]++] = RowFormat.NULL;
            } else {
                ends[row] = RowFormat.putPayload(out, ends[row], tag, heap, offset(row), length(row));
            }
        }
    }

    /** The values at the first {@code count} of {@code rows}, where a negative row gives NULL. No bytes are copied. */
    public Vector gather(int[] rows, int count) {
        Vector result = new Vector(count, heap);
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (row >= 0) {
                result.tags[i] = tags[row];
                result.words[i] = words[row];
            }
        }
        return result;
    }

    /** One of this vector's values, {@code count} times. No bytes are copied. */
    public Vector repeat(int row, int count) {
        Vector result = new Vector(count, heap);
        Arrays.fill(result.tags, tags[row]);
        Arrays.fill(result.words, words[row]);
        return result;
    }

    @SuppressWarnings("ReferenceEquality") // Bytes that already lie in this very heap need no copy.
    private void setPayload(int row, byte tag, byte[] bytes, int offset, int length) {
        int start = offset;
        if (bytes != heap) {
            start = heapEnd < 0 ? heap.length : heapEnd;
            int end = Math.addExact(start, length);
            // A borrowed heap has no room, so growing it makes a copy that is this vector's own.
            heap = Allowance.grow(heap, end, start);
            System.arraycopy(bytes, offset, heap, start, length);
            heapEnd = end;
        }
        tags[row] = tag;
        words[row] = (long) start << Integer.SIZE | length;
    }
}
