package io.freshet.expr.locale;

import io.freshet.expr.Collation;
import java.util.Arrays;

/** A collation's order of strings of UTF-8. Different strings may tie. Any thread may use it. */
public interface TextOrder {
    TextOrder BYTES = new ByteOrder();

    /** The bytes' order stands in for one that isn't known, which only Freshet's own indexes ever use. */
    static TextOrder of(Collation collation) {
        return switch (collation.order().provider()) {
            case ICU -> IcuOrder.of(collation.order());
            case GLIBC -> GlibcOrder.of(collation.order().locale());
            case MYSQL -> MysqlOrder.of(collation.order().locale());
            case C, BUILTIN, BUILTIN_FULL, UNKNOWN, CONFLICT -> BYTES;
        };
    }

    int compare(byte[] left, byte[] right);

    /** Bytes whose unsigned order is this one. */
    byte[] key(byte[] text);

    /** The order of code points. */
    record ByteOrder() implements TextOrder {
        @Override
        public int compare(byte[] left, byte[] right) {
            return Arrays.compareUnsigned(left, right);
        }

        @Override
        public byte[] key(byte[] text) {
            return text;
        }
    }
}
