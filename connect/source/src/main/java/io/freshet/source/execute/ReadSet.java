package io.freshet.source.execute;

import io.freshet.core.row.Effort;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.KeyEncoder;
import io.freshet.source.Weights;
import io.freshet.source.log.LogEntry;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a transaction has read of one table, the absence of rows included. It may say more, but never less. */
final class ReadSet {
    /** Every condition is tested on every change that others commit, so many of them become the whole table. */
    private static final int MAX_CONDITIONS = 32;

    /** So does one with long values, which would stay in memory for as long as the transaction is open. */
    private static final int MAX_CONDITION_BYTES = 64 << 10;

    private record Values(int column, KeyEncoder encoder, SpillingMap values) {}

    private record Condition(RowFilter filter, Bindings bindings) {}

    private final SpillingMap keys = new SpillingMap();
    private final List<Values> byColumn = new ArrayList<>();
    private final List<Condition> conditions = new ArrayList<>();
    private final Effort effort = new Effort();
    private boolean everything;

    void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(keys);
        byColumn.forEach(read -> visitor.accept(read.values()));
    }

    void addEverything() {
        everything = true;
    }

    void addKey(Slice key) {
        keys.put(key, Slice.EMPTY);
    }

    void addValue(LogEntry.IndexedColumn column, Slice value) {
        Values known = byColumn.stream()
                .filter(values -> values.column() == column.column())
                .findFirst()
                .orElse(null);
        if (known == null) {
            known = new Values(column.column(), column.encoder(), new SpillingMap());
            byColumn.add(known);
        }
        known.values().put(value, Slice.EMPTY);
    }

    void addCondition(RowFilter filter, Bindings bindings) {
        everything |= conditions.size() == MAX_CONDITIONS
                || filter.byteSize() + Weights.ofValues(bindings.parameters()) > MAX_CONDITION_BYTES;
        if (!everything) {
            conditions.add(new Condition(filter, bindings));
        }
    }

    /** Whether the change could alter anything that was read. */
    boolean isTouchedBy(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        return everything || keys.get(key) != null || matches(oldRow) || matches(newRow);
    }

    private boolean matches(@Nullable Slice row) {
        if (row == null) {
            return false;
        }
        for (Values read : byColumn) {
            if (read.values().get(read.encoder().ofRow(row)) != null) {
                return true;
            }
        }
        for (Condition condition : conditions) {
            Optional<Boolean> matches = effort.ifLight(() -> condition.filter().mayMatch(row, condition.bindings()));
            // Others' commits can't wait for a costly condition.
            everything = matches.isEmpty();
            if (matches.orElse(true)) {
                return true;
            }
        }
        return false;
    }
}
