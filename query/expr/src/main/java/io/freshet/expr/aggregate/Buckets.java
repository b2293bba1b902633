package io.freshet.expr.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.expr.Datum;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Counts and unbounded totals under a few integer keys, in key order. Totals that fit a long allocate nothing. */
final class Buckets {
    private static final class Bucket {
        int key;
        long count;
        long total;
        /** What would not fit in {@link #total}. */
        BigInteger excess = BigInteger.ZERO;

        boolean isEmpty() {
            return count == 0 && (excess.signum() == 0 ? total == 0 : whole().signum() == 0);
        }

        BigInteger whole() {
            return excess.add(BigInteger.valueOf(total));
        }
    }

    /** The first {@link #size} are in use, and the rest wait to be used again. */
    private final List<Bucket> buckets = new ArrayList<>();

    private int size;

    void clear() {
        size = 0;
    }

    /** Adds {@code times} times a count and an amount. */
    void add(int key, long count, long amount, long times) {
        Bucket bucket = bucket(key);
        long product = amount * times;
        long sum = bucket.total + product;
        if (Math.multiplyHigh(amount, times) != product >> (Long.SIZE - 1)
                || ((bucket.total ^ sum) & (product ^ sum)) < 0) {
            add(key, count, BigInteger.valueOf(amount), times);
        } else {
            bucket.count += count * times;
            bucket.total = sum;
        }
    }

    void add(int key, long count, BigInteger amount, long times) {
        Bucket bucket = bucket(key);
        bucket.count += count * times;
        bucket.excess = bucket.whole().add(amount.multiply(BigInteger.valueOf(times)));
        bucket.total = 0;
    }

    private Bucket bucket(int key) {
        int at = 0;
        while (at < size && buckets.get(at).key < key) {
            at++;
        }
        if (at < size && buckets.get(at).key == key) {
            return buckets.get(at);
        }
        Bucket fresh = size < buckets.size() ? buckets.remove(size) : new Bucket();
        fresh.key = key;
        fresh.count = 0;
        fresh.total = 0;
        fresh.excess = BigInteger.ZERO;
        buckets.add(at, fresh);
        size++;
        return fresh;
    }

    /** Drops the buckets whose contents have cancelled out, and returns how many are left to read by index. */
    int compact() {
        for (int i = size - 1; i >= 0; i--) {
            if (buckets.get(i).isEmpty()) {
                buckets.add(buckets.remove(i));
                size--;
            }
        }
        return size;
    }

    int key(int index) {
        return buckets.get(index).key;
    }

    long count(int index) {
        return buckets.get(index).count;
    }

    BigInteger total(int index) {
        return buckets.get(index).whole();
    }

    /** Writes a key, a count and a total for each bucket, as a row's values. */
    void write(RowBuilder out) {
        for (int i = 0, live = compact(); i < live; i++) {
            Bucket bucket = buckets.get(i);
            out.addWord(bucket.key).addWord(bucket.count);
            if (bucket.excess.signum() == 0) {
                out.addWord(bucket.total);
            } else if (bucket.whole().bitLength() < Long.SIZE) {
                out.addWord(bucket.whole().longValue());
            } else {
                out.addBytes(bucket.whole().toByteArray());
            }
        }
    }

    /** Adds {@code times} times what {@link #write} wrote. */
    void addWritten(byte[] bytes, int offset, int length, long times) {
        for (int at = offset; at < offset + length; at = RowFormat.skip(bytes, at, 3)) {
            int key = (int) RowFormat.word(bytes, at);
            long count = RowFormat.word(bytes, RowFormat.skip(bytes, at));
            int total = RowFormat.skip(bytes, at, 2);
            if (RowFormat.tag(bytes, total) == RowFormat.WORD) {
                add(key, count, RowFormat.word(bytes, total), times);
            } else {
                add(key, count, new BigInteger(Datum.decode(bytes, total).bytes()), times);
            }
        }
    }
}
