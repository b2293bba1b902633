package io.freshet.expr.value;

import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;

/** A type whose order is that of its key's bytes, and whose binary form is its bytes. */
interface PlainBytesType extends ValueType {
    @Override
    default byte[] send(Datum value) {
        return value.bytes();
    }

    @Override
    default int compare(Datum left, Datum right) {
        return Arrays.compareUnsigned(key(left).bytes(), key(right).bytes());
    }

    @Override
    default void appendSortKey(Datum value, ByteArrayList out) {
        byte[] bytes = key(value).bytes();
        SortKeys.appendBytes(bytes, 0, bytes.length, out);
    }
}
