package io.freshet.source.state;

import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.storage.MapImage;
import io.freshet.storage.Spilled;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as layers, in which a key's topmost entry counts. It is as fixed as its layers are: made of images, it never
 * changes and any thread may read it.
 *
 * @param layers the topmost first; never empty
 */
public record TableView(List<RowMapView> layers) {
    private static final long PAGE_BYTES = 1 << 20;
    private static final int FILTER_BITS = 1 << 16;

    /** Scanning so many rows on disk takes about as long as looking one up. */
    private static final int ROWS_PER_LOOKUP = 6;

    /**
     * Where a page of about a megabyte at most ends. A map's own pages hold some rows however long they are, but keys are
     * hashes, so a narrower range holds fewer in proportion.
     *
     * @param addedBytes what the reader adds to each entry
     */
    public static long pageEnd(RowMapView map, long from, long addedBytes) {
        long pages = 1 + (map.byteSize() + map.size() * addedBytes) / PAGE_BYTES;
        return Math.min(map.pageEnd(from), from + Math.max(1, RowMapView.END / pages));
    }

    /** A table with no rows. */
    public static TableView empty() {
        return new TableView(List.of(RowMap.inMemory()));
    }

    /** This table under the overlay as it is now and whatever it becomes. */
    public TableView under(Overlay overlay) {
        return under(overlay.entries, overlay.hidesTable());
    }

    /** This table under the overlay as it is now. */
    public TableView underImageOf(Overlay overlay) {
        return under(overlay.entries.image(), overlay.hidesTable());
    }

    /** The number of entries in all layers, which is what a whole scan reads. */
    public long entryCount() {
        long count = 0;
        for (RowMapView layer : layers) {
            count += layer.size();
        }
        return count;
    }

    /** How many places hold about so many bytes of entries. */
    public long placesOf(long bytes) {
        return Math.max(
                1,
                RowMapView.END
                        / (1 + layers.stream().mapToLong(RowMapView::byteSize).sum() / bytes));
    }

    /** Visits the rows in the next page from {@code from}, but not beyond {@code to}, and returns where it stopped. */
    public long scanPage(long from, long to, RowMapView.Visitor visitor) {
        return scanPage(from, to, 0, visitor);
    }

    /** The same, for a reader that pads each row by up to so many bytes. */
    public long scanPage(long from, long to, long addedBytes, RowMapView.Visitor visitor) {
        long end = to;
        for (RowMapView layer : layers) {
            end = Math.min(end, pageEnd(layer, from, addedBytes));
        }
        for (int depth = 0; depth < layers.size(); depth++) {
            int layersAbove = depth;
            layers.get(depth).scan(from, end, (key, value) -> {
                if (Overlay.rowOf(value) != null && !isCovered(key, layersAbove)) {
                    visitor.visit(key, value);
                }
            });
        }
        return end;
    }

    /** Visits the rows in some thousands of keys' places. It searches the files once, and looks few keys up in the layers above them. */
    public void scanStretch(long from, long to, RowMapView.Visitor visitor) {
        BitSet seen = new BitSet(FILTER_BITS);
        for (int depth = 0; depth < layers.size(); depth++) {
            int layersAbove = depth;
            boolean mayBeCovered = !seen.isEmpty();
            boolean mayCover = depth + 1 < layers.size();
            layers.get(depth).scan(from, to, (key, value) -> {
                int bit = mayBeCovered || mayCover ? (int) key.place() & (FILTER_BITS - 1) : 0;
                if (Overlay.rowOf(value) != null && !(mayBeCovered && seen.get(bit) && isCovered(key, layersAbove))) {
                    visitor.visit(key, value);
                }
                if (mayCover) {
                    seen.set(bit);
                }
            });
        }
    }

    /**
     * Finds the rows of keys whose places lie in a short range.
     *
     * @param rows how many are going to be sought in the whole table
     * @param bytes about how long those are
     */
    public Function<Slice, @Nullable Slice> finder(long from, long to, long rows, long bytes) {
        RowMapView base = layers.getLast();
        boolean isOnDisk = base instanceof MapImage image
                ? image.hasSpilled()
                : base instanceof SpillingMap map && map.hasSpilled();
        if (!isOnDisk || base.size() > ROWS_PER_LOOKUP * rows || base.byteSize() > ROWS_PER_LOOKUP * bytes) {
            return this::get;
        }
        Map<Slice, Slice> found = new HashMap<>();
        for (long place = from; place < to; ) {
            place = scanPage(place, to, (key, row) -> found.put(key.copy(), row.copy()));
        }
        return found::get;
    }

    private @Nullable Slice get(Slice key) {
        for (RowMapView layer : layers) {
            Slice value = layer.get(key);
            if (value != null) {
                return Overlay.rowOf(value);
            }
        }
        return null;
    }

    /** The rows at the bottom that have files of their own, if there are any and this is an image. */
    public @Nullable Spilled ownFiles() {
        return layers.getLast() instanceof MapImage base ? base.ownFiles() : null;
    }

    /** This image without its {@link #ownFiles}. */
    public TableView overFiles() {
        List<RowMapView> above = Stream.concat(
                        layers.stream().limit(layers.size() - 1L), ((MapImage) layers.getLast()).inMemory().stream())
                .filter(layer -> layer.size() > 0)
                .toList();
        return above.isEmpty() ? empty() : new TableView(above);
    }

    /** Whether a layer has a row under this key, or says that there is none. */
    public boolean decides(Slice key) {
        return isCovered(key, layers.size());
    }

    private boolean isCovered(Slice key, int layersAbove) {
        for (int depth = 0; depth < layersAbove; depth++) {
            if (layers.get(depth).get(key) != null) {
                return true;
            }
        }
        return false;
    }

    private TableView under(RowMapView top, boolean hidesTable) {
        List<RowMapView> stacked = new ArrayList<>();
        stacked.add(top);
        if (!hidesTable) {
            stacked.addAll(layers);
        }
        return new TableView(stacked);
    }
}
