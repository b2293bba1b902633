package io.freshet.expr.value;

import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** A type whose order is that of its words. */
interface PlainWordType extends ValueType {
    @Override
    default int compare(Datum left, Datum right) {
        return Long.compare(left.word(), right.word());
    }

    @Override
    default void appendSortKey(Datum value, ByteArrayList out) {
        SortKeys.appendLong(value.word(), out);
    }
}
