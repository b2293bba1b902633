package io.freshet.source.state;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Bundles;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;

/** Gives a column's values numbers that never fall where the values rise. Whole numbers and times are their own ranks. */
public final class Ranks {
    private final int column;

    private final boolean isWord;
    private final ValueOrder order;
    private final Padding padding;
    private final RowBuilder padded = new RowBuilder();
    private final ByteArrayList sortKey = new ByteArrayList();

    public Ranks(TableDef table, int column) {

        SqlType type = table.columns().get(column).type();
        this.column = column;
        this.isWord = type.kind().isPlainWord();
        this.order = ValueOrder.of(type.withoutModifier());
        this.padding = column < table.firstWidth() ? Padding.NONE : Padding.of(table);
    }

    public int column() {
        return column;
    }

    /** That of a stored row's value, or none for NULL or an error. A bundle has the least of its rows'. */
    public OptionalLong ofRow(Slice stored) {
        if (Bundles.isOne(stored)) {
            return ofBundle(stored);
        }
        Slice row = padding.apply(stored, padded);
        return at(row.data(), RowFormat.skip(row.data(), row.offset(), column));
    }

    public OptionalLong ofValue(Datum value) {
        return at(Datum.toRow(List.of(value)), 0);
    }

    private OptionalLong ofBundle(Slice bundle) {
        LongSummaryStatistics all = new LongSummaryStatistics();
        Bundles.forEach(
                bundle,
                (data, offset, _) ->
                        at(data, RowFormat.skip(data, offset, column)).ifPresent(all));
        return all.getCount() == 0 ? OptionalLong.empty() : OptionalLong.of(all.getMin());
    }

    private OptionalLong at(byte[] row, int at) {
        byte tag = RowFormat.tag(row, at);
        if (tag == RowFormat.NULL || tag == RowFormat.ERROR) {
            return OptionalLong.empty();
        }
        if (isWord) {
            return OptionalLong.of(RowFormat.word(row, at));
        }
        sortKey.clear();
        order.appendSortKey(row, at, sortKey);
        long first = 0;
        // The key's very first byte only says that it is not NULL.
        for (int i = 1; i <= Long.BYTES; i++) {
            first = first << Byte.SIZE | (i < sortKey.size() ? sortKey.getByte(i) & 0xFF : 0);
        }
        return OptionalLong.of(first ^ Long.MIN_VALUE);
    }
}
