package io.freshet.dataflow.batch;

import io.freshet.core.Bytes;
import io.freshet.core.Hashing;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowFormat;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** Some columns of a chunk as encoded rows, each beginning with a hashed key. The buffers are used again. */
public final class PackedRows {
    private static final long HASH_OF_NO_KEY = Hashing.hash(ByteArrays.EMPTY_ARRAY);

    private byte[] data = ByteArrays.EMPTY_ARRAY;
    private final int[] starts = new int[Chunk.CAPACITY];
    private final int[] ends = new int[Chunk.CAPACITY];
    private final int[] keyLengths = new int[Chunk.CAPACITY];
    private final long[] hashes = new long[Chunk.CAPACITY];

    PackedRows() {}

    void trim() {
        if (data.length > Scratch.KEPT_BYTES) {
            data = ByteArrays.EMPTY_ARRAY;
        }
    }

    /** It goes a column at a time, with gaps between the rows, so that no value's place waits for the length of the one before. */
    void pack(Chunk chunk, int[] columns, int keyColumns) {
        int size = chunk.size();
        layOut(chunk, columns);
        for (int i = 0; i < keyColumns; i++) {
            chunk.vector(columns[i]).encode(data, ends, size);
        }
        hashKeys(size, keyColumns);
        for (int i = keyColumns; i < columns.length; i++) {
            chunk.vector(columns[i]).encode(data, ends, size);
        }
    }

    /** Leaves each row empty, with room for its values. */
    private void layOut(Chunk chunk, int[] columns) {
        int size = chunk.size();
        int fixed = columns.length * RowFormat.SLACK + Bytes.SHORT_RUN;
        long most = (long) size * fixed;
        Arrays.fill(ends, 0, size, fixed);
        for (int column : columns) {
            most += chunk.vector(column).addPayloadBytes(ends, size);
        }
        Allowance.require(most);
        if (most > data.length) {
            data = Allowance.grow(data, Math.toIntExact(most), 0);
        }
        for (int row = 0, at = 0; row < size; row++) {
            starts[row] = at;
            at += ends[row];
            ends[row] = starts[row];
        }
    }

    private void hashKeys(int size, int keyColumns) {
        if (keyColumns == 0) {
            Arrays.fill(keyLengths, 0, size, 0);
            Arrays.fill(hashes, 0, size, HASH_OF_NO_KEY);
            return;
        }
        for (int row = 0; row < size; row++) {
            keyLengths[row] = length(row);
            hashes[row] = Hashing.hash(data, starts[row], keyLengths[row]);
        }
    }

    public byte[] data() {
        return data;
    }

    public int start(int row) {
        return starts[row];
    }

    public int[] ends() {
        return ends;
    }

    public int[] starts() {
        return starts;
    }

    public int length(int row) {
        return ends[row] - starts[row];
    }

    public int keyLength(int row) {
        return keyLengths[row];
    }

    public long[] hashes() {
        return hashes;
    }

    /** The half of the key's hash that tables use. */
    public int hash(int row) {
        return (int) hashes[row];
    }

    public boolean sameKey(int row, int other) {
        return hashes[row] == hashes[other]
                && keyLengths[row] == keyLengths[other]
                && Bytes.equal(data(), starts[row], data(), starts[other], keyLengths[row]);
    }
}
