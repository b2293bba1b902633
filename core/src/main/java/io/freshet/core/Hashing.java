package io.freshet.core;

/** The 64-bit hash of keys and rows. Nodes must agree on it, so changing it changes the wire format. */
public final class Hashing {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Hashing() {}

    public static long hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public static long hash(byte[] bytes, int offset, int length) {
        long hash = length;
        int at = offset;
        int end = offset + length;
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

    private static long absorb(long hash, long word) {
        long mixed = ((hash + 1) * GOLDEN_RATIO + word) * GOLDEN_RATIO;
        return mixed ^ (mixed >>> 32);
    }
}
