package io.freshet.source.state;

import io.freshet.core.Check;
import io.freshet.core.storage.Filler;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Bundles;
import io.freshet.source.log.LogEntry;
import io.freshet.storage.EarlyRead;
import io.freshet.storage.MapOwner;
import io.freshet.storage.Spilled;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one table by primary key: a base, under the big transactions that are still being merged into it. */
public final class Table implements MapOwner {
    /** Every change says what the row was. Where checking that would read the disk, one in this many is checked, at about 50 µs each. */
    private static final int CHECKED_CHANGES = 512;

    private static final int PAGES_PER_PIECE = 12;

    static final int MOST_EXPECTED = 32;

    private final long id;
    private final long[] expectedPlaces = new long[MOST_EXPECTED];
    /** The oldest first. */
    private final List<SpillingMap> unmerged = new ArrayList<>(0);
    /** Those of them that are known to replace no row. */
    private final Set<SpillingMap> ofNewRows = new HashSet<>();

    /** For some of the others. */
    private final Map<SpillingMap, ReplacedLengths> replaced = new HashMap<>(0);

    /** How far those have been merged that are under way. */
    private final Map<SpillingMap, Long> mergedUpTo = new HashMap<>(0);

    /** They cover the base alone. */
    private final List<ColumnIndex> indexes = new ArrayList<>(0);

    /** Those that the unmerged layers came with. They follow no later change, so they may list a key that has moved on. */
    private final Map<SpillingMap, List<ColumnIndex>> layerIndexes = new HashMap<>(0);

    private final List<RangeIndex> ranges = new ArrayList<>(0);

    private SpillingMap base = new SpillingMap();
    private int expected;
    private long changes;
    private long rowCount;
    private @Nullable TableDef definition;
    private boolean retired;
    private boolean purged;

    Table(long id) {
        this.id = id;
    }

    public long id() {
        return id;
    }

    public long rowCount() {
        return rowCount;
    }

    /** About how many bytes the rows take. */
    public long byteSize() {
        long bytes = base.byteSize();
        for (RowMap layer : unmerged) {
            bytes += layer.byteSize();
        }
        return bytes;
    }

    /** Whether a lookup may have to go to disk. */
    public boolean hasSpilled() {
        return base.hasSpilled();
    }

    /** The {@link TableView#ownFiles} that an image would have now. */
    public @Nullable Spilled ownFiles() {
        return base.ownFiles();
    }

    /** Null until the log has defined the table. */
    public @Nullable TableDef definition() {
        return definition;
    }

    public boolean isRetired() {
        return retired;
    }

    /** Marks the table as dropped. */
    public void retire() {
        retired = true;
    }

    /** Whether its rows are gone without the log having them, so that it has no past either. */
    public boolean isPurged() {
        return purged;
    }

    /** Frees the rows of a dropped table. Changes that were already on their way do nothing. */
    public void purge() {
        retired = true;
        purged = true;
        indexes.clear();
        ranges.clear();
        restore(new SpillingMap(), List.of(), 0);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(base);
        for (SpillingMap layer : unmerged) {
            visitor.accept(layer);
            indexesOf(layer).forEach(index -> visitor.accept(index.nodes()));
        }
        unmerged.stream().map(replaced::get).filter(Objects::nonNull).forEach(lengths -> visitor.accept(lengths.map()));
        indexes.forEach(index -> visitor.accept(index.nodes()));
        ranges.forEach(index -> visitor.accept(index.tree().nodes()));
    }

    /** The row under this key, valid until the table next changes. */
    public @Nullable Slice get(Slice key) {
        for (int i = unmerged.size() - 1; i >= 0; i--) {
            Slice value = unmerged.get(i).get(key);
            if (value != null) {
                return Overlay.rowOf(value);
            }
        }
        return base.get(key);
    }

    /** See {@link SpillingMap#earlyRead}. */
    public @Nullable EarlyRead earlyRead(Slice key) {
        return base.earlyRead(key);
    }

    /** Brings in the memory that lookups of these places will need. */
    public void prefetch(long[] places, int count) {
        base.prefetch(places, count);
    }

    /** Notes a key for {@link #prefetchExpected}, and says whether it is the first. */
    boolean expect(Slice key) {
        expectedPlaces[expected++] = key.place();
        return expected == 1;
    }

    void prefetchExpected() {
        prefetch(expectedPlaces, expected);
        expected = 0;
    }

    /** Applies one change. The slices may not be this table's own. */
    public void write(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        if (purged) {
            return;
        }
        if (!base.hasSpilled() || changes++ % CHECKED_CHANGES == 0) {
            Check.that(Objects.equals(get(key), oldRow), "a change does not start from the stored row in %s", this);
        }
        rowCount += Bundles.count(newRow) - Bundles.count(oldRow);
        writeBase(key, removeFrom(unmerged, key) ? base.get(key) : oldRow, newRow);
    }

    /** The table itself, to be read at once. */
    public TableView view() {
        List<RowMapView> layers = new ArrayList<>(unmerged.reversed());
        layers.add(base);
        return new TableView(layers);
    }

    /** The table as it is now, for good. */
    public TableView image() {
        List<RowMapView> layers = new ArrayList<>();
        unmerged.reversed().forEach(layer -> layers.add(layer.image()));
        layers.add(base.image());
        return new TableView(layers);
    }

    public List<ColumnIndex> indexes() {
        return indexes;
    }

    /** The index on this column, ready or not. */
    public @Nullable ColumnIndex indexOn(int column) {
        return ColumnIndex.on(column, indexes);
    }

    /** Starts an index, unless the column has one. */
    public void addIndex(LogEntry.IndexedColumn column) {
        if (indexOn(column.column()) == null) {
            indexes.add(new ColumnIndex(column));
        }
    }

    public List<RangeIndex> ranges() {
        return ranges;
    }

    /** The range index on this column, built or not. */
    public @Nullable RangeIndex rangeOn(int column) {
        for (RangeIndex index : ranges) {
            if (index.ranks().column() == column) {
                return index;
            }
        }
        return null;
    }

    /** Starts a range index on a column that has none. */
    public RangeIndex addRange(Ranks ranks) {
        ranges.add(new RangeIndex(ranks));
        return ranges.getLast();
    }

    /** Whether the base has every row, so that its indexes do once they are built. */
    public boolean isMerged() {
        return unmerged.isEmpty();
    }

    /** Whether the index and its {@linkplain #partsOf parts} cover every row. If not, {@link #tidy} brings that closer. */
    public boolean isReady(ColumnIndex index) {
        return index.isBuilt() && (unmerged.isEmpty() || partsOf(index).size() > unmerged.size());
    }

    /** The index, and the layers' on its column. If there are several, they may list a key twice, or under a value that it has left. */
    public List<ColumnIndex> partsOf(ColumnIndex index) {
        if (unmerged.isEmpty()) {
            return List.of(index);
        }
        return Stream.concat(
                        Stream.of(index),
                        unmerged.stream()
                                .flatMap(layer -> Stream.ofNullable(
                                        ColumnIndex.on(index.column().column(), indexesOf(layer)))))
                .toList();
    }

    private List<ColumnIndex> indexesOf(SpillingMap layer) {
        return layerIndexes.getOrDefault(layer, List.of());
    }

    /** Whether no statement waits for {@link #tidy}, or pays much for its being slow. */
    boolean mayTidySlowly() {
        return unmerged.size() <= 1
                && indexes.stream().allMatch(this::isReady)
                && ranges.stream().allMatch(range -> range.isBuilt() && isMerged());
    }

    /**
     * Every change searches each layer, so big transactions must not come faster than they are merged. This is called with
     * each piece of the next one, and merges more than a piece if that is so.
     */
    void catchUpOnMerging() {
        for (int page = 0; page < PAGES_PER_PIECE && unmerged.size() > 1; page++) {
            var _ = tidy();
        }
    }

    /** Merges a page of a big transaction, or else adds one to an index. Returns false if nothing was left to do. */
    public boolean tidy() {
        if (!unmerged.isEmpty()) {
            mergePage(Collections.min(unmerged, Comparator.comparingLong(SpillingMap::size)));
            return true;
        }
        for (ColumnIndex index : indexes) {
            if (!index.isBuilt()) {
                index.buildPage(base);
                return true;
            }
        }
        for (RangeIndex index : ranges) {
            if (!index.isBuilt()) {
                index.buildPage(base);
                return true;
            }
        }
        return false;
    }

    /** The smallest layer goes first, so that none makes a far bigger one urgent. As in a {@link #write}, its keys leave the older ones. */
    private void mergePage(SpillingMap layer) {
        List<SpillingMap> older = unmerged.subList(0, unmerged.indexOf(layer));
        long from = mergedUpTo.getOrDefault(layer, 0L);
        RowMapView.Visitor overBase = mergerOfPage(layer, from);
        long end = layer.drainPage(from, (key, value) -> {
            if (removeFrom(older, key)) {
                writeBase(key, base.get(key), Overlay.rowOf(value));
            } else {
                overBase.visit(key, value);
            }
        });
        mergedUpTo.put(layer, end);
        if (end == RowMapView.END) {
            unmerged.remove(layer);
            ofNewRows.remove(layer);
            replaced.remove(layer);
            layerIndexes.remove(layer);
            mergedUpTo.remove(layer);
        }
    }

    /** For the entries whose keys no older layer has, so that the base has just the rows that they replaced. */
    private RowMapView.Visitor mergerOfPage(SpillingMap layer, long from) {
        ReplacedLengths known = replaced.get(layer);
        if (known != null && !hasIndex()) {
            ToIntFunction<Slice> lengths = known.finder(from, layer.pageEnd(from));
            return (key, value) -> base.replace(key, lengths.applyAsInt(key), Overlay.rowOf(value));
        }
        Function<Slice, @Nullable Slice> present =
                ofNewRows.contains(layer) ? _ -> null : replacedInPageOf(layer, from);
        return (key, value) -> writeBase(key, present.apply(key), Overlay.rowOf(value));
    }

    private static boolean removeFrom(List<SpillingMap> layers, Slice key) {
        boolean wasInOne = false;
        for (RowMap layer : layers) {
            wasInOne |= layer.remove(key);
        }
        return wasInOne;
    }

    /** Finds the base's rows for the page that is merged next. */
    private Function<Slice, @Nullable Slice> replacedInPageOf(SpillingMap layer, long from) {
        long rows = (long) ((double) layer.size() * RowMapView.END / (double) (RowMapView.END - from));
        long bytes = rows * (base.byteSize() / Math.max(1, base.size()) + 1);
        return new TableView(List.of(base)).finder(from, layer.pageEnd(from), rows, bytes);
    }

    @Override
    public String toString() {
        return definition == null ? "table " + id : definition.qualifiedName();
    }

    void define(TableDef table) {
        definition = table;
    }

    void reserveNumbers(long upto) {
        if (definition != null) {
            definition = definition.with(definition.notes().reserving(upto));
        }
    }

    SpillingMap base() {
        return base;
    }

    /** Whether a new row needs nothing but to be added to the {@link #base}. */
    boolean takesFiller() {
        return unmerged.isEmpty() && !hasIndex() && !purged;
    }

    boolean hasIndex() {
        return !indexes.isEmpty() || !ranges.isEmpty();
    }

    /** Counts the rows that a filler of the base has added. */
    void finish(Filler filler, long rows, long bytes) {
        filler.finish(rows, bytes);
        rowCount += rows;
    }

    /** The base, and then the big transactions that are yet to be merged, oldest first. */
    List<SpillingMap> layers() {
        return Stream.concat(Stream.of(base), unmerged.stream()).toList();
    }

    void restore(SpillingMap newBase, List<SpillingMap> newUnmerged, long rows) {
        base = newBase;
        base.stay();
        unmerged.clear();
        ofNewRows.clear();
        replaced.clear();
        layerIndexes.clear();
        unmerged.addAll(newUnmerged);
        mergedUpTo.clear();
        rowCount = rows;
    }

    /** Makes all of an overlay's changes at once, and takes it over. */
    void publish(Overlay overlay) {
        if (purged) {
            return;
        }
        if (overlay.hidesTable() || (rowCount == 0 && overlay.onlyInserts())) {
            // There was no row to delete, so the overlay has no tombstone and can be the base.
            restore(overlay.entries, List.of(), overlay.entries.size());
            indexes.replaceAll(index -> Objects.requireNonNullElseGet(
                    ColumnIndex.on(index.column().column(), overlay.indexes), () -> new ColumnIndex(index.column())));
            ranges.replaceAll(index -> new RangeIndex(index.ranks()));
        } else {
            unmerged.add(overlay.entries);
            layerIndexes.put(overlay.entries, overlay.indexes);
            if (overlay.onlyInserts()) {
                ofNewRows.add(overlay.entries);
            } else if (overlay.replaced != null) {
                replaced.put(overlay.entries, overlay.replaced);
            }
            rowCount += overlay.addedRows();
        }
    }

    private void writeBase(Slice key, @Nullable Slice present, @Nullable Slice row) {
        for (ColumnIndex index : indexes) {
            index.follow(key, present, row);
        }
        for (RangeIndex index : ranges) {
            index.follow(key, present, row);
        }
        base.replace(key, present, row);
    }
}
