package io.freshet.core;

/** One of {@code count} equal, contiguous ranges of the space of {@link Hashing key hashes}. */
public record KeyRange(int index, int count) {
    public static final KeyRange ALL = new KeyRange(0, 1);

    public KeyRange {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("there is no key range " + index + " of " + count);
        }
    }

    /** The range that a hash falls in. It uses the high bits, which leaves the low ones to hash tables. */
    public static int indexOf(long hash, int count) {
        return (int) (((hash >>> Integer.SIZE) * count) >>> Integer.SIZE);
    }

    public boolean contains(long hash) {
        return indexOf(hash, count) == index;
    }
}
