package io.freshet.dataflow.operator.window;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.WorkingMemory;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums up a partition's rows before any key, in logarithmic time. Keys cut the rows into blocks, those into blocks of a higher level,
 * and so on. It is only a cache: a change forgets the summaries of the blocks around it, and a search cuts and sums up whatever it has
 * to read. So a partition that is never searched costs nothing.
 */
final class Prefixes {
    /** How many words it needs in each partition's entry. */
    static final int WORDS = 2;

    /** The rows or lower blocks after which a block is cut. */
    private static final int BLOCK = Sizes.of(32, 2);

    private static final int SUMMARY = 0;

    /** A cut's key starts with its partition and its level, and goes on with a row's key. */
    private static final int CUT_HEAD = 2 * Integer.BYTES;

    private final Shape shape;
    private final KeyedTable partitions;
    private final int levelsSlot;
    private final int cutsSlot;
    private final SortedBag.Cursor inRows;
    private final WorkingMemory memory;

    /** Each level's first block starts with the partition, at a cut that isn't stored. */
    private final SortedBag cuts;

    private final SortedBag.Cursor inCuts;

    /** By the cut at which a block starts. */
    private final KeyedTable summaries;

    private final Blobs blobs;
    private final RowBuilder name = new RowBuilder();

    Prefixes(
            Shape shape, KeyedTable partitions, int firstSlot, SortedBag rows, StateStore store, WorkingMemory memory) {
        this.shape = shape;
        this.partitions = partitions;
        this.levelsSlot = firstSlot;
        this.cutsSlot = firstSlot + 1;
        this.inRows = rows.cursor();
        this.memory = memory;
        this.cuts = store.sortedBag();
        this.inCuts = cuts.cursor();
        this.summaries = store.table(SUMMARY + 1);
        this.blobs = summaries.blobs(SUMMARY);
    }

    /** The partition's rows whose keys are less than this one. */
    Summary before(int partition, ByteArrayList end) {
        Summary sum = new Summary(shape);
        int levels = (int) partitions.word(partition, levelsSlot);
        walk(partition, levels, TreeKeys.start(new ByteArrayList(), partitions.id(partition)), end, sum, _ -> {});
        return sum;
    }

    /** Rows from one key to another, both included, have changed. The partition now has so many. */
    void changed(int partition, ByteArrayList first, ByteArrayList last, long rows) {
        int id = partitions.id(partition);
        if (partitions.word(partition, cutsSlot) > 2 * rows) {
            // Cuts outlive their rows, so they would pile up.
            forgetAll(partition);
        }
        for (int level = 1; level <= partitions.word(partition, levelsSlot); level++) {
            ByteArrayList start = cutBefore(id, level, first);
            for (; start != null && Stretch.compare(start, last) <= 0; start = cutAfter(id, level, start)) {
                forget(cutAt(id, level, start));
            }
        }
    }

    private void forgetAll(int partition) {
        int id = partitions.id(partition);
        ByteArrayList cut = new ByteArrayList();
        while (TreeKeys.seekFirst(inCuts, id, cut)) {
            inCuts.copyKey(cut);
            cuts.add(cut, -1);
            forget(cut);
            memory.addedToState(cut.size());
        }
        for (int level = 1; level <= partitions.word(partition, levelsSlot); level++) {
            forget(cutAt(id, level, TreeKeys.start(cut, id)));
        }
        partitions.setWord(partition, levelsSlot, 0);
        partitions.setWord(partition, cutsSlot, 0);
    }

    /**
     * Adds the rows from the start of a block of the next level, up to a key that is not beyond that block. It cuts the block as it goes.
     *
     * @param rest takes the last piece, which is a whole block only if the key ends one
     */
    private void walk(
            int partition, int level, ByteArrayList from, ByteArrayList to, Summary sum, Consumer<Block> rest) {
        int id = partitions.id(partition);
        for (ByteArrayList start = from; ; ) {
            Summary piece = new Summary(shape);
            ByteArrayList next = level == 0 ? addRows(start, to, piece) : addBlocks(partition, level, start, to, piece);
            Block block = new Block(cutAt(id, level + 1, start), piece.toBytes());
            sum.add(block.summary);
            if (next == null) {
                rest.accept(block);
                return;
            }
            remember(block);
            cuts.add(cutAt(id, level + 1, next), 1);
            partitions.addWord(partition, cutsSlot, 1);
            partitions.setWord(partition, levelsSlot, Math.max(level + 1, partitions.word(partition, levelsSlot)));
            start = next;
        }
    }

    private record Block(ByteArrayList cut, byte[] summary) {}

    /** Adds a block's worth of rows, and returns the next one's key if there are more before the end. */
    private @Nullable ByteArrayList addRows(ByteArrayList from, ByteArrayList to, Summary piece) {
        RowBatch.Builder rows = RowBatch.builder();
        ByteArrayList key = new ByteArrayList();
        boolean more = inRows.seek(from);
        for (; more; more = inRows.next()) {
            inRows.copyKey(key);
            more = Stretch.compare(key, to) < 0;
            if (!more || rows.size() == BLOCK) {
                break;
            }
            memory.addedToState(key.size());
            TreeKeys.addRow(key, inRows.count(), rows);
        }
        piece.add(rows.build());
        return more ? key : null;
    }

    /** Likewise with the blocks of a level. */
    private @Nullable ByteArrayList addBlocks(
            int partition, int level, ByteArrayList from, ByteArrayList to, Summary piece) {
        int id = partitions.id(partition);
        ByteArrayList start = from;
        for (int blocks = 0; Stretch.compare(start, to) < 0; blocks++) {
            if (blocks == BLOCK) {
                return start;
            }
            ByteArrayList end = cutAfter(id, level, start);
            if (end == null || Stretch.compare(end, to) > 0) {
                walk(partition, level - 1, start, to, piece, _ -> {});
                break;
            }
            int entry = find(cutAt(id, level, start), false);
            if (entry == StateStore.NONE) {
                walk(partition, level - 1, start, end, piece, this::remember);
            } else {
                piece.add(blobs.get((int) summaries.word(entry, SUMMARY)));
            }
            start = end;
        }
        return null;
    }

    private @Nullable ByteArrayList cutAfter(int id, int level, ByteArrayList key) {
        return inCuts.seek(Stretch.successorOf(cutAt(id, level, key))) ? foundOn(id, level) : null;
    }

    private ByteArrayList cutBefore(int id, int level, ByteArrayList key) {
        ByteArrayList found = inCuts.seekBefore(cutAt(id, level, key)) ? foundOn(id, level) : null;
        return found == null ? TreeKeys.start(new ByteArrayList(), id) : found;
    }

    /** The row's key at the cursor, if that is on this partition and level. */
    private @Nullable ByteArrayList foundOn(int id, int level) {
        ByteArrayList cut = new ByteArrayList();
        inCuts.copyKey(cut);
        if (inCuts.prefix() != id || TreeKeys.readInt(cut, Integer.BYTES) != level) {
            return null;
        }
        cut.removeElements(0, CUT_HEAD);
        return cut;
    }

    private static ByteArrayList cutAt(int id, int level, ByteArrayList key) {
        ByteArrayList cut = TreeKeys.start(new ByteArrayList(CUT_HEAD + key.size()), id);
        TreeKeys.appendInt(cut, level);
        cut.addElements(CUT_HEAD, key.elements(), 0, key.size());
        return cut;
    }

    private void remember(Block block) {
        forget(block.cut);
        int entry = find(block.cut, true);
        summaries.setWord(entry, SUMMARY, blobs.add(block.summary, 0, block.summary.length));
    }

    private void forget(ByteArrayList cut) {
        int entry = find(cut, false);
        if (entry != StateStore.NONE) {
            blobs.remove((int) summaries.word(entry, SUMMARY));
            summaries.remove(entry);
        }
    }

    private int find(ByteArrayList cut, boolean adds) {
        name.clear().addBytes(cut.elements(), 0, cut.size());
        int hash = (int) Hashing.hash(name.data(), 0, name.length());
        summaries.makeRoom();
        return adds
                ? summaries.findOrAdd(name.data(), 0, name.length(), hash)
                : summaries.find(name.data(), 0, name.length(), hash);
    }
}
