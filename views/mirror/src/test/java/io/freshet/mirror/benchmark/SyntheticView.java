package io.freshet.mirror.benchmark;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.stream.IntStream;

/** A view of a fixed number of rows, which are updated one after another. Their hashes scatter them in the store. */
final class SyntheticView {
    static final String SOURCE = "source";
    private static final List<ColumnDef> COLUMNS = IntStream.range(0, 5)
            .mapToObj(column -> ColumnDef.of("c" + column, SqlType.INT8))
            .toList();

    final ViewDef definition;
    final int rows;
    final int keys;
    private final double updatesPerStep;
    private final RowBuilder scratch = new RowBuilder();
    private double owed;
    private long updates;

    SyntheticView(int number, int rows, int keys, double updatesPerStep) {
        Plan plan = new Plan.Values(ColumnDef.types(COLUMNS), List.of());
        this.definition = new ViewDef(number + 1L, "view" + number, "", COLUMNS, plan, List.of(SOURCE));
        this.rows = rows;
        this.keys = keys;
        this.updatesPerStep = updatesPerStep;
    }

    Expr filter(int key) {
        return new Expr.Compare(Comparison.EQUAL, new Expr.Column(0, SqlType.INT8), Exprs.int8(key % keys));
    }

    /** How many rows pass {@link #filter}, at every moment. */
    int rowsWith(int key) {
        return rows / keys + (key % keys < rows % keys ? 1 : 0);
    }

    void fill(RowBatch.Builder[] ranges) {
        for (int id = 0; id < rows; id++) {
            ranges[id % ranges.length].add(1, row(id, 0));
        }
    }

    void step(RowBatch.Builder[] ranges, boolean everyRow) {
        owed += everyRow ? rows : updatesPerStep;
        for (int left = rows; owed >= 1 && left > 0; owed--, left--, updates++) {
            int id = (int) (updates % rows);
            long generation = updates / rows;
            ranges[id % ranges.length].add(-1, row(id, generation)).add(1, row(id, generation + 1));
        }
    }

    private RowBuilder row(int id, long generation) {
        long value = Hashing.combine(id, generation);
        return scratch.clear()
                .addWord(id * 7919L % rows % keys)
                .addWord(id)
                .addWord(value)
                .addWord(~value)
                .addWord(value >>> 8);
    }
}
