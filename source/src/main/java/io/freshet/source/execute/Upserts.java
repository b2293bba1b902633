package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Write;
import io.freshet.source.execute.Execution.Inputs;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A compiled ON CONFLICT clause. */
final class Upserts {
    private final RowFilter where;
    private final @Nullable Assignments assignments;

    Upserts(TableShape shape, Write.Upsert upsert) {
        this.where = new RowFilter(upsert.where());
        this.assignments = upsert.assignments().isEmpty() ? null : new Assignments(shape, upsert.assignments());
    }

    /** Stores one run's proposed rows. */
    Consumer<Slice> storeInto(Inputs inputs) {
        TableWork work = inputs.work();
        Set<Slice> affected = new HashSet<>();
        return proposed -> {
            Slice key = work.shape().keyOf(proposed).copy();
            Slice existing = work.read(key);
            if (existing == null) {
                work.write(key, null, proposed);
                inputs.output().add(proposed);
                affected.add(key);
            } else if (assignments != null) {
                if (affected.contains(key)) {
                    throw Write.Upsert.SECOND_TIME.toException();
                }
                assignments.apply(
                        where.apply(pair(existing, proposed), inputs.bindings()),
                        inputs.bindings(),
                        (oldRow, newRow) -> {
                            if (!assignments.writeInPlace(work, oldRow, newRow)) {
                                work.insert(newRow);
                            }
                            inputs.output().add(newRow);
                            affected.add(work.shape().keyOf(newRow).copy());
                        });
            }
        };
    }

    private static RowBatch pair(Slice existing, Slice proposed) {
        RowBuilder both = new RowBuilder();
        both.addEncoded(existing.data(), existing.offset(), existing.length());
        both.addEncoded(proposed.data(), proposed.offset(), proposed.length());
        return RowBatch.builder().add(1, both).build();
    }
}
