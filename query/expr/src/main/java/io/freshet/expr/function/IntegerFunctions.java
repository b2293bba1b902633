package io.freshet.expr.function;

import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import java.math.BigInteger;
import java.util.List;

/** Integer arithmetic. Operands of different widths are first cast to the wider, which costs nothing. */
final class IntegerFunctions {
    private IntegerFunctions() {}

    static void define(Library library) {
        for (TypeKind kind : List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8)) {
            defineArithmetic(library, kind);
            defineBits(library, kind);
        }
        for (TypeKind kind : List.of(TypeKind.INT4, TypeKind.INT8)) {
            String binary = "(#, #) #".replace("#", kind.catalogName());
            library.words("gcd" + binary, (a, b) -> Integers.checked(big(a).gcd(big(b)), kind));
            library.words("lcm" + binary, (a, b) -> Integers.checked(lcm(big(a), big(b)), kind));
        }
    }

    private static void defineArithmetic(Library library, TypeKind kind) {
        String unary = "(#) #".replace("#", kind.catalogName());
        String binary = "(#, #) #".replace("#", kind.catalogName());
        library.words("+" + binary, (a, b) -> add(a, b, kind));
        library.words("-" + binary, (a, b) -> subtract(a, b, kind));
        library.words("*" + binary, (a, b) -> multiply(a, b, kind));
        library.words("/" + binary, (a, b) -> b == -1 ? subtract(0, a, kind) : a / nonZero(b));
        library.words("% mod" + binary, (a, b) -> a % nonZero(b));
        library.word("+" + unary, a -> a);
        library.word("-" + unary, a -> subtract(0, a, kind));
        library.word("@ abs" + unary, a -> a < 0 ? subtract(0, a, kind) : a);
    }

    private static void defineBits(Library library, TypeKind kind) {
        String binary = "(#, #) #".replace("#", kind.catalogName());
        String shift = "(#, int4) #".replace("#", kind.catalogName());
        int unused = Long.SIZE - Byte.SIZE * kind.length();
        int distanceMask = kind == TypeKind.INT8 ? Long.SIZE - 1 : Integer.SIZE - 1;
        library.words("&" + binary, (a, b) -> a & b);
        library.words("|" + binary, (a, b) -> a | b);
        library.words("#" + binary, (a, b) -> a ^ b);
        library.word("~(#) #".replace("#", kind.catalogName()), a -> ~a);
        library.words("<<" + shift, (a, b) -> ((a << (b & distanceMask)) << unused) >> unused);
        library.words(">>" + shift, (a, b) -> a >> (b & distanceMask));
    }

    private static long add(long a, long b, TypeKind kind) {
        long sum = a + b;
        return checked(sum, ((a ^ sum) & (b ^ sum)) < 0, kind);
    }

    private static long subtract(long a, long b, TypeKind kind) {
        long difference = a - b;
        return checked(difference, ((a ^ b) & (a ^ difference)) < 0, kind);
    }

    private static long multiply(long a, long b, TypeKind kind) {
        long product = a * b;
        return checked(product, Math.multiplyHigh(a, b) != product >> (Long.SIZE - 1), kind);
    }

    private static long checked(long result, boolean wrapped, TypeKind kind) {
        if (wrapped) {
            throw Integers.outOfRange(kind);
        }
        return Integers.checked(result, kind);
    }

    private static long nonZero(long divisor) {
        if (divisor == 0) {
            throw Errors.divisionByZero();
        }
        return divisor;
    }

    private static BigInteger lcm(BigInteger a, BigInteger b) {
        return a.signum() == 0 ? a : a.divide(a.gcd(b)).multiply(b).abs();
    }

    private static BigInteger big(long value) {
        return BigInteger.valueOf(value);
    }
}
