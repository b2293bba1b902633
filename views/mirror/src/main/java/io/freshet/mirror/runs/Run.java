package io.freshet.mirror.runs;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMapView;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Different rows, each with a count that is not zero, and their indexes. */
public final class Run {
    private final PlacedRows rows;
    private final Map<IndexKey, Entries> indexes;
    private final int sign;
    private final long heapBytes;
    private final long fileBytes;

    private Run(PlacedRows rows, Map<IndexKey, Entries> indexes, int sign) {
        this.rows = rows;
        this.indexes = indexes;
        this.sign = sign;
        this.heapBytes = bytesIn(HeapBlocks.class);
        this.fileBytes = bytesIn(FileBlocks.class);
    }

    /** The sum of batches, which take several times their size to sort. */
    public static Run of(List<RowBatch> batches, Collection<IndexKey> keys, Space space) {
        return indexed(RowSort.of(batches, space), List.of(), keys, space);
    }

    /** The sum of runs, with just these indexes. It takes little memory, however big they are. */
    public static Run merge(List<Run> runs, Collection<IndexKey> keys, Space space) {
        if (runs.size() == 1 && runs.getFirst().sign > 0) {
            return indexed(runs.getFirst().rows, runs, keys, space);
        }
        PlacedRows.Writer out = new PlacedRows.Writer(
                space,
                runs.stream().mapToLong(Run::size).sum(),
                runs.stream().mapToLong(Run::rowBytes).sum());
        RowWalk.merge(runs, 0, RowMapView.END, out::add);
        return indexed(out.finish(), runs, keys, space);
    }

    private static Run indexed(PlacedRows rows, List<Run> parts, Collection<IndexKey> keys, Space space) {
        Map<IndexKey, Entries> indexes = new LinkedHashMap<>();
        Space left = space.less(heapBytesOf(rows.blocks()));
        for (IndexKey key : keys) {
            IndexBuilder builder = new IndexBuilder(rows, key, left);
            List<Entries> known = parts.stream()
                    .filter(part -> part.has(key))
                    .map(part -> part.index(key))
                    .toList();
            Entries index = known.isEmpty() || known.size() < parts.size()
                    ? builder.fromRows(space)
                    : known.size() == 1 ? known.getFirst() : builder.fromParts(known);
            indexes.put(key, index);
            left = left.less(heapBytesOf(index.blocks()));
        }
        return new Run(rows, indexes, 1);
    }

    private static long heapBytesOf(Blocks blocks) {
        return blocks instanceof HeapBlocks ? blocks.byteSize() : 0;
    }

    /** The same runs, with what they had on the heap in one new file. */
    public static List<Run> spill(List<Run> runs, Space space) {
        BlockFile file = space.newFile();
        Blocks.Window window = new Blocks.Window();
        for (Run run : runs) {
            for (Blocks blocks : run.blocks()) {
                if (blocks instanceof HeapBlocks) {
                    for (int block = 0; block < blocks.count(); block++) {
                        blocks.load(block, window);
                        file.add(window.data, window.start, window.end);
                    }
                    file.endSection();
                }
            }
        }
        Iterator<Blocks> copies = file.sections().iterator();
        return runs.stream()
                .map(run -> run.mapBlocks(blocks -> blocks instanceof HeapBlocks ? copies.next() : blocks))
                .toList();
    }

    /** Gives each row of the runs' sum whose place is in a stretch that is not empty. */
    public static void scan(List<Run> runs, long from, long to, RowSink sink) {
        if (runs.size() == 1) {
            for (RowWalk walk = runs.getFirst().walk().over(from, to); walk.next(); ) {
                walk.addTo(sink);
            }
            return;
        }
        RowWalk.merge(runs, from, to, (_, count, data, offset, length) -> {
            if (count != 0) {
                sink.add(count, data, offset, length);
            }
        });
    }

    public Run negated() {
        return new Run(rows, indexes, -sign);
    }

    /** This run without any other indexes than these. */
    public Run keeping(Collection<IndexKey> keys) {
        Map<IndexKey, Entries> kept = new LinkedHashMap<>(indexes);
        return kept.keySet().retainAll(keys) ? new Run(rows, kept, sign) : this;
    }

    public boolean has(IndexKey key) {
        return indexes.containsKey(key);
    }

    /** The number of different rows. */
    public long size() {
        return rows.size();
    }

    /** The sum of these runs' counts, unless it is too big for a long. */
    public static OptionalLong total(List<Run> runs) {
        BigInteger total = runs.stream()
                .map(run -> run.sign < 0 ? run.rows.total().negate() : run.rows.total())
                .reduce(BigInteger.ZERO, BigInteger::add);
        return total.bitLength() < Long.SIZE ? OptionalLong.of(total.longValue()) : OptionalLong.empty();
    }

    /** The size of the rows as a batch. */
    public long rowBytes() {
        return rows.bytes();
    }

    /** How much of that was written with a negative count. */
    public long negativeBytes() {
        return rows.negativeBytes();
    }

    public long heapBytes() {
        return heapBytes;
    }

    public long fileBytes() {
        return fileBytes;
    }

    RowWalk walk() {
        return new RowWalk(rows, sign);
    }

    Entries index(IndexKey key) {
        return Check.notNull(indexes.get(key), "a run's index");
    }

    private long bytesIn(Class<? extends Blocks> kind) {
        long bytes = 0;
        for (Blocks blocks : blocks()) {
            bytes += kind.isInstance(blocks) ? blocks.byteSize() : 0;
        }
        return bytes;
    }

    private List<Blocks> blocks() {
        List<Blocks> all = new ArrayList<>(List.of(rows.blocks()));
        indexes.values().forEach(entries -> all.add(entries.blocks()));
        return all;
    }

    /** Goes in the order of {@link #blocks}. */
    private Run mapBlocks(UnaryOperator<Blocks> move) {
        PlacedRows moved = rows.in(move.apply(rows.blocks()));
        Map<IndexKey, Entries> movedIndexes = new LinkedHashMap<>(indexes);
        movedIndexes.replaceAll((_, entries) -> new Entries(move.apply(entries.blocks()), entries.size()));
        return new Run(moved, movedIndexes, sign);
    }
}
