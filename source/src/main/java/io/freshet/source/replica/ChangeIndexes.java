package io.freshet.source.replica;

import io.freshet.core.Heap;
import io.freshet.core.KeyRange;
import io.freshet.source.log.Changes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Reference2ObjectLinkedOpenHashMap;
import java.util.Arrays;

/**
 * The latest entries' changes in the order of their keys' hashes. Each entry is parsed and hashed once, and a reader of
 * one key range then touches only its own changes, so splitting a group over more workers costs the replica little.
 */
final class ChangeIndexes {
    /** How much of the log stays indexed. The ranges of a run that is catching up may be many seconds apart. */
    private static final long KEPT_BYTES = Heap.share(16, 128 << 20);
    /** What an entry takes here beside its changes. */
    private static final int OVERHEAD_BYTES = 100;

    private static final int MAX_INDEXED_BYTES = 256 << 10;

    /** With fewer ranges than this, sorting costs more than it saves. */
    private static final int LEAST_RANGES = 4;

    /** The arrays of the entries, by identity. */
    private final Reference2ObjectLinkedOpenHashMap<byte[], long[]> indexes = new Reference2ObjectLinkedOpenHashMap<>();

    private long keptBytes;

    /** Whether {@link #project} is the cheaper way to give the projector this span. */
    static boolean suits(LogWalk.Span span, Projector projector) {
        return projector.selection().range().count() >= LEAST_RANGES && span.data().length <= MAX_INDEXED_BYTES;
    }

    /** Gives the projector those changes of the span that may be in its key range. A key's changes keep their order. */
    void project(LogWalk.Span span, Projector projector) {
        KeyRange range = projector.selection().range();
        long[] index = indexOf(span.data());
        int start = span.start(span.from());
        int end = span.start(span.to());
        for (int i = firstOf(range, index); i < index.length && range.contains(hashOf(index[i])); i++) {
            int at = (int) index[i];
            if (at >= start && at < end) {
                projector.addChanges(new Changes(span.data(), at, at + 1));
            }
        }
    }

    /** For each change, the high half of its key's hash and then where it starts. The sign is flipped, to sort as unsigned. */
    private long[] indexOf(byte[] data) {
        long[] index = indexes.get(data);
        if (index == null) {
            LongArrayList entries = new LongArrayList();
            for (Changes change = Changes.of(data); change.next(); ) {
                entries.add((change.key().hash() >>> Integer.SIZE << Integer.SIZE | change.start()) ^ Long.MIN_VALUE);
            }
            index = entries.toLongArray();
            Arrays.sort(index);
            indexes.put(data, index);
            keptBytes += OVERHEAD_BYTES + data.length;
            while (keptBytes > KEPT_BYTES) {
                keptBytes -= OVERHEAD_BYTES + indexes.firstKey().length;
                indexes.removeFirst();
            }
        }
        return index;
    }

    private static long hashOf(long entry) {
        return entry ^ Long.MIN_VALUE;
    }

    private static int firstOf(KeyRange range, long[] index) {
        long leastHigh = Math.ceilDiv((long) range.index() << Integer.SIZE, range.count());
        int found = Arrays.binarySearch(index, leastHigh << Integer.SIZE ^ Long.MIN_VALUE);
        return found >= 0 ? found : -found - 1;
    }
}
