package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** Finds the string at a place in a bag of layers, which can count what lies before a string but can't do the reverse. */
final class RankSearch {
    /** Passing so many entries costs about as much as halving the distance once more. */
    private static final int WALKING_DISTANCE = Sizes.of(64, 2);

    private RankSearch() {}

    /** As {@link RankedBag#copyKeyAt}. The answer always lies between {@code low} and {@code high}, which are both entries. */
    static void find(
            SortedBag.Cursor cursor,
            ToLongFunction<ByteArrayList> countBefore,
            int prefix,
            long place,
            ByteArrayList low) {
        ByteArrayList high = new ByteArrayList();
        ByteArrayList middle = startOf(prefix);
        long lowPlace = countBefore.applyAsLong(middle);
        long target = lowPlace + place;
        cursor.seek(middle);
        cursor.copyKey(low);
        if (place > WALKING_DISTANCE) {
            cursor.seekBefore(startOf(prefix + 1));
            cursor.copyKey(high);
        }
        while (target - lowPlace > WALKING_DISTANCE && !low.equals(high)) {
            between(low, high, middle);
            long middlePlace = countBefore.applyAsLong(middle);
            if (middlePlace <= target) {
                lowPlace = middlePlace;
                cursor.seek(middle);
                cursor.copyKey(low);
            } else {
                cursor.seekBefore(middle);
                cursor.copyKey(high);
            }
        }
        cursor.seek(low);
        for (long left = target - lowPlace; left >= cursor.count(); cursor.next()) {
            left -= cursor.count();
        }
        cursor.copyKey(low);
    }

    static ByteArrayList startOf(int prefix) {
        return ByteArrayList.wrap(
                ByteBuffer.allocate(Integer.BYTES).putInt(prefix).array());
    }

    /** A string after the one and not after the other, about halfway. */
    private static void between(ByteArrayList low, ByteArrayList high, ByteArrayList out) {
        int shared = Arrays.mismatch(low.elements(), 0, low.size(), high.elements(), 0, high.size());
        int lowByte = shared == low.size() ? -1 : low.getByte(shared) & 0xFF;
        out.clear();
        out.addElements(0, high.elements(), 0, shared);
        out.add((byte) ((lowByte + (high.getByte(shared) & 0xFF) + 1) / 2));
    }
}
