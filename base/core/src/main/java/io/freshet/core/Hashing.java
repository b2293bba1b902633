package io.freshet.core;

/** The 64-bit hash of keys and rows. Nodes must agree on it, so changing it changes the wire format. */
public final class Hashing {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private static final int BLOCK = 4 * Long.BYTES;
    private static final int LONG_INPUT = 2 * BLOCK;

    private Hashing() {}

    public static long hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public static long hash(byte[] bytes, int offset, int length) {
        long hash = length;
        int at = offset;
        int end = offset + length;
        if (length >= LONG_INPUT) {
            at += length / BLOCK * BLOCK;
            hash = absorbBlocks(hash, bytes, offset, at);
        }
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = absorb(hash, Bytes.word(bytes, at));
        }
        return combine(hash, Bytes.shortWord(bytes, at, end - at));
    }

    public static long hash(long word) {
        long mixed = (word ^ (word >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** The hash of a sequence, from the hash of its start and one more word. */
    public static long combine(long hash, long word) {
        return hash(absorb(hash, word));
    }

    /** In four lanes, whose multiplications don't wait for each other. */
    private static long absorbBlocks(long seed, byte[] bytes, int from, int to) {
        long first = seed;
        long second = seed;
        long third = seed;
        long fourth = seed;
        for (int at = from; at < to; at += BLOCK) {
            first = absorb(first, Bytes.word(bytes, at));
            second = absorb(second, Bytes.word(bytes, at + Long.BYTES));
            third = absorb(third, Bytes.word(bytes, at + 2 * Long.BYTES));
            fourth = absorb(fourth, Bytes.word(bytes, at + 3 * Long.BYTES));
        }
        return absorb(absorb(absorb(first, second), third), fourth);
    }

    private static long absorb(long hash, long word) {
        long mixed = ((hash + 1) * GOLDEN_RATIO + word) * GOLDEN_RATIO;
        return mixed ^ (mixed >>> 32);
    }
}
