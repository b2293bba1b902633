package io.freshet.expr.function;

import static io.freshet.expr.function.FloatFunctions.RADIANS_PER_DEGREE;
import static io.freshet.expr.function.FloatFunctions.inDomain;
import static io.freshet.expr.function.FloatFunctions.unary;

/** Trigonometry in degrees. Each function is scaled by its own value at a plain angle, so that those angles come out exactly. */
final class DegreeFunctions {
    private static final double SINE_OF_30 = StrictMath.sin(30 * RADIANS_PER_DEGREE);
    private static final double VERSINE_OF_60 = 1 - StrictMath.cos(60 * RADIANS_PER_DEGREE);
    private static final double ARCSINE_OF_HALF = StrictMath.asin(0.5);
    private static final double ARCCOSINE_OF_HALF = StrictMath.acos(0.5);
    private static final double ARCTANGENT_OF_ONE = StrictMath.atan(1);

    /** An angle from 0 to 90 with the same sine and cosine as another, but for their signs. */
    private record Folded(double angle, int sineSign, int cosineSign) {
        static Folded of(double degrees) {
            double signed = inDomain(degrees % 360, degrees);
            double turn = signed < 0 ? -signed : signed;
            double half = turn > 180 ? 360 - turn : turn;
            return new Folded(half > 90 ? 180 - half : half, (signed < 0) != (turn > 180) ? -1 : 1, half > 90 ? -1 : 1);
        }

        double sine() {
            return sineSign * (angle <= 30 ? smallSine(angle) : largeCosine(90 - angle));
        }

        double cosine() {
            return cosineSign * (angle <= 60 ? largeCosine(angle) : smallSine(90 - angle));
        }
    }

    private DegreeFunctions() {}

    static void define(Library library) {
        double tangentOf45 = Folded.of(45).sine() / Folded.of(45).cosine();
        double cotangentOf45 = Folded.of(45).cosine() / Folded.of(45).sine();
        unary(library, "sind", x -> Folded.of(x).sine());
        unary(library, "cosd", x -> Folded.of(x).cosine());
        unary(library, "tand", x -> Folded.of(x).sine() / Folded.of(x).cosine() / tangentOf45 + 0.0);
        unary(library, "cotd", x -> Folded.of(x).cosine() / Folded.of(x).sine() / cotangentOf45 + 0.0);
        unary(library, "asind", x -> inDomain(x >= 0 ? arcsine(x) : -arcsine(-x), x));
        unary(library, "acosd", x -> inDomain(x >= 0 ? arccosine(x) : 90 + arcsine(-x), x));
        unary(library, "atand", x -> StrictMath.atan(x) / ARCTANGENT_OF_ONE * 45);
        FloatFunctions.binary(
                library, "atan2d(float8, float8) float8", (y, x) -> StrictMath.atan2(y, x) / ARCTANGENT_OF_ONE * 45);
    }

    private static double smallSine(double angle) {
        return StrictMath.sin(angle * RADIANS_PER_DEGREE) / SINE_OF_30 / 2;
    }

    private static double largeCosine(double angle) {
        return 1 - (1 - StrictMath.cos(angle * RADIANS_PER_DEGREE)) / VERSINE_OF_60 / 2;
    }

    private static double arcsine(double x) {
        return x <= 0.5 ? StrictMath.asin(x) / ARCSINE_OF_HALF * 30 : 90 - arccosine(x);
    }

    private static double arccosine(double x) {
        return x <= 0.5 ? 90 - arcsine(x) : StrictMath.acos(x) / ARCCOSINE_OF_HALF * 60;
    }
}
