package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;

/** A cursor over the sum of several bags. It passes over the strings whose counts cancel. */
final class SummingCursor implements SortedBag.Cursor {
    private final Part[] parts;
    private final ByteArrayList key = new ByteArrayList();
    private long count;
    private boolean forward;

    /** A bag's cursor, at the nearest entry beyond those that have been added up. */
    private static final class Part {
        final SortedBag.Cursor cursor;
        final ByteArrayList key = new ByteArrayList();
        boolean atEntry;

        Part(SortedBag.Cursor cursor) {
            this.cursor = cursor;
        }

        void moved(boolean found) {
            atEntry = found;
            if (found) {
                cursor.copyKey(key);
            }
        }
    }

    SummingCursor(List<SortedBag.Cursor> cursors) {
        this.parts = cursors.stream().map(Part::new).toArray(Part[]::new);
    }

    @Override
    public boolean seek(ByteArrayList sought) {
        forward = true;
        for (Part part : parts) {
            part.moved(part.cursor.seek(sought));
        }
        return advance();
    }

    @Override
    public boolean seekBefore(ByteArrayList sought) {
        forward = false;
        for (Part part : parts) {
            part.moved(part.cursor.seekBefore(sought));
        }
        return advance();
    }

    @Override
    public boolean next() {
        if (forward) {
            return advance();
        }
        key.add((byte) 0);
        return seek(key);
    }

    @Override
    public boolean previous() {
        return forward ? seekBefore(key) : advance();
    }

    @Override
    public int prefix() {
        int prefix = 0;
        for (int at = 0; at < Integer.BYTES; at++) {
            prefix = prefix << Byte.SIZE | (at < key.size() ? key.getByte(at) & 0xFF : 0);
        }
        return prefix;
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public void copyKey(ByteArrayList out) {
        copy(key, out);
    }

    private boolean advance() {
        do {
            Part nearest = null;
            for (Part part : parts) {
                if (part.atEntry && (nearest == null || compare(part.key, nearest.key) < 0 == forward)) {
                    nearest = part;
                }
            }
            if (nearest == null) {
                return false;
            }
            copy(nearest.key, key);
            count = 0;
            for (Part part : parts) {
                if (part.atEntry && compare(part.key, key) == 0) {
                    count = Counts.add(count, part.cursor.count());
                    part.moved(forward ? part.cursor.next() : part.cursor.previous());
                }
            }
        } while (count == 0);
        return true;
    }

    private static int compare(ByteArrayList first, ByteArrayList second) {
        return Arrays.compareUnsigned(first.elements(), 0, first.size(), second.elements(), 0, second.size());
    }

    private static void copy(ByteArrayList from, ByteArrayList to) {
        to.clear();
        to.addElements(0, from.elements(), 0, from.size());
    }
}
