package io.freshet.expr.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.RowFormat;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Floats;
import io.freshet.expr.value.JsonText;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.ValueType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions without SQL names, for the aggregates and row values that are written in terms of others. */
public final class AggregateParts {
    /** A float's exact value. */
    public static final String EXACT = "$exact";

    /** A quotient of numerics as a float, or NULL if the divisor is zero. */
    public static final String RATIO = "$ratio";

    /** Its arguments as one string of bytes, for counting distinct rows. */
    public static final String ROW_BYTES = "$row_bytes";

    /** A row as {@code row_to_json} writes it, from its fields' names and values in turn. */
    public static final String JSON_ROW = "$json_row";

    /** An array as {@code json_agg} writes it, and whether its elements are rows or arrays, which start new lines. */
    public static final String JSON_LIST = "$json_list";

    /** Bytes that sort as a value does, given whether that is descending and whether NULLs come first. */
    public static final String SORT_KEY = "$sort_key";

    private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);

    private AggregateParts() {}

    static void define(Library library) {
        library.strict(
                EXACT + "(float8) numeric",
                a -> Double.isFinite(a.real(0)) ? Numerics.of(new BigDecimal(a.real(0))) : Numerics.NAN);
        library.takingNulls(SORT_KEY + "(any, bool, bool) bytea", AggregateParts::sortKey);
        library.strict(RATIO + "(numeric, numeric) float8", AggregateParts::ratio);
        library.takingNulls(
                ROW_BYTES + "(any...) bytea",
                a -> ArrayValues.of(
                        IntStream.range(0, a.count()).mapToObj(a::get).toList()));
        library.takingNulls(
                JSON_ROW + "(any...) json",
                a -> Datum.of("{"
                        + StringFunctions.join(
                                IntStream.range(0, a.count() / 2)
                                        .mapToObj(i -> JsonFunctions.toJson(a, 2 * i) + ":"
                                                + JsonFunctions.toJson(a, 2 * i + 1))
                                        .toList(),
                                ",")
                        + "}"));
        library.strict(JSON_LIST + "(anyarray, bool) json", a -> jsonList(a, ", ", a.bool(1) ? "\n " : ""));
    }

    /** The first argument's elements, with {@code beforeValue} after each separator that a value follows. */
    static Datum jsonList(Arguments a, String separator, String beforeValue) {
        TypeKind kind = a.type(0).elementType().kind();
        Datum joined = kind == TypeKind.JSON || kind == TypeKind.JSONB
                ? joinedDocuments(
                        a.get(0).bytes(), separator.getBytes(UTF_8), (separator + beforeValue).getBytes(UTF_8))
                : null;
        if (joined != null) {
            return joined;
        }
        ValueType type = ValueType.of(a.type(0).elementType());
        StringBuilder out = new StringBuilder("[");
        for (Datum element : a.elements(0)) {
            int before = out.length();
            if (before > 1) {
                out.append(separator).append(element.isNull() ? "" : beforeValue);
            }
            JsonText.append(type, element, out);
            Errors.checkGrowth(before, out.length());
        }
        return Datum.of(out.append(']').toString());
    }

    /** Documents are kept as their texts, and an array as a row of its elements. Null if the result may be too long, which counts characters. */
    private static @Nullable Datum joinedDocuments(byte[] array, byte[] beforeNull, byte[] beforeValue) {
        ByteArrayList out = new ByteArrayList(array.length + array.length / 8);
        out.add((byte) '[');
        for (int at = 0; at < array.length; at = RowFormat.skip(array, at)) {
            boolean isNull = RowFormat.tag(array, at) == RowFormat.NULL;
            if (at > 0) {
                out.addElements(out.size(), isNull ? beforeNull : beforeValue);
            }
            if (isNull) {
                out.addElements(out.size(), NULL_TEXT);
            } else {
                out.addElements(
                        out.size(), array, RowFormat.payloadOffset(array, at), RowFormat.payloadLength(array, at));
            }
            if (out.size() > Errors.MAX_VALUE_BYTES) {
                return null;
            }
        }
        Errors.checkValueSize(out.size());
        out.add((byte) ']');
        return Datum.of(out.toByteArray());
    }

    private static Datum ratio(Arguments a) {
        if (Numerics.isFinite(a.get(1)) && Numerics.decimal(a.get(1)).signum() == 0) {
            return Datum.NULL;
        }
        if (!Numerics.isFinite(a.get(0)) || !Numerics.isFinite(a.get(1))) {
            return Datum.ofDouble(Double.NaN);
        }
        double quotient = Numerics.decimal(a.get(0))
                .divide(Numerics.decimal(a.get(1)), MathContext.DECIMAL128)
                .doubleValue();
        return Datum.ofDouble(Floats.inRange(quotient, Math.signum(quotient), 1));
    }

    private static Datum sortKey(Arguments a) {
        ByteArrayList key = ByteArrayList.of((byte) (!a.isNull(0) ? 1 : a.bool(2) ? 0 : 2));
        if (!a.isNull(0)) {
            a.valueType(0).appendSortKey(a.get(0), key);
        }
        for (int i = 1; i < key.size() && a.bool(1); i++) {
            key.set(i, (byte) ~key.getByte(i));
        }
        return Datum.of(key.toByteArray());
    }
}
