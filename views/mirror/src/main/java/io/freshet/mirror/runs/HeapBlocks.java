package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Blocks end to end in one array. */
final class HeapBlocks implements Blocks {
    private final byte[] data;

    /** Where each starts, and then where the last ends. */
    private final int[] starts;

    private HeapBlocks(byte[] data, int[] starts) {
        this.data = data;
        this.starts = starts;
    }

    static Writer writer(int expectedBytes) {
        ByteArrayList data = new ByteArrayList(expectedBytes);
        IntArrayList starts = IntArrayList.of(0);
        return new Writer() {
            @Override
            public void add(byte[] block, int start, int end) {
                data.addElements(data.size(), block, start, end - start);
                starts.add(data.size());
            }

            @Override
            public Blocks finish() {
                data.trim();
                return new HeapBlocks(data.elements(), starts.toIntArray());
            }
        };
    }

    @Override
    public int count() {
        return starts.length - 1;
    }

    @Override
    public long byteSize() {
        return data.length + (long) Integer.BYTES * starts.length;
    }

    @Override
    public void load(int block, Window into) {
        into.data = data;
        into.start = starts[block];
        into.end = starts[block + 1];
    }

    @Override
    public int touch(int[] blocks, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            int end = starts[blocks[i] + 1] - 1;
            sum += data[Math.min(starts[blocks[i]], end)] + data[end];
        }
        return sum;
    }
}
