package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.Padding;
import io.freshet.plan.Write;
import io.freshet.source.execute.Execution.Inputs;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A compiled ON CONFLICT clause. */
final class Upserts {
    private final RowFilter where;
    private final Evaluator comesAgain;
    private final Padding padding;
    private final int width;
    private final @Nullable Assignments assignments;

    Upserts(TableShape shape, Write.Upsert upsert) {
        this.where = new RowFilter(upsert.where(), Padding.NONE);
        this.comesAgain = Evaluator.compile(upsert.comesAgain());
        this.padding = Padding.of(shape.definition());
        this.width = shape.width();
        this.assignments = upsert.assignments().isEmpty() ? null : new Assignments(shape, upsert.assignments(), width);
    }

    /** Stores one run's proposed rows. */
    Consumer<Slice> storeInto(Inputs inputs) {
        TableWork work = inputs.work();
        Set<Slice> affected = new HashSet<>();
        boolean mayStore = !comesAgain.value(inputs.bindings()).equals(Datum.TRUE);
        return proposed -> {
            Slice key = work.shape().keyOf(proposed).copy();
            Slice existing = work.read(key);
            if (existing == null) {
                requireFirstTime(mayStore);
                work.add(key, proposed);
                inputs.output().add(proposed);
                affected.add(key);
            } else if (assignments != null) {
                requireFirstTime(!affected.contains(key));
                RowBatch both = pair(existing, proposed);
                assignments.apply(
                        inputs.detour()
                                .evaluate(() ->
                                        assignments.evaluate(where.apply(both, inputs.bindings()), inputs.bindings())),
                        (oldRow, newRow) -> {
                            requireFirstTime(mayStore);
                            if (!assignments.writeInPlace(work, oldRow, newRow)) {
                                work.insert(newRow);
                            }
                            inputs.output().add(newRow);
                            affected.add(work.shape().keyOf(newRow).copy());
                        });
            }
        };
    }

    private static void requireFirstTime(boolean holds) {
        if (!holds) {
            throw Write.Upsert.SECOND_TIME.toException();
        }
    }

    /** The two rows as the clause reads them, and then the stored values of any columns that it doesn't know. */
    private RowBatch pair(Slice stored, Slice proposed) {
        Slice existing = padding.apply(stored, new RowBuilder());
        int known = RowFormat.skip(existing.data(), existing.offset(), width) - existing.offset();
        RowBuilder both = new RowBuilder();
        both.addEncoded(existing.data(), existing.offset(), known);
        both.addEncoded(proposed.data(), proposed.offset(), proposed.length());
        both.addEncoded(existing.data(), existing.offset() + known, existing.length() - known);
        return RowBatch.builder().add(1, both).build();
    }
}
