package io.freshet.expr.value;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The six built-in ranges. Those of integers and dates are kept in the form {@code [a,b)}. */
public final class RangeType implements ValueType {
    private static final String BOUND = "((?:\"(?:[^\"\\\\]|\\\\.)*+\"|\\\\.|[^\"\\\\,)\\]])*+)";
    private static final Pattern SPELLING =
            Pattern.compile("([\\[(])" + BOUND + "," + BOUND + "([\\])])\\s*+", Pattern.DOTALL);
    private static final Pattern QUOTING = Pattern.compile("\\\\(.)|\"", Pattern.DOTALL);

    // The flags of the binary form.
    private static final int EMPTY = 1;
    private static final int LOWER_INCLUDED = 2;
    private static final int UPPER_INCLUDED = 4;
    private static final int NO_LOWER = 8;
    private static final int NO_UPPER = 16;

    private final TypeKind kind;
    private final ValueType values;

    public RangeType(SqlType type) {
        this.kind = Check.notNull(type.kind().boundKind(), "a range's bounds");
        this.values = ValueType.of(SqlType.of(kind).inZone(type.zone()));
    }

    /** The range between two bounds, in its one form. */
    public Datum between(Range.Bound lower, Range.Bound upper) {
        if (lower.reach() == 0 && upper.reach() == 0 && values.compare(lower.value(), upper.value()) > 0) {
            throw new SqlException(
                    SqlState.DATA_EXCEPTION, "range lower bound must be less than or equal to range upper bound");
        }
        if (compare(lower, upper) > 0) {
            return Range.EMPTY;
        }
        Range range = new Range(canonical(lower), canonical(upper));
        return compare(range.lower(), range.upper()) > 0 ? Range.EMPTY : range.toDatum();
    }

    private Range.Bound canonical(Range.Bound bound) {
        if (bound.value().isNull()) {
            return new Range.Bound(Datum.NULL, false, bound.isLower());
        }
        boolean discrete = kind.isInteger()
                || (kind == TypeKind.DATE && Times.isFinite(bound.value().word()));
        if (!discrete || bound.inclusive() == bound.isLower()) {
            return bound;
        }
        long word = bound.value().word();
        if (word == Long.MAX_VALUE) {
            throw Integers.outOfRange(kind);
        }
        long next = kind == TypeKind.DATE ? Times.checkedDate(word + 1) : Integers.checked(word + 1, kind);
        return new Range.Bound(Datum.of(next), bound.isLower(), bound.isLower());
    }

    /** The order of bounds along the line of values. */
    public int compare(Range.Bound left, Range.Bound right) {
        if (left.reach() != 0 || right.reach() != 0) {
            return Integer.compare(left.reach(), right.reach());
        }
        int order = values.compare(left.value(), right.value());
        return order != 0 ? order : Integer.compare(left.lean(), right.lean());
    }

    @Override
    public Datum parse(String text) {
        String trimmed = Ascii.trim(text);
        if (Ascii.lower(trimmed).equals("empty")) {
            return Range.EMPTY;
        }
        Matcher parts = SPELLING.matcher(trimmed);
        if (!parts.matches()) {
            throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed range literal: \"" + text + "\"");
        }
        return between(
                new Range.Bound(parseBound(parts.group(2)), parts.group(1).equals("["), true),
                new Range.Bound(parseBound(parts.group(3)), parts.group(4).equals("]"), false));
    }

    private Datum parseBound(String text) {
        // Two quotes inside quotes stand for one, which no bound of these types may hold.
        return text.isEmpty()
                ? Datum.NULL
                : values.parse(
                        text.contains("\"\"") ? text : QUOTING.matcher(text).replaceAll("$1"));
    }

    @Override
    public String format(Datum value) {
        Range range = Range.of(value);
        return range == null
                ? "empty"
                : (range.lower().inclusive() ? "[" : "(") + format(range.lower()) + "," + format(range.upper())
                        + (range.upper().inclusive() ? "]" : ")");
    }

    private String format(Range.Bound bound) {
        String text = bound.value().isNull() ? "" : values.format(bound.value());
        return text.contains(" ") ? '"' + text + '"' : text;
    }

    @Override
    public Datum receive(byte[] binary) {
        try {
            ByteBuffer in = ByteBuffer.wrap(binary);
            int flags = in.get();
            Datum range = (flags & EMPTY) != 0
                    ? Range.EMPTY
                    : between(
                            new Range.Bound(
                                    (flags & NO_LOWER) != 0 ? Datum.NULL : receiveBound(in),
                                    (flags & LOWER_INCLUDED) != 0,
                                    true),
                            new Range.Bound(
                                    (flags & NO_UPPER) != 0 ? Datum.NULL : receiveBound(in),
                                    (flags & UPPER_INCLUDED) != 0,
                                    false));
            if (in.hasRemaining()) {
                throw Errors.invalidBinary("a range");
            }
            return range;
        } catch (BufferUnderflowException _) {
            throw Errors.invalidBinary("a range");
        }
    }

    private Datum receiveBound(ByteBuffer in) {
        return values.receive(Binary.counted(in, in.getInt(), "a range"));
    }

    @Override
    public byte[] send(Datum value) {
        Range range = Range.of(value);
        if (range == null) {
            return new byte[] {EMPTY};
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(flag(range.lower(), LOWER_INCLUDED, NO_LOWER) | flag(range.upper(), UPPER_INCLUDED, NO_UPPER));
        for (Range.Bound bound : List.of(range.lower(), range.upper())) {
            if (!bound.value().isNull()) {
                byte[] bytes = values.send(bound.value());
                out.writeBytes(Binary.integer(bytes.length, Integer.BYTES));
                out.writeBytes(bytes);
            }
        }
        return out.toByteArray();
    }

    private static int flag(Range.Bound bound, int included, int absent) {
        return bound.value().isNull() ? absent : bound.inclusive() ? included : 0;
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        Range range = Range.of(value);
        if (range == null) {
            out.add((byte) 0);
            return;
        }
        for (Range.Bound bound : List.of(range.lower(), range.upper())) {
            out.add((byte) (2 + bound.reach()));
            if (bound.reach() == 0) {
                values.appendSortKey(bound.value(), out);
                out.add((byte) (1 + bound.lean()));
            }
        }
    }

    @Override
    public Datum key(Datum value) {
        Range range = kind == TypeKind.NUMERIC ? Range.of(value) : null;
        return range == null ? value : new Range(key(range.lower()), key(range.upper())).toDatum();
    }

    private Range.Bound key(Range.Bound bound) {
        return bound.value().isNull()
                ? bound
                : new Range.Bound(values.key(bound.value()), bound.inclusive(), bound.isLower());
    }
}
