package io.freshet.source.execute;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.plan.Padding;
import io.freshet.plan.Write;
import io.freshet.source.execute.Execution.Inputs;
import io.freshet.storage.SpillingMap;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A compiled ON CONFLICT clause. */
final class Upserts {
    private static final Slice PRESENT = Slice.of(new RowBuilder().addNull());

    private final RowFilter where;
    private final boolean perRow;
    private final Padding padding;
    private final int width;
    private final @Nullable Assignments assignments;

    /** The keys of the rows that a statement has stored. */
    private record Affected(Predicate<Slice> contains, Consumer<Slice> add) {}

    Upserts(TableShape shape, Write.Upsert upsert) {
        this.where = new RowFilter(upsert.where(), Padding.NONE);
        this.perRow = upsert.perRow();
        this.padding = Padding.of(shape.definition());
        this.width = shape.width();
        this.assignments = upsert.assignments().isEmpty() ? null : new Assignments(shape, upsert.assignments(), width);
    }

    /** Stores one run's proposed rows. */
    Consumer<Slice> storeInto(Inputs inputs) {
        TableWork work = inputs.work();
        Affected affected = affectedBy(inputs);
        return proposed -> {
            Slice key = work.shape().keyOf(proposed).copy();
            Slice existing = work.read(key);
            if (existing == null) {
                work.add(key, proposed);
                inputs.output().add(proposed);
                affected.add().accept(key);
            } else if (assignments != null) {
                if (affected.contains().test(key)) {
                    throw new SqlException(
                            SqlState.CARDINALITY_VIOLATION,
                            "ON CONFLICT DO UPDATE command cannot affect row a second time");
                }
                RowBatch both = pair(existing, proposed);
                assignments.apply(
                        inputs.detour()
                                .evaluate(() ->
                                        assignments.evaluate(where.apply(both, inputs.bindings()), inputs.bindings())),
                        (oldRow, newRow) -> {
                            if (!assignments.writeInPlace(work, oldRow, newRow)) {
                                work.insert(newRow);
                            }
                            inputs.output().add(newRow);
                            affected.add().accept(work.shape().keyOf(newRow).copy());
                        });
            }
        };
    }

    /** The rows of a query come in runs of their own, and may be more than memory holds. */
    private Affected affectedBy(Inputs inputs) {
        if (!perRow || assignments == null) {
            Set<Slice> keys = new HashSet<>();
            return new Affected(keys::contains, keys::add);
        }
        SpillingMap keys =
                inputs.work().upserted(inputs.bindings().parameters().getLast().equals(Datum.TRUE));
        return new Affected(key -> keys.get(key) != null, key -> keys.put(key, PRESENT));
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
