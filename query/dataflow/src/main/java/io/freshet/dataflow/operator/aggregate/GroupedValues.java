package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Writes {@link TreeKeys} that sort by group and value. Among equal values that are written differently, the encoding decides. */
final class GroupedValues {
    private final ValueOrder order;
    private final RowBuilder encoded = new RowBuilder();

    GroupedValues(ValueOrder order) {
        this.order = order;
    }

    /** Replaces the contents of {@code key}, unless the value is NULL or an ERROR, and says whether it did. */
    boolean write(int group, Vector values, int row, ByteArrayList key) {
        if (values.isNull(row) || values.isError(row)) {
            return false;
        }
        order.appendSortKey(values, row, TreeKeys.start(key, group));
        encoded.clear().add(values, row);
        TreeKeys.appendRow(key, encoded.data(), 0, encoded.length());
        return true;
    }
}
