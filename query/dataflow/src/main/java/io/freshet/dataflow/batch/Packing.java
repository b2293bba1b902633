package io.freshet.dataflow.batch;

/**
 * Which columns of a chunk go into {@link PackedRows}.
 *
 * @param keyColumns how many of them, from the first, are the key
 */
public record Packing(int[] columns, int keyColumns) {
    /** For rows that are all key. */
    public Packing(int[] columns) {
        this(columns, columns.length);
    }

    /** The result is valid until the scratch is closed, or packs again. */
    public PackedRows pack(Chunk chunk, Scratch scratch) {
        scratch.packed.pack(chunk, columns, keyColumns);
        return scratch.packed;
    }
}
