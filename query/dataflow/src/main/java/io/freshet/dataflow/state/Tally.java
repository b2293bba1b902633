package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sums the counts of equal rows during a step, and then gives out those that didn't cancel: oldest first, unless there were
 * too many for the memory.
 */
public final class Tally implements Spiller.Hashed, Tape.Part {
    private static final int COUNT = 0;
    private static final int LISTED = 1;
    private static final int KEPT_CAPACITY = 1 << 14;

    private final HeapStore memory;
    private final PagedTable rows;
    private final IntArrayList order = new IntArrayList();
    private final @Nullable SpillingBag bag;
    private final ByteArrayList key = new ByteArrayList(0);
    private int taken;
    private boolean moving;

    /** Whether this step's rows are in the bag instead. */
    private boolean moved;

    private SortedBag.@Nullable Cursor cursor;
    private boolean taking;

    Tally(HeapStore store, @Nullable Spiller spiller) {
        this.memory = store.subtotal();
        this.rows = new PagedTable(memory, 2, false);
        this.bag = spiller == null ? null : new SpillingBag(store, spiller, BagKind.SORTED);
        if (spiller != null) {
            spiller.add(this);
        }
    }

    public boolean isEmpty() {
        return order.isEmpty() && !moved;
    }

    /** Whether its rows take no more than this, and none is on disk. */
    public boolean isWithin(long bytes) {
        return !moved && memory.bytes() <= bytes;
    }

    /** Whether some rows have been taken, and the end has not been reached. */
    public boolean isPartlyTaken() {
        return taken > 0 || taking;
    }

    public void add(RowBuilder row, long diff) {
        add(row.data(), 0, row.length(), (int) Hashing.hash(row.data(), 0, row.length()), diff);
    }

    public void add(byte[] row, int offset, int length, int hash, long diff) {
        if (moving) {
            move();
        }
        if (moved) {
            bag().add(keyOf(row, offset, length), diff);
            return;
        }
        int entry = rows.findOrAdd(row, offset, length, hash);
        rows.addWord(entry, COUNT, diff);
        if (rows.word(entry, LISTED) == 0) {
            rows.setWord(entry, LISTED, 1);
            order.add(entry);
        }
    }

    public long count(byte[] row, int offset, int length, int hash) {
        if (moved) {
            return bag().count(keyOf(row, offset, length));
        }
        int entry = isEmpty() ? StateStore.NONE : rows.find(row, offset, length, hash);
        return entry == StateStore.NONE ? 0 : rows.word(entry, COUNT);
    }

    /**
     * Takes the next row into {@code row} and returns its count, or returns 0 when the tally is empty again. Nothing may
     * be added in between.
     */
    public long take(RowBuilder row) {
        return moved ? takeFromBag(row) : takeHashed(row);
    }

    @Override
    public long hashedBytes() {
        return order.isEmpty() ? 0 : memory.bytes();
    }

    @Override
    public boolean isMoving() {
        return moving;
    }

    @Override
    public void startMoving() {
        moving = true;
    }

    /** It is empty again when its step ends. */
    @Override
    public double limitBytes() {
        return Double.POSITIVE_INFINITY;
    }

    private long takeHashed(RowBuilder row) {
        while (taken < order.size()) {
            int entry = order.getInt(taken++);
            long count = rows.word(entry, COUNT);
            if (count != 0) {
                rows.appendKey(entry, row.clear());
                return count;
            }
        }
        if (taken > 0) {
            rows.clear();
            order.clear();
            order.trim(KEPT_CAPACITY);
            taken = 0;
            moving = false;
        }
        return 0;
    }

    private long takeFromBag(RowBuilder row) {
        if (cursor == null) {
            cursor = bag().cursor();
        }
        if (taking ? cursor.next() : cursor.seek(new ByteArrayList())) {
            taking = true;
            cursor.copyKey(key);
            row.clear().addEncoded(key.elements(), 0, key.size());
            return cursor.count();
        }
        bag().discard();
        taking = false;
        moved = false;
        return 0;
    }

    @Override
    public void discard() {
        rows.clear();
        order.clear();
        order.trim();
        if (bag != null) {
            bag.discard();
        }
    }

    /** A join inside a recursion gets changes after its flush, so its tally can outlast a step. */
    @Override
    public void transfer(Tape tape) {
        if (tape.flag(isEmpty())) {
            return;
        }
        rows.transfer(tape);
        tape.numbers(order);
        moved = tape.flag(moved);
        if (moved) {
            bag().transfer(tape);
        }
    }

    private void move() {
        RowBuilder row = new RowBuilder();
        for (long count = takeHashed(row); count != 0; count = takeHashed(row)) {
            bag().add(keyOf(row.data(), 0, row.length()), count);
        }
        moving = false;
        moved = true;
    }

    private ByteArrayList keyOf(byte[] row, int offset, int length) {
        key.clear();
        key.addElements(0, row, offset, length);
        return key;
    }

    private SpillingBag bag() {
        return Check.notNull(bag, "a tally's bag");
    }
}
