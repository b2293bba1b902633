package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Goes through the rows of one key, in a bag whose strings are a key's hash and then a row that starts with the key. */
final class KeySearch {
    static final int ROW_AT = Integer.BYTES;

    private final SpillingBag.Reader reader;
    private final ByteArrayList start = new ByteArrayList();

    KeySearch(SpillingBag bag) {
        this.reader = bag.cursor();
    }

    /** Replaces the contents of {@code out} with a row's string. */
    static ByteArrayList encode(ByteArrayList out, int hash, byte[] row, int offset, int length) {
        out.size(ROW_AT + length);
        byte[] string = out.elements();
        for (int at = 0; at < ROW_AT; at++) {
            string[at] = (byte) (hash >>> (Byte.SIZE * (ROW_AT - 1 - at)));
        }
        System.arraycopy(row, offset, string, ROW_AT, length);
        return out;
    }

    /** Moves to the key's first row, if it has any. */
    boolean begin(byte[] key, int offset, int length, int hash) {
        return reader.seekStart(encode(start, hash, key, offset, length));
    }

    boolean next() {
        return reader.found().next();
    }

    LayerCursor found() {
        return reader.found();
    }
}
