package io.freshet.plan.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The sort keys from one, included, to another, left out. Both may be cut short. */
@SuppressWarnings("ArrayRecordComponent") // They are never changed, and stretches are not compared.
public record Stretch(byte[] from, byte[] to) {
    /** Every key, since each starts with 0, 1 or 2 for where NULLs go. */
    static final Stretch ALL = new Stretch(new byte[0], new byte[] {3});

    static final Stretch NOT_NULL = new Stretch(new byte[] {1}, new byte[] {2});

    public static Stretch startingWith(byte[] prefix) {
        return prefix.length == 0 ? ALL : new Stretch(prefix, after(prefix));
    }

    /** The least bytes that come after all which start with these. If those are all ones, it is longer than any key. */
    public static byte[] after(byte[] prefix) {
        for (int last = prefix.length - 1; last >= 0; last--) {
            if (prefix[last] != -1) {
                byte[] next = Arrays.copyOf(prefix, last + 1);
                next[last]++;
                return next;
            }
        }
        byte[] ones = new byte[1 << Byte.SIZE];
        Arrays.fill(ones, (byte) -1);
        return ones;
    }

    /** The same keys as ascending stretches that don't overlap. Those that only touch stay apart. */
    public static List<Stretch> union(List<Stretch> stretches) {
        List<Stretch> sorted = new ArrayList<>(stretches);
        sorted.sort((a, b) -> Arrays.compareUnsigned(a.from, b.from));
        List<Stretch> apart = new ArrayList<>(sorted.size());
        for (Stretch next : sorted) {
            if (apart.isEmpty() || !isBefore(next.from, apart.getLast().to)) {
                apart.add(next);
            } else if (isBefore(apart.getLast().to, next.to)) {
                apart.add(new Stretch(apart.removeLast().from, next.to));
            }
        }
        return apart;
    }

    /** The keys that are in both. Each list ascends without overlap, and so does the result. */
    static List<Stretch> intersection(List<Stretch> left, List<Stretch> right) {
        List<Stretch> both = new ArrayList<>(1);
        for (int i = 0, j = 0; i < left.size() && j < right.size(); ) {
            Stretch a = left.get(i);
            Stretch b = right.get(j);
            boolean leftEndsFirst = isBefore(a.to, b.to);
            Stretch common = new Stretch(isBefore(a.from, b.from) ? b.from : a.from, leftEndsFirst ? a.to : b.to);
            if (isBefore(common.from, common.to)) {
                both.add(common);
            }
            i += leftEndsFirst ? 1 : 0;
            j += leftEndsFirst ? 0 : 1;
        }
        return both;
    }

    /** A stretch that has all of these keys once they are cut to so many bytes. */
    public Stretch cutTo(int length) {
        return new Stretch(
                from.length > length ? Arrays.copyOf(from, length) : from,
                to.length > length ? after(Arrays.copyOf(to, length)) : to);
    }

    /** This stretch of a later column, among the keys whose earlier ones are the prefix. */
    Stretch behind(byte[] prefix) {
        return new Stretch(join(prefix, from), join(prefix, to));
    }

    static byte[] join(byte[] first, byte[] second) {
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }

    private static boolean isBefore(byte[] a, byte[] b) {
        return Arrays.compareUnsigned(a, b) < 0;
    }
}
