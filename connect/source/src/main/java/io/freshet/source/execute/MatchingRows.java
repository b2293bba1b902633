package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.state.TableView;
import io.freshet.storage.SpillingMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The run of a statement that does something with each row that passes its WHERE clause. */
abstract class MatchingRows implements Execution {
    final Inputs inputs;
    private final RowFinder finder;
    private @Nullable Candidates candidates;

    /** Takes over from the candidates of a long scan. */
    private @Nullable LongScan rest;

    /** The batch in hand, at either of the points where a detour may interrupt it. */
    private @Nullable RowBatch unfiltered;

    private RowBatch passed = RowBatch.EMPTY;

    MatchingRows(Inputs inputs, RowFinder finder) {
        this.inputs = inputs;
        this.finder = finder;
    }

    /**
     * Takes the next rows that pass; never none. If it needs a detour, that comes before anything else.
     *
     * @return false if the turn was not enough, so that it must be given the same rows again
     */
    abstract boolean accept(RowBatch rows, Turn turn);

    boolean wantsMore() {
        return true;
    }

    final boolean isReadingAnImage() {
        return candidates != null && (candidates.isFrozen() || !candidates.hasMore());
    }

    @Override
    public boolean advance(Turn turn) {
        if (candidates == null) {
            candidates = finder.open(inputs, turn);
            if (candidates == null) {
                return false;
            }
        }
        while (true) {
            inputs.output().catchUp();
            RowBatch found = unfiltered;
            if (found != null) {
                passed = inputs.detour().evaluate(() -> finder.filter(found, inputs.bindings()));
                unfiltered = null;
            }
            if (!passed.isEmpty() && !accept(passed, turn)) {
                return false;
            }
            passed = RowBatch.EMPTY;
            if (!(rest == null ? candidates.hasMore() : rest.hasMore()) || !wantsMore()) {
                return true;
            }
            if (rest == null && candidates instanceof Candidates.All all && all.isLong()) {
                rest = new LongScan(inputs, all, rows -> finder.filter(rows, inputs.bindings()));
            }
            if (turn.isSpent() || isWaiting()) {
                return false;
            }
            if (rest == null) {
                unfiltered = candidates.next(turn);
            } else {
                passed = rest.next(turn);
            }
        }
    }

    @Override
    public boolean isWaiting() {
        return rest != null
                && rest.isWaiting()
                && passed.isEmpty()
                && !inputs.detour().isNeeded();
    }

    /** SELECT. */
    static final class Select extends MatchingRows {
        private final long limit;

        Select(Inputs inputs, RowFinder finder, long limit) {
            super(inputs, finder);
            this.limit = limit;
        }

        @Override
        boolean accept(RowBatch rows, Turn turn) {
            for (RowBatch.Cursor row = rows.cursor(); wantsMore() && row.next(); ) {
                inputs.output().add(Slice.of(row));
            }
            return true;
        }

        @Override
        boolean wantsMore() {
            return inputs.output().count() < limit;
        }

        @Override
        public boolean onlyReadsAnImage() {
            return isReadingAnImage();
        }
    }

    /** DELETE. */
    static final class Delete extends MatchingRows {
        Delete(Inputs inputs, RowFinder finder) {
            super(inputs, finder);
        }

        @Override
        boolean accept(RowBatch rows, Turn turn) {
            TableWork work = inputs.work();
            for (RowBatch.Cursor cursor = rows.cursor(); cursor.next(); ) {
                Slice row = Slice.of(cursor);
                work.write(work.shape().keyOf(row), row, null);
                inputs.output().add(row);
            }
            return true;
        }
    }

    /** UPDATE. Rows whose keys change are put back last, so keys may be shifted or swapped in any order. */
    static final class Update extends MatchingRows {
        private static final int MAX_GROWTH_BYTES = 1 << 20;

        private final Assignments assignments;
        private Assignments.@Nullable Assigned inHand;
        private long putBackUpTo;

        Update(Inputs inputs, RowFinder finder, Assignments assignments) {
            super(inputs, finder);
            this.assignments = assignments;
        }

        /** One parameter can make every row of a batch long, so the rows' growth counts against the turn. */
        @Override
        boolean accept(RowBatch rows, Turn turn) {
            if (inHand == null) {
                inHand = inputs.detour().evaluate(() -> assignments.evaluate(rows, inputs.bindings()));
            }
            long[] grown = {0};
            BiConsumer<Slice, Slice> write = (oldRow, newRow) -> {
                grown[0] += Math.max(0, newRow.length() - oldRow.length());
                if (!assignments.writeInPlace(inputs.work(), oldRow, newRow)) {
                    setAside(newRow);
                }
                inputs.output().add(newRow);
            };
            while (inHand != null && grown[0] < MAX_GROWTH_BYTES) {
                if (!assignments.applyNext(inHand, write)) {
                    inHand = null;
                }
            }
            turn.spend(0, grown[0]);
            return inHand == null;
        }

        @Override
        public boolean advance(Turn turn) {
            if (!super.advance(turn)) {
                return false;
            }
            SpillingMap moved = inputs.work().movedIfAny();
            while (moved != null && putBackUpTo < RowMapView.END) {
                if (turn.isSpent()) {
                    return false;
                }
                long end = TableView.pageEnd(moved, putBackUpTo, 0);
                moved.scan(putBackUpTo, end, (_, row) -> {
                    inputs.work().insert(row);
                    turn.spend(1, row.length());
                });
                putBackUpTo = end;
            }
            inputs.work().forgetMoved();
            return true;
        }

        private void setAside(Slice row) {
            TableWork work = inputs.work();
            Slice key = work.shape().keyOf(row);
            if (work.moved().get(key) != null) {
                throw work.shape().duplicateKey(row).toException();
            }
            work.moved().replace(key, null, row);
        }
    }
}
