package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;

/**
 * What a bag's searches have lost to its having many layers, which tells when merging them will pay. It also knows one
 * gap: a stretch of strings that all cancel. Without that, taking each first entry in turn would pass all those taken before.
 */
final class Waste {
    private final ByteArrayList gapStart = new ByteArrayList(0);
    private final ByteArrayList gapEnd = new ByteArrayList(0);
    private boolean hasGap;
    private long entries;

    /** @param cost in entries that could have been merged instead */
    void add(long cost) {
        entries += cost;
    }

    long entries() {
        return entries;
    }

    void forgive() {
        entries = 0;
    }

    /** Notes that the bag has nothing from the one string up to the other. */
    void noteGap(ByteArrayList start, ByteArrayList end) {
        if (!isInGap(start)) {
            copy(start, gapStart);
        }
        copy(end, gapEnd);
        hasGap = true;
    }

    void forgetGap() {
        hasGap = false;
    }

    /** Where a search for this string may as well start. */
    ByteArrayList pastGap(ByteArrayList sought) {
        return isInGap(sought) ? gapEnd : sought;
    }

    void changed(ByteArrayList string) {
        if (isInGap(string)) {
            copy(string, gapEnd);
        }
    }

    private boolean isInGap(ByteArrayList string) {
        return hasGap && compare(string, gapEnd) < 0 && compare(gapStart, string) <= 0;
    }

    private static int compare(ByteArrayList first, ByteArrayList second) {
        return Arrays.compareUnsigned(first.elements(), 0, first.size(), second.elements(), 0, second.size());
    }

    private static void copy(ByteArrayList from, ByteArrayList to) {
        to.clear();
        to.addElements(0, from.elements(), 0, from.size());
    }
}
