package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;

/**
 * The forms and the order of one type's values. Get it once for each column. No method takes or gives NULL or an
 * ERROR. Arrays that are passed or returned may be shared, and must not be changed.
 */
public interface ValueType {
    /** The type's forms. Its input methods also apply the modifier, as storing in a column does. */
    static ValueType of(SqlType type) {
        return ValueTypes.of(type);
    }

    /** Reads PostgreSQL's text form, in any of its spellings. */
    Datum parse(String text);

    /** Reads the text form from a client's bytes; 22021 if they are not UTF-8 or hold a zero. */
    default Datum parse(byte[] utf8, int offset, int length) {
        return parse(Utf8.decode(utf8, offset, length));
    }

    /** Reads the binary form of the wire protocol. */
    Datum receive(byte[] binary);

    /** The text form. */
    String format(Datum value);

    /** The text form, in UTF-8. */
    default byte[] formatUtf8(Datum value) {
        return format(value).getBytes(UTF_8);
    }

    /** The binary form of the wire protocol. */
    byte[] send(Datum value);

    /** Appends what {@code to_json} gives. */
    default void appendJson(Datum value, StringBuilder out) {
        JsonText.appendString(format(value), out);
    }

    /** SQL's ascending order. For values in vectors and rows, {@link ValueOrder} allocates nothing. */
    default int compare(Datum left, Datum right) {
        ByteArrayList a = new ByteArrayList();
        ByteArrayList b = new ByteArrayList();
        appendSortKey(left, a);
        appendSortKey(right, b);
        return Arrays.compareUnsigned(a.elements(), 0, a.size(), b.elements(), 0, b.size());
    }

    /** Appends bytes whose unsigned order is SQL's. Equal values give the same bytes, and no key begins another. */
    void appendSortKey(Datum value, ByteArrayList out);

    /** Applies the modifier to a value of this kind. Only an explicit cast cuts a string that is too long. */
    default Datum fit(Datum value, boolean explicit) {
        return value;
    }

    /** The one encoding that all values equal to this one share. Unless the collation is nondeterministic, it is such a value. */
    default Datum key(Datum value) {
        return value;
    }
}
