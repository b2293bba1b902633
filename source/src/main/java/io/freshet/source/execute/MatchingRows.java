package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.Slice;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The run of a statement that does something with each row that passes its WHERE clause. */
abstract class MatchingRows implements Execution {
    final Inputs inputs;
    private final RowFinder finder;
    private @Nullable Candidates candidates;

    /** The batch in hand, at either of the points where a detour may interrupt it. */
    private @Nullable RowBatch unfiltered;

    private RowBatch passed = RowBatch.EMPTY;

    MatchingRows(Inputs inputs, RowFinder finder) {
        this.inputs = inputs;
        this.finder = finder;
    }

    /** Takes the next rows that pass; never none. If it needs a detour, that comes before anything else. */
    abstract void accept(RowBatch rows);

    boolean wantsMore() {
        return true;
    }

    final boolean isReadingAnImage() {
        return candidates != null && (candidates.isFrozen() || !candidates.hasMore());
    }

    @Override
    public boolean advance(Turn turn) {
        if (candidates == null) {
            candidates = finder.open(inputs.work(), inputs.bindings(), turn);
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
            if (!passed.isEmpty()) {
                accept(passed);
                passed = RowBatch.EMPTY;
            }
            if (!candidates.hasMore() || !wantsMore()) {
                return true;
            }
            if (turn.isSpent()) {
                return false;
            }
            unfiltered = candidates.next(turn);
        }
    }

    /** SELECT. */
    static final class Select extends MatchingRows {
        private final long limit;

        Select(Inputs inputs, RowFinder finder, long limit) {
            super(inputs, finder);
            this.limit = limit;
        }

        @Override
        void accept(RowBatch rows) {
            for (RowBatch.Cursor row = rows.cursor(); wantsMore() && row.next(); ) {
                inputs.output().add(Slice.of(row));
            }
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
        void accept(RowBatch rows) {
            TableWork work = inputs.work();
            for (RowBatch.Cursor cursor = rows.cursor(); cursor.next(); ) {
                Slice row = Slice.of(cursor);
                work.write(work.shape().keyOf(row), row, null);
                inputs.output().add(row);
            }
        }
    }

    /** UPDATE. Rows whose keys change are put back last, so keys may be shifted or swapped in any order. */
    static final class Update extends MatchingRows {
        private final Assignments assignments;
        private final Deque<RowBatch> moved = new ArrayDeque<>(0);

        Update(Inputs inputs, RowFinder finder, Assignments assignments) {
            super(inputs, finder);
            this.assignments = assignments;
        }

        @Override
        void accept(RowBatch rows) {
            RowBatch.Builder rekeyed = RowBatch.builder();
            Assignments.Assigned assigned =
                    inputs.detour().evaluate(() -> assignments.evaluate(rows, inputs.bindings()));
            assignments.apply(assigned, (oldRow, newRow) -> {
                if (!assignments.writeInPlace(inputs.work(), oldRow, newRow)) {
                    rekeyed.add(1, newRow.data(), newRow.offset(), newRow.length());
                }
                inputs.output().add(newRow);
            });
            if (!rekeyed.isEmpty()) {
                moved.add(rekeyed.build());
            }
        }

        @Override
        public boolean advance(Turn turn) {
            if (!super.advance(turn)) {
                return false;
            }
            while (!moved.isEmpty() && !turn.isSpent()) {
                RowBatch rows = moved.removeFirst();
                for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
                    inputs.work().insert(Slice.of(row));
                }
                turn.spend(rows.size(), rows.byteSize());
            }
            return moved.isEmpty();
        }
    }
}
