package io.freshet.dataflow.state;

import io.freshet.core.Bytes;
import io.freshet.core.Check;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;

/** A cursor over the sum of several layers. It passes over the strings whose counts cancel. */
final class SummingCursor extends LayerCursor {
    /** What searching one more layer costs, in entries that could be merged instead. */
    private static final int SEARCH_COST = 8;

    /** So many cancelled strings in a row are worth remembering. */
    private static final int LONG_GAP = 8;

    private final LayerCursor[] parts;
    private final Waste waste;

    /** The first eight bytes of each part's entry. */
    private final long[] heads;

    /** What every entry must start with. */
    private final ByteArrayList required = new ByteArrayList();

    private final ByteArrayList turningPoint = new ByteArrayList();
    private final ByteArrayList lastCancelled = new ByteArrayList();

    // Sets of parts: those that are at an entry, and those of them that make up this cursor's.
    private long present;
    private long summed;

    private boolean forward;

    SummingCursor(List<? extends LayerCursor> layers, Waste waste) {
        Check.that(layers.size() <= Long.SIZE, "a bag has %d layers", layers.size());
        this.parts = layers.toArray(LayerCursor[]::new);
        this.waste = waste;
        this.heads = new long[parts.length];
    }

    @Override
    public boolean seek(ByteArrayList sought) {
        required.clear();
        return seekIn(everyPart(), sought);
    }

    /** Moves to the first entry that starts with these bytes, of which there are four at least, and goes to no other. */
    boolean seekStart(ByteArrayList start) {
        int prefix = prefixOf(start.elements(), start.size());
        long candidates = 0;
        for (int part = 0; part < parts.length; part++) {
            candidates |= parts[part].mayHave(prefix) ? 1L << part : 0;
        }
        if (candidates == 0) {
            return false;
        }
        required.clear();
        required.addElements(0, start.elements(), 0, start.size());
        return seekIn(candidates, start);
    }

    @Override
    public boolean seekBefore(ByteArrayList sought) {
        required.clear();
        begin(false, everyPart());
        for (int part = 0; part < parts.length; part++) {
            moved(part, parts[part].seekBefore(sought));
        }
        return advance();
    }

    @Override
    public boolean next() {
        if (forward) {
            return advance();
        }
        copyKey(turningPoint);
        turningPoint.add((byte) 0);
        return seek(turningPoint);
    }

    @Override
    public boolean previous() {
        if (!forward) {
            return advance();
        }
        copyKey(turningPoint);
        return seekBefore(turningPoint);
    }

    private long everyPart() {
        return -1L >>> (Long.SIZE - parts.length);
    }

    private boolean seekIn(long candidates, ByteArrayList sought) {
        ByteArrayList start = waste.pastGap(sought);
        begin(true, candidates);
        for (long left = candidates; left != 0; left &= left - 1) {
            int part = Long.numberOfTrailingZeros(left);
            moved(part, parts[part].seek(start));
        }
        lastCancelled.clear();
        boolean found = advance();
        if (!lastCancelled.isEmpty()) {
            waste.noteGap(sought, lastCancelled);
        }
        return found;
    }

    private void begin(boolean forward, long searched) {
        this.forward = forward;
        present = 0;
        summed = 0;
        // Even a bag that has just been merged has a tree and a file.
        waste.add((long) SEARCH_COST * Math.max(0, Long.bitCount(searched) - 2));
    }

    private void moved(int part, boolean found) {
        LayerCursor cursor = parts[part];
        if (found
                && cursor.length >= required.size()
                && Bytes.equal(cursor.key, 0, required.elements(), 0, required.size())) {
            heads[part] = wordOf(cursor.key, cursor.length, 0);
            present |= 1L << part;
        } else {
            present &= ~(1L << part);
        }
    }

    private boolean advance() {
        for (int cancelled = 0; ; cancelled++) {
            for (; summed != 0; summed &= summed - 1) {
                int part = Long.numberOfTrailingZeros(summed);
                moved(part, forward ? parts[part].next() : parts[part].previous());
            }
            if (present == 0) {
                return false;
            }
            sumNearest();
            if (count != 0) {
                return true;
            }
            waste.add(1);
            if (cancelled % LONG_GAP == LONG_GAP - 1) {
                copyKey(lastCancelled);
            }
        }
    }

    private void sumNearest() {
        int nearest = Long.numberOfTrailingZeros(present);
        long equal = 1L << nearest;
        for (long others = present & (present - 1); others != 0; others &= others - 1) {
            int part = Long.numberOfTrailingZeros(others);
            int order = heads[part] != heads[nearest]
                    ? Long.compare(heads[part], heads[nearest])
                    : parts[part].compareTo(parts[nearest].key, parts[nearest].length);
            if (order == 0) {
                equal |= 1L << part;
            } else if (order < 0 == forward) {
                nearest = part;
                equal = 1L << part;
            }
        }
        summed = equal;
        standAt(parts[nearest].key, parts[nearest].length, 0);
        for (; equal != 0; equal &= equal - 1) {
            count = Counts.add(count, parts[Long.numberOfTrailingZeros(equal)].count);
        }
    }
}
