package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Floats;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.ValueType;
import java.math.RoundingMode;

/** Casts among the integers, {@code numeric} and the floats. */
final class NumberConversions {
    private NumberConversions() {}

    /** @param to a number type, whose modifier is left to the caller */
    static Body between(TypeKind from, TypeKind to) {
        if (from == TypeKind.NUMERIC) {
            return Body.of(a -> fromNumeric(a.get(0), to));
        }
        if (to == TypeKind.NUMERIC) {
            return from.isFloat()
                    ? Body.of(a -> Numerics.ofFloat(a.real(0), from == TypeKind.FLOAT4 ? 6 : Numerics.FLOAT8_DIGITS))
                    : new Body(a -> Numerics.of(a.word(0), 0), true, (x, _) -> Numerics.pack(x, 0));
        }
        if (from.isFloat()) {
            return Body.ofWord(x -> fromFloat(FloatFunctions.real(x), to));
        }
        return switch (to) {
            case FLOAT4 -> Body.ofWord(x -> FloatFunctions.word((float) x));
            case FLOAT8 -> Body.ofWord(x -> FloatFunctions.word((double) x));
            case OID -> Body.ofWord(x -> from == TypeKind.INT8 ? Integers.checked(x, to) : x & 0xFFFF_FFFFL);
            default ->
                Body.ofWord(x -> from == TypeKind.OID && to == TypeKind.INT4 ? (int) x : Integers.checked(x, to));
        };
    }

    static Datum fromNumeric(Datum value, TypeKind to) {
        if (to == TypeKind.NUMERIC) {
            return value;
        }
        if (to.isFloat()) {
            return ValueType.of(SqlType.of(to))
                    .parse(ValueType.of(SqlType.NUMERIC).format(value));
        }
        if (!Numerics.isFinite(value)) {
            throw SqlException.unsupported("converting NaN or infinity to " + to.sqlName());
        }
        return Datum.of(Integers.checked(
                Numerics.decimal(value).setScale(0, RoundingMode.HALF_UP).toBigInteger(), to));
    }

    static double toDouble(Datum numeric) {
        return Numerics.isFinite(numeric) ? Numerics.decimal(numeric).doubleValue() : Numerics.magnitudeClass(numeric);
    }

    private static long fromFloat(double value, TypeKind to) {
        if (to.isFloat()) {
            return FloatFunctions.word(Floats.inRange((float) value, value, value));
        }
        double whole = Math.rint(value);
        if (!(whole >= -0x1p63 && whole < 0x1p63)) {
            throw Integers.outOfRange(to);
        }
        return Integers.checked((long) whole, to);
    }
}
