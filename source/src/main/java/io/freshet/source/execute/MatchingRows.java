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

    MatchingRows(Inputs inputs, RowFinder finder) {
        this.inputs = inputs;
        this.finder = finder;
    }

    /** Takes the next rows that pass; never none. */
    abstract void accept(RowBatch rows);

    boolean wantsMore() {
        return true;
    }

    final boolean isReadingAnImage() {
        return candidates != null && candidates.isFrozen();
    }

    @Override
    public boolean advance(Turn turn) {
        if (candidates == null) {
            candidates = finder.open(inputs.work(), inputs.bindings(), turn);
            if (candidates == null) {
                return false;
            }
        }
        while (candidates.hasMore() && wantsMore()) {
            if (turn.isSpent()) {
                return false;
            }
            RowBatch rows = finder.filter(candidates.next(turn), inputs.bindings());
            if (!rows.isEmpty()) {
                accept(rows);
            }
        }
        return true;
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
            assignments.apply(rows, inputs.bindings(), (oldRow, newRow) -> {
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
