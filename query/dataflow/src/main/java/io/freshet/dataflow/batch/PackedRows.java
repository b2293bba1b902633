package io.freshet.dataflow.batch;

import io.freshet.core.Bytes;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;

/** Some columns of a chunk as encoded rows, each beginning with a hashed key. The buffers are used again. */
public final class PackedRows {
    private RowBuilder bytes = new RowBuilder();
    private final int[] starts = new int[Chunk.CAPACITY + 1];
    private final int[] keyLengths = new int[Chunk.CAPACITY];
    private final long[] hashes = new long[Chunk.CAPACITY];

    PackedRows() {}

    void trim() {
        if (bytes.data().length > Scratch.KEPT_BYTES) {
            bytes = new RowBuilder();
        }
    }

    void pack(Chunk chunk, int[] columns, int keyColumns) {
        Vector[] vectors = new Vector[columns.length];
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = chunk.vector(columns[i]);
        }
        bytes.clear().addRows(vectors, chunk.size(), keyColumns, starts, keyLengths);
        for (int row = 0; row < chunk.size(); row++) {
            hashes[row] = Hashing.hash(bytes.data(), starts[row], keyLengths[row]);
        }
    }

    public byte[] data() {
        return bytes.data();
    }

    public int start(int row) {
        return starts[row];
    }

    /** Where each row starts, and after them where the last one ends. */
    public int[] starts() {
        return starts;
    }

    public int length(int row) {
        return starts[row + 1] - starts[row];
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
