package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Arithmetic on {@code money}, and its casts to and from other numbers. */
final class MoneyFunctions {
    private MoneyFunctions() {}

    static void define(Library library) {
        library.words("+(money, money) money", exactly(Math::addExact));
        library.words("-(money, money) money", exactly(Math::subtractExact));
        library.strict("/(money, money) float8", a -> Datum.ofDouble(a.word(0) / divisor((double) a.word(1))));
        for (String integer : List.of("int2", "int4", "int8")) {
            library.words("*(money, " + integer + ") money", exactly(Math::multiplyExact));
            library.words("*(" + integer + ", money) money", exactly(Math::multiplyExact));
            library.words("/(money, " + integer + ") money", exactly((amount, parts) -> {
                if (parts == 0) {
                    throw Errors.divisionByZero();
                }
                return Math.divideExact(amount, parts);
            }));
        }
        List<String> floats = List.of("float4", "float8");
        library.strict("*(money, #) money", floats, a -> rounded(a.word(0) * a.real(1)));
        library.strict("*(#, money) money", floats, a -> rounded(a.real(0) * a.word(1)));
        library.strict("/(money, #) money", floats, a -> rounded(a.word(0) / divisor(a.real(1))));
    }

    static Body cast(SqlType from, SqlType to) {
        if (from.kind() == TypeKind.MONEY) {
            return Body.of(a ->
                    Numerics.of(BigDecimal.valueOf(a.word(0), from.currency().digits())));
        }
        return Body.of(a -> {
            Datum number = from.kind() == TypeKind.NUMERIC ? a.get(0) : Numerics.of(BigDecimal.valueOf(a.word(0)));
            return NumberConversions.fromNumeric(
                    Numerics.isFinite(number)
                            ? Numerics.of(Numerics.decimal(number)
                                    .movePointRight(to.currency().digits()))
                            : number,
                    TypeKind.INT8);
        });
    }

    private static LongBinaryOperator exactly(LongBinaryOperator operation) {
        return (left, right) -> {
            try {
                return operation.applyAsLong(left, right);
            } catch (ArithmeticException _) {
                throw outOfRange();
            }
        };
    }

    private static double divisor(double value) {
        if (value == 0) {
            throw Errors.divisionByZero();
        }
        return value;
    }

    private static Datum rounded(double amount) {
        double whole = Math.rint(amount);
        if (!(whole >= -0x1p63 && whole < 0x1p63)) {
            throw outOfRange();
        }
        return Datum.of((long) whole);
    }

    private static SqlException outOfRange() {
        return Errors.outOfRange("money out of range");
    }
}
