package io.freshet.dataflow.operator.band;

import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers searches of {@link Intervals} while those don't change. Their bounds cut the values into segments, and all the points of one
 * segment lie in the same intervals. A bound or a point is a join key and then a sort key.
 */
final class Segments {
    private static final long MOST_BYTES = Sizes.of(4 << 20, 1024);

    /** What an array and a reference to it take, about. */
    private static final int OVERHEAD_BYTES = 48;

    private record Match(ByteArrayList entry, long count) {}

    private final StateStore store;
    private final byte[][] bounds;

    /** For the values below the first bound, for that bound, for those up to the next, and so on. Null until searched. */
    private final List<@Nullable List<Match>> matches;

    private long bytes;

    private Segments(StateStore store, byte[][] bounds, long boundBytes) {
        this.store = store;
        this.bounds = bounds;
        this.matches = new ArrayList<>(Collections.nCopies(2 * bounds.length + 1, null));
        grow(boundBytes);
    }

    /**
     * Null if there are more bounds than so many, or than there is room for.
     *
     * @param all gives each bound, in any order, and then null
     */
    static @Nullable Segments of(StateStore store, Supplier<byte @Nullable []> all, long most) {
        SortedSet<byte[]> bounds = new TreeSet<>(Arrays::compareUnsigned);
        long bytes = 0;
        for (long seen = 0; seen <= most && bytes < MOST_BYTES / 2; seen++) {
            byte[] bound = all.get();
            if (bound == null) {
                return new Segments(store, bounds.toArray(byte[][]::new), bytes);
            }
            bytes += bounds.add(bound) ? OVERHEAD_BYTES + bound.length : 0;
        }
        return null;
    }

    int segmentOf(ByteArrayList point) {
        int from = 0;
        for (int to = bounds.length; from < to; ) {
            int middle = (from + to) >>> 1;
            int order =
                    Arrays.compareUnsigned(bounds[middle], 0, bounds[middle].length, point.elements(), 0, point.size());
            if (order == 0) {
                return 2 * middle + 1;
            }
            from = order < 0 ? middle + 1 : from;
            to = order < 0 ? to : middle;
        }
        return 2 * from;
    }

    /** Gives what is remembered of a segment, or else what the search finds. */
    void visit(int segment, Consumer<ObjLongConsumer<ByteArrayList>> search, ObjLongConsumer<ByteArrayList> visitor) {
        List<Match> known = matches.get(segment);
        if (known != null) {
            for (Match match : known) {
                visitor.accept(match.entry, match.count);
            }
            return;
        }
        List<Match> found = new ArrayList<>(1);
        search.accept((entry, count) -> {
            if (bytes < MOST_BYTES) {
                found.add(new Match(entry.clone(), count));
                grow(2L * OVERHEAD_BYTES + entry.size());
            }
            visitor.accept(entry, count);
        });
        if (bytes < MOST_BYTES) {
            matches.set(segment, found);
        }
    }

    void free() {
        grow(-bytes);
    }

    private void grow(long more) {
        bytes += more;
        store.account(more);
    }
}
