package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sorted bag that a {@link Spiller} may move to disk. A string's count is the sum of its counts in the latest changes, in
 * those before if they are still being written, and in each of some files. So a change never reads the disk. A bag that is
 * {@link BagKind#HASHED} is read only by a {@link KeySearch}.
 */
final class SpillingBag implements RankedBag, Tape.Part {
    private static final int CALLS_BETWEEN_LOOKS = Sizes.of(1024, 4);

    /** Less than this isn't worth a file and a thread. */
    private static final int LEAST_WASTE = Sizes.of(10_000, 4);

    /** Amid big steps, searches may lose so many times what a merge of everything costs, since the next pass would undo its gain. */
    private static final int WASTE_AMID_BULK = 4;

    private final HeapStore store;
    private final Spiller spiller;
    private final BagKind kind;
    private final FileSet files;
    private final Use use;
    private final Waste waste = new Waste();
    private final List<Reader> readers = new ArrayList<>();
    private final Reader counter;
    private Changes top;
    private @Nullable Changes frozen;

    /** Rises whenever the layers are others. */
    private int shape;

    private int releasedShape;
    private int calls;

    /** Whether the tree has been written out for a merge of everything, which would otherwise leave what it cancels. */
    private boolean writtenForMerge;

    private boolean hasMovedRows;

    SpillingBag(HeapStore store, Spiller spiller, BagKind kind) {
        this.store = store;
        this.spiller = spiller;
        this.kind = kind;
        this.files = new FileSet(store, spiller);
        this.use = spiller.newUse(Use.STRUCTURE_SPAN_NANOS);
        this.top = newChanges(0);
        this.counter = cursor();
        spiller.add(this);
    }

    @Override
    public void add(ByteArrayList key, long diff) {
        top.add(key, diff);
        waste.changed(key);
        if (++calls >= CALLS_BETWEEN_LOOKS) {
            use.add(calls, Use.MERGING_NANOS);
            calls = 0;
            spiller.relieve();
            releaseOldLayers();
        }
    }

    @Override
    public long count(ByteArrayList key) {
        long count = top.tree.count(key);
        if (isSpilled()) {
            count = Counts.add(count, frozen == null ? 0 : frozen.tree.count(key));
            for (FileCursor file : counter.inFiles()) {
                count = Counts.add(count, file.countOf(key));
            }
        }
        return count;
    }

    @Override
    public void copyKeyAt(int prefix, long place, ByteArrayList out) {
        if (isSpilled()) {
            RankSearch.find(counter, this::countBefore, prefix, place, out);
        } else {
            top.tree.copyKeyAt(prefix, place, out);
        }
    }

    @Override
    public Reader cursor() {
        readers.add(new Reader());
        return readers.getLast();
    }

    @Override
    public void transfer(Tape tape) {
        spiller.awaitChanges(this);
        top.transfer(tape);
        files.transfer(tape, kind);
        use.transfer(tape);
        shape++;
    }

    /** Empties it. */
    @Override
    public void discard() {
        spiller.awaitWrites(this);
        top.free();
        top = newChanges(0);
        files.clear();
        hasMovedRows = false;
        waste.forgive();
        shape++;
        releaseOldLayers();
    }

    /** Hints that strings which start with these hashes are about to be added or, with {@code sought}, searched for. */
    void prefetch(long[] hashes, int count, boolean sought) {
        top.prefetch(hashes, count, sought);
        for (int i = 0; sought && count > 1 && i < files.all().size(); i++) {
            spiller.prefetch().fetch(files.all().get(i), hashes, count);
        }
    }

    /** False only if no string starts with this hash. */
    boolean mayHave(int hash) {
        boolean may = top.mayHave(hash) || (frozen != null && frozen.mayHave(hash));
        for (int i = 0; !may && i < files.all().size(); i++) {
            may = files.all().get(i).file().filter().mayHave(hash);
        }
        return may;
    }

    /** Lets go of the layers that have been replaced, which an idle cursor would keep in memory. None may be in use. */
    void releaseOldLayers() {
        if (releasedShape != shape) {
            releasedShape = shape;
            files.closeRetired();
            readers.forEach(Reader::follow);
        }
    }

    /** What its latest changes gain by waiting. */
    Use use() {
        return use;
    }

    FileSet files() {
        return files;
    }

    /** It changes whenever the layers are others. */
    int shape() {
        return shape;
    }

    /** Goes through the sum of the files in order, of which there must be some. It is valid while the shape stays. */
    LayerCursor sumOfFiles() {
        return sumOf(files.all());
    }

    /** Gives the changes that are in no file, and then empties it. None may be on their way to disk. */
    void drainChanges(ObjLongConsumer<ByteArrayList> visitor) {
        Check.that(frozen == null, "a bag was drained while its changes were being written");
        top.seal();
        top.forEach(visitor);
        discard();
    }

    boolean isWritingChanges() {
        return frozen != null;
    }

    /** What is on its way to disk. */
    long frozenBytes() {
        return frozen == null ? 0 : frozen.bytes();
    }

    /** What {@link #freeze} would free, or 0 if it can't be called now. */
    long changedBytes() {
        return frozen != null || top.isEmpty() ? 0 : top.bytes();
    }

    /** Says that the changes are mostly the last rows of a move, which might otherwise stay on the heap for good. */
    void endMove() {
        hasMovedRows = true;
    }

    /** Whether a move has ended, or searches would gain by a merge of everything, for which the changes must be written first. */
    boolean wantsWriting() {
        return changedBytes() > 0 && (hasMovedRows || (!writtenForMerge && isWasteful()));
    }

    /** Starts a new tree, and gives the work of writing the old one, for any thread. */
    BackgroundWrites.Write freeze() {
        Changes written = top;
        long strings = written.seal();
        frozen = written;
        top = newChanges(hasMovedRows ? 0 : strings);
        hasMovedRows = false;
        writtenForMerge = isWasteful();
        shape++;
        Supplier<SortedFileWriter> writers = spiller.writerFor(kind, strings, false);
        return new BackgroundWrites.Write(
                this,
                0,
                () -> {
                    SortedFileWriter writer = writers.get();
                    written.forEach((key, count) -> writer.add(key.elements(), key.size(), count));
                    return writer.finish();
                },
                file -> {
                    Check.notNull(frozen, "the tree that was written").free();
                    frozen = null;
                    files.add(file, List.of());
                    shape++;
                });
    }

    /** Sorts rows into a file of their own, at once. */
    void addAsFile(RowLog rows) {
        SortedFileWriter writer =
                spiller.writerFor(kind, rows.sortByHash(), !isSpilled()).get();
        rows.inOrder(writer::add);
        files.add(writer.finish(), List.of());
        waste.forgetGap();
        shape++;
    }

    /** The work of a merge that is due and no bigger than this, if there is one. It must be started. */
    BackgroundWrites.@Nullable Write nextMerge(long mostBytes) {
        List<CachedFile> sources = files.toMerge(mostBytes, frozen == null && isWasteful());
        if (sources.isEmpty()) {
            return null;
        }
        boolean everything = sources.size() == files.all().size();
        if (everything) {
            waste.forgive();
            writtenForMerge = false;
        }
        files.startMerging(sources);
        Supplier<SortedFileWriter> writers = spiller.writerFor(
                kind, FileSet.sum(sources, each -> each.file().size().prefixes()), everything);
        return new BackgroundWrites.Write(
                this, FileSet.sum(sources, CachedFile::bytes), () -> merge(sources, writers.get()), file -> {
                    files.add(file, sources);
                    shape++;
                });
    }

    private static LayerCursor sumOf(List<CachedFile> sources) {
        return new SummingCursor(
                sources.stream().map(each -> new FileCursor(each.file())).toList(), new Waste());
    }

    private static SortedFile merge(List<CachedFile> sources, SortedFileWriter writer) {
        LayerCursor sum = sumOf(sources);
        for (boolean more = sum.seek(new ByteArrayList()); more; more = sum.next()) {
            writer.add(sum.key, sum.length, sum.count);
        }
        return writer.finish();
    }

    private Changes newChanges(long expected) {
        return kind == BagKind.HASHED
                ? new HashedChanges(store, expected)
                : new SortedChanges(store, kind == BagKind.RANKED);
    }

    private boolean isSpilled() {
        return frozen != null || !files.all().isEmpty();
    }

    private boolean isWasteful() {
        long mergedEntries = files.entries() * (spiller.expectsMoreBulk() ? WASTE_AMID_BULK : 1);
        return waste.entries() > LEAST_WASTE && waste.entries() > mergedEntries;
    }

    private long countBefore(ByteArrayList key) {
        long before = top.tree.countBefore(key) + (frozen == null ? 0 : frozen.tree.countBefore(key));
        for (FileCursor file : counter.inFiles()) {
            before += file.countBefore(key);
        }
        return before;
    }

    /** Each search takes the layers as they are then, and a spill leaves those as they were until the next change. */
    final class Reader implements Cursor {
        private int seenShape = shape;
        private Cursor ofTop = top.tree.cursor();
        private Cursor cursor = ofTop;
        private List<FileCursor> inFiles = List.of();
        private @Nullable SummingCursor sum;

        @Override
        public boolean seek(ByteArrayList key) {
            return overLayers().seek(key);
        }

        @Override
        public boolean seekBefore(ByteArrayList key) {
            return overLayers().seekBefore(key);
        }

        @Override
        public boolean next() {
            return cursor.next();
        }

        @Override
        public boolean previous() {
            return cursor.previous();
        }

        @Override
        public int prefix() {
            return cursor.prefix();
        }

        @Override
        public long count() {
            return cursor.count();
        }

        @Override
        public void copyKey(ByteArrayList out) {
            cursor.copyKey(out);
        }

        /** As {@link SummingCursor#seekStart}. */
        boolean seekStart(ByteArrayList start) {
            return sum().seekStart(start);
        }

        /** The entry that such a search is at, and goes on from. */
        LayerCursor found() {
            return Check.notNull(sum, "the cursor of a search");
        }

        private SummingCursor sum() {
            follow();
            if (sum == null) {
                inFiles = files.all().stream().map(FileCursor::new).toList();
                List<LayerCursor> layers = new ArrayList<>(inFiles);
                layers.add(top.cursor());
                if (frozen != null) {
                    layers.add(frozen.cursor());
                }
                sum = new SummingCursor(layers, waste);
            }
            return sum;
        }

        private List<FileCursor> inFiles() {
            sum();
            return inFiles;
        }

        private Cursor overLayers() {
            follow();
            cursor = isSpilled() ? sum() : ofTop;
            return cursor;
        }

        private void follow() {
            if (seenShape != shape) {
                seenShape = shape;
                ofTop = top.tree.cursor();
                cursor = ofTop;
                inFiles = List.of();
                sum = null;
            }
        }
    }
}
