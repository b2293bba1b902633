package io.freshet.bench.traffic;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.Rows;
import it.unimi.dsi.fastutil.booleans.BooleanArrayList;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A table's rows, of which those with a change in flight are locked. An empty slot stays locked until it is reused. */
final class LockedTable {
    /** Enough to find a kind of row that makes up 1% of the table nearly always. */
    private static final int MAX_DRAWS = 500;

    private final Rows rows;
    private final RandomGenerator random;
    private final BooleanArrayList locked;
    private final Statement insert;
    private final Statement delete;

    LockedTable(Rows rows, RandomGenerator random) {
        this.rows = rows;
        this.random = random;
        this.locked = BooleanArrayList.wrap(new boolean[rows.slots()]);
        this.insert = Statement.insert(rows.table());
        this.delete = Statement.delete(rows.table());
    }

    int get(int slot, Column column) {
        return rows.get(slot, column);
    }

    boolean isIdle(int slot) {
        return !locked.getBoolean(slot);
    }

    /** Draws evenly among the idle rows that pass a test. Gives {@link Rows#NO_SLOT} if there are none, or too few. */
    int pick(IntPredicate test) {
        for (int i = 0; i < MAX_DRAWS; i++) {
            int slot = random.nextInt(locked.size());
            if (isIdle(slot) && test.test(slot)) {
                return slot;
            }
        }
        return Rows.NO_SLOT;
    }

    /** A commit made from a row that {@link #pick} finds, if it finds one. */
    @Nullable
    Commit withRow(IntPredicate test, IntFunction<@Nullable Commit> commit) {
        int slot = pick(test);
        return slot == Rows.NO_SLOT ? null : commit.apply(slot);
    }

    /** The insert of a row that was just added. */
    Change inserted(int slot) {
        lock(slot);
        return new Change(insert, slot, null, rows.row(slot));
    }

    /** Gives the columns that an update sets these values, in order. */
    Change update(int slot, Statement update, int... values) {
        lock(slot);
        int[] before = rows.row(slot);
        for (int i = 0; i < values.length; i++) {
            rows.set(slot, update.parameters().get(i), values[i]);
        }
        return new Change(update, slot, before, rows.row(slot));
    }

    Change delete(int slot) {
        lock(slot);
        return new Change(delete, slot, rows.row(slot), null);
    }

    void lock(int slot) {
        if (slot == locked.size()) {
            locked.add(true);
        }
        locked.set(slot, true);
    }

    void acknowledged(Change change) {
        if (change.isDelete()) {
            rows.remove(change.slot());
        } else {
            locked.set(change.slot(), false);
        }
    }
}
