package io.freshet.expr.value;

import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import java.nio.ByteBuffer;
import java.util.StringJoiner;

/** {@code point}, {@code box}, {@code polygon} and {@code circle}. */
record ShapeType(TypeKind kind) implements PlainBytesType {
    private static final FloatType FLOAT = new FloatType(false);
    private static final int POINT_BYTES = 2 * Double.BYTES;

    @Override
    public Datum parse(String text) {
        return normalised(ShapeParser.parse(kind, text));
    }

    private Datum normalised(double[] numbers) {
        for (int axis = 0; kind == TypeKind.BOX && axis < 2; axis++) {
            double high = numbers[axis];
            if (Floats.isLess(high, numbers[axis + 2])) {
                numbers[axis] = numbers[axis + 2];
                numbers[axis + 2] = high;
            }
        }
        return Coordinates.toDatum(numbers);
    }

    @Override
    public String format(Datum value) {
        double[] numbers = Coordinates.of(value.bytes());
        StringJoiner points = new StringJoiner(",");
        for (int i = 0; i + 1 < numbers.length; i += 2) {
            points.add("(" + format(numbers[i]) + "," + format(numbers[i + 1]) + ")");
        }
        return switch (kind) {
            case POLYGON -> "(" + points + ")";
            case CIRCLE -> "<" + points + "," + format(numbers[2]) + ">";
            default -> points.toString();
        };
    }

    private static String format(double number) {
        return FLOAT.format(Datum.ofDouble(number));
    }

    @Override
    public Datum receive(byte[] binary) {
        byte[] body = kind == TypeKind.POLYGON
                ? corners(binary)
                : Binary.exactly(binary, kind.length(), kind.sqlName()).array();
        double[] numbers = Coordinates.of(body);
        if (kind == TypeKind.CIRCLE && numbers[2] < 0) {
            throw Errors.invalidBinary(kind.sqlName());
        }
        return normalised(numbers);
    }

    private byte[] corners(byte[] binary) {
        ByteBuffer in = ByteBuffer.wrap(binary);
        if (binary.length < Integer.BYTES + POINT_BYTES || (long) in.getInt() * POINT_BYTES != in.remaining()) {
            throw Errors.invalidBinary(kind.sqlName());
        }
        return Binary.counted(in, in.remaining(), kind.sqlName());
    }

    @Override
    public byte[] send(Datum value) {
        byte[] body = value.bytes();
        return kind != TypeKind.POLYGON
                ? body
                : ByteBuffer.allocate(Integer.BYTES + body.length)
                        .putInt(body.length / POINT_BYTES)
                        .put(body)
                        .array();
    }
}
