package io.freshet.peers;

/** The number of a view's rows and the sum of their hashes, kept from its changes alone. */
final class Tally {
    long rows;
    long hashes;
    long changes;

    static long mix(long hash, long value) {
        long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L;
        return mixed ^ mixed >>> 29;
    }

    void add(long hash, long count) {
        rows += count;
        hashes += hash * count;
        changes++;
    }

    @Override
    public String toString() {
        return rows + ":" + Long.toHexString(hashes);
    }
}
