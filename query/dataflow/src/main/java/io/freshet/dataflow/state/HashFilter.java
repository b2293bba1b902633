package io.freshet.dataflow.state;

/**
 * A Bloom filter of hashes that reads one word for each. With ten bits a hash it is wrong about 2% of those that it lacks.
 * Words are in the order of the hashes, so a sorted file's filter is written from start to end.
 */
record HashFilter(long[] words) {
    /** It may have any hash, and takes no memory. */
    static final HashFilter NONE = new HashFilter(new long[0]);

    private static final int BITS_PER_HASH = 10;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    static HashFilter sizedFor(long hashes) {
        return new HashFilter(new long[Math.toIntExact(bytesFor(hashes) / Long.BYTES)]);
    }

    static long bytesFor(long hashes) {
        return (hashes * BITS_PER_HASH / Long.SIZE + 1) * Long.BYTES;
    }

    /** Which of so many equal parts of all hashes this one is in, in unsigned order. */
    static int partOf(int hash, int parts) {
        return (int) ((Integer.toUnsignedLong(hash) * parts) >>> Integer.SIZE);
    }

    void add(int hash) {
        if (words.length > 0) {
            words[partOf(hash, words.length)] |= bitsOf(hash);
        }
    }

    boolean mayHave(int hash) {
        return words.length == 0 || (~words[partOf(hash, words.length)] & bitsOf(hash)) == 0;
    }

    long bytes() {
        return (long) words.length * Long.BYTES;
    }

    private static long bitsOf(int hash) {
        long mixed = hash * GOLDEN_RATIO;
        return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46) | 1L << (mixed >>> 40);
    }
}
