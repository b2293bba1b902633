package io.freshet.mirror.runs;

import io.freshet.core.storage.RowMapView;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;

/** Makes one index of a run, in bounded memory. */
final class IndexBuilder {
    private static final int MOST_MERGED = 64;
    private static final int SORTED_BYTES_PER_ROW = 32;

    private final PlacedRows rows;
    private final IndexKey key;
    private final Space space;

    IndexBuilder(PlacedRows rows, IndexKey key, Space space) {
        this.rows = rows;
        this.key = key;
        this.space = space;
    }

    /** @param scratch for what is let go once the index is made */
    Entries fromRows(Space scratch) {
        long parts = Math.max(1, Math.ceilDiv(rows.size() * SORTED_BYTES_PER_ROW, scratch.sortedBytes()));
        // The parts are all kept until they are merged.
        boolean fits = rows.blocks() instanceof HeapBlocks;
        return fromRows(0, RowMapView.END, parts, space, fits ? scratch : new Space(space.env(), 0));
    }

    /** From the indexes of the runs that were merged into this one. */
    Entries fromParts(List<Entries> parts) {
        return merge(parts, space);
    }

    private Entries fromRows(long from, long to, long parts, Space target, Space ofParts) {
        if (parts == 1) {
            EntrySort sort = new EntrySort(key);
            for (RowWalk walk = new RowWalk(rows, 1).over(from, to); walk.next(); ) {
                sort.add(walk.place(), walk.data(), walk.offset());
            }
            return sort.finish(target);
        }
        long ways = Math.min(parts, MOST_MERGED);
        List<Entries> sorted = new ArrayList<>();
        for (long way = 0; way < ways; way++) {
            sorted.add(fromRows(
                    from + (to - from) * way / ways,
                    from + (to - from) * (way + 1) / ways,
                    Math.ceilDiv(parts, ways),
                    ofParts,
                    ofParts));
        }
        return merge(sorted, target);
    }

    private Entries merge(List<Entries> parts, Space target) {
        ObjectHeapPriorityQueue<Entries.Cursor> others =
                new ObjectHeapPriorityQueue<>(parts.size(), Entries.Cursor::compareTo);
        long bytes = 0;
        for (Entries part : parts) {
            Entries.Cursor cursor = new Entries.Cursor(part);
            if (cursor.next()) {
                others.enqueue(cursor);
            }
            bytes += part.blocks().byteSize();
        }
        Entries.Writer out = new Entries.Writer(target, bytes);
        EntryRows left = new EntryRows(new RowWalk(rows, 1), key);
        while (!others.isEmpty()) {
            giveWhileFirst(others.dequeue(), others, left, out);
        }
        return out.finish();
    }

    /** Only an entry that several parts have can have lost its rows. */
    private static void giveWhileFirst(
            Entries.Cursor first, ObjectHeapPriorityQueue<Entries.Cursor> others, EntryRows left, Entries.Writer out) {
        do {
            boolean repeats = false;
            int order;
            while ((order = others.isEmpty() ? -1 : first.compareTo(others.first())) == 0) {
                repeats = true;
                if (others.first().next()) {
                    others.changed();
                } else {
                    others.dequeue();
                }
            }
            if (order > 0) {
                others.enqueue(first);
                return;
            }
            if (!repeats || left.hasAny(first)) {
                first.addTo(out);
            }
        } while (first.next());
    }
}
