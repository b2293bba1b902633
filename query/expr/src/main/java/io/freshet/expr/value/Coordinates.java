package io.freshet.expr.value;

import io.freshet.expr.Datum;
import java.nio.ByteBuffer;

/** A shape in a row: each point's x and y, and then a circle's radius. A box has its upper right corner first. */
public final class Coordinates {
    private Coordinates() {}

    public static Datum toDatum(double... numbers) {
        ByteBuffer out = ByteBuffer.allocate(numbers.length * Double.BYTES);
        for (double number : numbers) {
            out.putLong(Double.doubleToLongBits(number));
        }
        return Datum.of(out.array());
    }

    public static double[] of(byte[] bytes) {
        double[] numbers = new double[bytes.length / Double.BYTES];
        ByteBuffer.wrap(bytes).asDoubleBuffer().get(numbers);
        return numbers;
    }
}
