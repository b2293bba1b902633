package io.freshet.dataflow.operator;

import static io.freshet.dataflow.state.StateStore.NONE;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Column;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.state.RowIndex;
import io.freshet.dataflow.state.RowIndex.KeyChange;
import io.freshet.dataflow.state.Tally;
import io.freshet.plan.JoinKind;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An equijoin of two indexes. Chunks come one at a time, so d(L ⋈ R) = dL ⋈ R + L ⋈ dR, with L and R as they stand.
 *
 * <p>With P the set of R's keys, a semi join is L ⋈ P, an anti join is L − L ⋈ P, and a left join is the inner join plus
 * the anti join padded with NULLs. A key enters P at once, so that a fill needn't take back its output. It leaves P only
 * when the step is flushed, so that replacing a key's only row doesn't touch the left rows at all. A key that
 * has no left rows may come and go unnoticed.
 */
public final class JoinOperator extends DeferringOperator {
    private final JoinKind kind;
    private final List<IndexOperator> indexes;
    private final RowIndex left;
    private final RowIndex right;
    private final Sieve leftSieve;
    private final Sieve rightSieve;
    /** Left changes with stored right rows. */
    private final Matches.Side fromLeft;
    /** Right changes with stored left rows. */
    private final Matches.Side fromRight;

    /** Keys that have no row on the right any more, but are still in P. */
    private final Tally leaving;

    private final Chunk nullRow;
    private final RowBuilder key = new RowBuilder();

    public JoinOperator(
            JoinKind kind,
            IndexOperator leftIndex,
            IndexOperator rightIndex,
            int leftWidth,
            Columns columns,
            Workspace workspace) {
        int width = columns.width();
        this.kind = kind;
        this.left = leftIndex.rows();
        this.right = rightIndex.rows();

        this.leftSieve = new Sieve(columns.input());
        this.rightSieve = new Sieve(columns.read().getLast().stream().toArray());
        Consumer<Chunk> target = workspace.checked(this::emit);
        this.fromLeft = new Matches.Side(
                right, rightIndex.storedColumns(), rightIndex.layout(leftWidth, columns.live(), width), 0, target);
        this.fromRight = new Matches.Side(
                left, leftIndex.storedColumns(), leftIndex.layout(0, columns.live(), width), leftWidth, target);
        this.leaving = workspace.store().tally();
        this.nullRow = nullRow(width - leftWidth);
        if (kind != JoinKind.INNER) {
            rightIndex.watchKeys((keys, row) -> !isStopped() && (left.mayHave(keys.hash(row)) || isLeaving(keys, row)));
        }
        leftIndex.listen(update -> unlessStopped(() -> leftChanged(update)), rightIndex::stopSearching);
        rightIndex.listen(update -> unlessStopped(() -> rightChanged(update)), () -> {
            flush();
            leftIndex.stopSearching();
        });
        this.indexes = List.of(leftIndex, rightIndex);
    }

    /** Says that it has ended, and returns the indexes that no other join needs either. */
    public List<IndexOperator> release() {
        return indexes.stream().filter(IndexOperator::release).toList();
    }

    @Override
    public void accept(Chunk changes) {
        throw new IllegalStateException("a join takes its changes from its indexes");
    }

    @Override
    public void flush() {
        if (leaving.isEmpty()) {
            return;
        }
        try (Scratch scratch = Scratch.take()) {
            Matches flipped = new Matches(fromRight, nullRow, scratch);
            while (leaving.take(key) != 0) {
                flip(
                        flipped,
                        left.first(key.data(), 0, key.length(), (int) Hashing.hash(key.data(), 0, key.length())),
                        -1);
            }
            flipped.finish();
        }
    }

    private void leftChanged(IndexOperator.Update update) {
        try (Scratch scratch = Scratch.take()) {
            if (kind.keepsRight()) {
                probe(update, leftSieve, fromLeft, kind == JoinKind.LEFT, scratch);
                return;
            }
            PackedRows keys = update.keys();
            int candidates = leftSieve.list(update.chunk(), scratch);
            prefetch(right, keys, scratch, candidates);
            int count = 0;
            for (int i = 0; i < candidates; i++) {
                int row = scratch.rows[i];
                boolean matched = right.has(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row))
                        || isLeaving(keys, row);
                scratch.entries[count] = row;
                count += matched == (kind == JoinKind.SEMI) ? 1 : 0;
            }
            emit(update.chunk().select(scratch.entries, count));
        }
    }

    private void rightChanged(IndexOperator.Update update) {
        try (Scratch scratch = Scratch.take()) {
            if (kind.keepsRight()) {
                probe(update, rightSieve, fromRight, false, scratch);
            }
            if (kind != JoinKind.INNER) {
                trackKeys(update, scratch);
            }
        }
    }

    private void probe(IndexOperator.Update update, Sieve sieve, Matches.Side side, boolean pads, Scratch scratch) {
        RowIndex other = side.index();
        Chunk chunk = update.chunk();
        PackedRows keys = update.keys();
        int count = sieve.list(chunk, scratch);
        if (count == 0) {
            return;
        }
        int[] rows = scratch.rows;
        prefetch(other, keys, scratch, count);
        Matches matches = new Matches(side, chunk, scratch);
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int first = first(other, keys, row);
            if (first != NONE) {
                boolean pair = i + 1 < count && chunk.startsPair(row) && keys.sameKey(row, row + 1);
                matches.addAll(first, row, chunk.diffs()[row], pair);
                i += pair ? 1 : 0;
            } else if (pads && !isLeaving(keys, row)) {
                matches.addPadded(row, chunk.diffs()[row]);
            }
        }
        matches.finish();
    }

    private void trackKeys(IndexOperator.Update update, Scratch scratch) {
        long[] hashes = scratch.hashes;
        PackedRows keys = update.keys();
        int count = 0;
        for (int row = 0; row < update.chunk().size(); row++) {
            hashes[count] = keys.hashes()[row];
            count += update.keyChanges()[row] == KeyChange.APPEARED ? 1 : 0;
        }
        left.prefetch(hashes, count);
        Matches flipped = new Matches(fromRight, nullRow, scratch);
        for (int row = 0; row < update.chunk().size(); row++) {
            KeyChange change = update.keyChanges()[row];
            if (change == KeyChange.APPEARED && !isLeaving(keys, row)) {
                flip(flipped, first(left, keys, row), 1);
            } else if (change != KeyChange.NEITHER) {
                long diff = change == KeyChange.VANISHED ? 1 : -1;
                leaving.add(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row), diff);
            }
        }
        flipped.finish();
    }

    private static void prefetch(RowIndex index, PackedRows keys, Scratch scratch, int count) {
        for (int i = 0; i < count; i++) {
            scratch.hashes[i] = keys.hashes()[scratch.rows[i]];
        }
        index.prefetch(scratch.hashes, count);
    }

    /** Gives the left rows of a key that entered P (1) or left it (-1). */
    private void flip(Matches flipped, int firstLeft, int direction) {
        flipped.addAll(firstLeft, 0, kind == JoinKind.SEMI ? direction : -direction, false);
    }

    private boolean isLeaving(PackedRows keys, int row) {
        return leaving.count(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row)) != 0;
    }

    private static int first(RowIndex index, PackedRows keys, int row) {
        return index.first(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row));
    }

    private static Chunk nullRow(int width) {
        @Nullable Column[] columns = new Column[width];
        Arrays.fill(columns, Column.of(new Vector(1)));
        return new Chunk(1, new long[] {1}, columns);
    }
}
