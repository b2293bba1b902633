package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.Scratch;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * A sorted bag that a {@link Spiller} may move to disk. A string's count is the sum of its counts in a tree, in the tree
 * before that one if it is still being written, and on disk. So a change never reads the disk.
 */
final class SpillingBag implements SortedBag, Tape.Part {
    private static final int CHANGES_BETWEEN_LOOKS = 1024;

    /** @param bytes the length of the keys and the counts */
    record OnDisk(DiskMap map, DiskMap.Snapshot entries, long bytes) {}

    /** A tree, and the memory that is counted for it alone. */
    private record Layer(HeapStore memory, BTree tree) {
        static Layer in(HeapStore store) {
            HeapStore memory = store.part();
            return new Layer(memory, new BTree(memory, false));
        }

        void free() {
            memory.account(-memory.bytes());
        }
    }

    private final HeapStore store;
    private final Spiller spiller;
    private Layer top;
    private @Nullable Layer frozen;
    private @Nullable OnDisk onDisk;
    private int changes;

    SpillingBag(HeapStore store, Spiller spiller) {
        this.store = store;
        this.spiller = spiller;
        this.top = Layer.in(store);
        spiller.add(this);
    }

    @Override
    public void add(ByteArrayList key, long diff) {
        top.tree.add(key, diff);
        if (++changes == CHANGES_BETWEEN_LOOKS) {
            changes = 0;
            spiller.relieve();
        }
    }

    @Override
    public long count(ByteArrayList key) {
        long count = top.tree.count(key);
        if (frozen != null) {
            count = Counts.add(count, frozen.tree.count(key));
        }
        return onDisk == null ? count : Counts.add(count, DiskCursor.countOf(onDisk.entries.get(key.toByteArray())));
    }

    @Override
    public Cursor cursor() {
        return new CurrentCursor();
    }

    @Override
    public void transfer(Tape tape) {
        spiller.settle(this);
        top.tree.transfer(tape);
        if (!tape.flag(onDisk != null)) {
            return;
        }
        if (onDisk == null) {
            DiskMap map = tape.nextMap();
            onDisk = new OnDisk(map, map.snapshot(), tape.word(0));
        } else {
            tape.keep(onDisk.map);
            tape.word(onDisk.bytes);
        }
    }

    void clear() {
        spiller.settle(this);
        top.free();
        top = Layer.in(store);
        if (onDisk != null) {
            onDisk = null;
            spiller.scratch().reclaimMaps();
        }
    }

    long heapBytes() {
        return top.memory.bytes() + (frozen == null ? 0 : frozen.memory.bytes());
    }

    /** What writing it to disk would free. */
    long changedBytes() {
        return top.tree.isEmpty() ? 0 : top.memory.bytes();
    }

    long diskBytes() {
        return onDisk == null ? 0 : onDisk.bytes;
    }

    /** Starts a new tree, and gives the work of adding the old one to the disk, for any thread. */
    Callable<OnDisk> freeze(Scratch scratch) {
        Layer written = top;
        written.tree.settle();
        frozen = written;
        top = Layer.in(store);
        OnDisk before = onDisk;
        return () -> {
            DiskMap map = before == null ? scratch.newMap() : before.map;
            long[] bytes = {before == null ? 0 : before.bytes};
            map.write(writer -> written.tree.forEach((key, diff) -> {
                long old = before == null ? 0 : DiskCursor.countOf(before.entries.get(key));
                long sum = Counts.add(old, diff);
                bytes[0] += (Long.signum(Math.abs(sum)) - Long.signum(Math.abs(old))) * (key.length + 1L);
                writer.write(key, DiskCursor.valueOf(sum));
            }));
            return new OnDisk(map, map.snapshot(), bytes[0]);
        };
    }

    /** Takes the result of the work that {@link #freeze} gave. */
    void thaw(OnDisk written) {
        Check.notNull(frozen, "the tree that was written").free();
        frozen = null;
        onDisk = written;
    }

    /** Each search takes the layers as they are then, and a spill leaves those as they were until the next change. */
    private final class CurrentCursor implements Cursor {
        private Layer seenTop = top;
        private Cursor ofTop = top.tree.cursor();
        private Cursor cursor = ofTop;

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

        @SuppressWarnings("ReferenceEquality") // Layers are told apart by identity.
        private Cursor overLayers() {
            if (seenTop != top) {
                seenTop = top;
                ofTop = top.tree.cursor();
            }
            cursor = ofTop;
            if (frozen != null || onDisk != null) {
                List<Cursor> layers = new ArrayList<>(List.of(ofTop));
                if (frozen != null) {
                    layers.add(frozen.tree.cursor());
                }
                if (onDisk != null) {
                    layers.add(new DiskCursor(onDisk.entries));
                }
                cursor = new SummingCursor(layers);
            }
            return cursor;
        }
    }
}
