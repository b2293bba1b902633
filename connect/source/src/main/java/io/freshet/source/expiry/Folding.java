package io.freshet.source.expiry;

import io.freshet.catalog.ExpiryRule;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.KeyEncoder;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds rows that expire to the totals of one rollup. */
final class Folding {
    /** A captured key that starts with NULL is taken for one of a partition. No value is an error. */
    private static final SqlError BEFORE_NULL = new SqlError(SqlState.DATA_EXCEPTION, "");

    private static final int MOST_ROW_BYTES = 1 << 20;

    private final TableDef table;
    private final Evaluator where;
    private final List<Evaluator> values;
    private final List<Evaluator> merges;
    private final int[] merged;
    private final KeyEncoder keys;
    private final RowBuilder row = new RowBuilder();

    /** @param stored its row so far, if it has one */
    private record Group(@Nullable Slice stored, List<Datum> totals) {}

    Folding(ExpiryRule.Totals totals) {
        this.table = totals.table();
        this.where = Evaluator.compile(totals.rollup().where());
        this.values = totals.rollup().values().stream().map(Evaluator::compile).toList();
        this.merges = totals.rollup().merges().stream().map(Evaluator::compile).toList();
        this.merged = IntStream.range(0, values.size())
                .filter(column -> !table.primaryKey().contains(column))
                .toArray();
        this.keys = KeyEncoder.ofPrimaryKey(table);
    }

    /** Adds the changes for all rows but the {@code failed}. If it has to add to those, the changes are void. */
    void fold(Vector[] columns, int count, BitSet failed, Database database, RowBuilder changes) {
        Vector counts = where.evaluate(columns, count);
        List<Vector> given =
                values.stream().map(value -> value.evaluate(columns, count)).toList();
        Map<Slice, Group> groups = new LinkedHashMap<>();
        for (int at = failed.nextClearBit(0); at < count; at = failed.nextClearBit(at + 1)) {
            if (counts.isError(at) || (Evaluator.isTrue(counts, at) && !add(given, at, groups, database))) {
                failed.set(at);
            }
        }
        groups.forEach((key, group) -> {
            Slice total = Slice.of(Datum.toRow(group.totals));
            if (!total.equals(group.stored)) {
                Changes.append(changes, table.id(), key, group.stored, total);
            }
        });
    }

    private boolean add(List<Vector> given, int at, Map<Slice, Group> groups, Database database) {
        row.clear();
        for (Vector column : given) {
            if (column.isError(at)) {
                return false;
            }
            row.add(column, at);
        }
        if (row.length() > MOST_ROW_BYTES) {
            return false;
        }
        Slice key = keyOf(Slice.of(row));
        Group group = groups.get(key);
        if (group == null) {
            Slice stored = database.table(table.id()).get(key);
            group = new Group(
                    stored, new ArrayList<>(Datum.fromRow(stored == null ? row.toBytes() : stored.toBytes())));
            groups.put(key.copy(), group);
            if (stored == null) {
                return true;
            }
        }
        return merge(group.totals, given, at);
    }

    private boolean merge(List<Datum> totals, List<Vector> given, int at) {
        Datum[] sums = new Datum[merged.length];
        for (int i = 0; i < merged.length; i++) {
            Vector[] pair = {new Vector(1), given.get(merged[i]).repeat(at, 1)};
            totals.get(merged[i]).setIn(pair[0], 0);
            sums[i] = Datum.of(merges.get(merged[i]).evaluate(pair, 1), 0);
            if (sums[i] instanceof Datum.Failure) {
                return false;
            }
        }
        for (int i = 0; i < merged.length; i++) {
            totals.set(merged[i], sums[i]);
        }
        return true;
    }

    private Slice keyOf(Slice total) {
        Slice key = keys.ofRow(total);
        return table.isDeclared() && key.data()[key.offset()] == RowFormat.NULL
                ? Slice.of(new RowBuilder().addError(BEFORE_NULL).addEncoded(key.data(), key.offset(), key.length()))
                : key;
    }
}
