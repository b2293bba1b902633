package io.freshet.source.expiry;

import io.freshet.core.row.Effort;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The rows of one key, which cost their rollups too much for the leader's loop. Their shares are computed on another thread. */
final class CostlyRows {
    /** Some seconds, for each row and rollup. The table's later rows wait as long. */
    private static final int MOST_TURNS = 1024;

    private final List<Slice> rows;
    private final List<Effort> efforts = new ArrayList<>();

    /** By rollup, and then by row. */
    private final CompletableFuture<List<List<Optional<Folding.Shares>>>> shares;

    /** The rollups must be left alone until it {@linkplain #isDone is done}. */
    CostlyRows(List<Slice> rows, Vector[] columns, List<Folding> foldings, Executor pool) {
        this.rows = rows.stream().map(Slice::copy).toList();
        int count = rows.size();
        this.shares = CompletableFuture.supplyAsync(
                () -> foldings.stream()
                        .map(folding -> folding.evaluateEach(columns, count, this::newEffort))
                        .toList(),
                pool);
    }

    private Effort newEffort() {
        efforts.add(new Effort(MOST_TURNS));
        return efforts.getLast();
    }

    boolean isDone() {
        return shares.isDone();
    }

    /** Once it is done, the steps of {@link Effort} that it took. */
    long spent() {
        return efforts.stream().mapToLong(Effort::spent).sum();
    }

    boolean has(List<Slice> some) {
        return rows.containsAll(some);
    }

    /** Once it is done, what some of its rows give the rollup of this place. */
    List<Optional<Folding.Shares>> sharesOf(List<Slice> some, int folding) {
        List<Optional<Folding.Shares>> all = shares.join().get(folding);
        return some.stream().map(row -> all.get(rows.indexOf(row))).toList();
    }
}
