package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;

import io.freshet.expr.Datum;
import io.freshet.expr.IntervalFields;
import io.freshet.expr.TypeKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.StringJoiner;

/** {@code interval}, written in PostgreSQL's default style. */
record IntervalType(IntervalFields fields, int precision) implements ValueType {
    @Override
    public Datum parse(String text) {
        return fit(IntervalParser.parse(text, fields).toDatum(), false);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        Interval span = Interval.of(value);
        if (!span.isFinite()) {
            return value;
        }
        Interval kept = switch (fields) {
            case YEAR -> new Interval(span.months() / 12 * 12, 0, 0);
            case MONTH, YEAR_TO_MONTH -> new Interval(span.months(), 0, 0);
            case DAY -> withTime(span, 0);
            case HOUR, DAY_TO_HOUR -> withTime(span, span.micros() / MICROS_PER_HOUR * MICROS_PER_HOUR);
            case MINUTE, DAY_TO_MINUTE, HOUR_TO_MINUTE ->
                withTime(span, span.micros() / MICROS_PER_MINUTE * MICROS_PER_MINUTE);
            case ALL, SECOND, DAY_TO_SECOND, HOUR_TO_SECOND, MINUTE_TO_SECOND -> rounded(span);
        };
        return kept.toDatum();
    }

    private Interval rounded(Interval span) {
        try {
            return withTime(span, Times.round(span.micros(), precision));
        } catch (ArithmeticException _) {
            throw Interval.outOfRange();
        }
    }

    private static Interval withTime(Interval span, long micros) {
        return new Interval(span.months(), span.days(), micros);
    }

    @Override
    public String format(Datum value) {
        Interval span = Interval.of(value);
        if (!span.isFinite()) {
            return Times.formatInfinity(span.micros());
        }
        StringJoiner out = new StringJoiner(" ");
        int[] amounts = {span.months() / 12, span.months() % 12, span.days()};
        String[] units = {" year", " mon", " day"};
        // A positive part shows its sign when it follows a negative one.
        String plus = "";
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] != 0) {
                out.add((amounts[i] > 0 ? plus : "") + amounts[i] + units[i] + (amounts[i] == 1 ? "" : "s"));
                plus = amounts[i] < 0 ? "+" : "";
            }
        }
        if (span.micros() != 0 || out.length() == 0) {
            out.add((span.micros() < 0 ? "-" : plus) + Times.formatClock(span.micros()));
        }
        return out.toString();
    }

    @Override
    public Datum receive(byte[] binary) {
        return fit(
                Datum.of(Binary.exactly(binary, TypeKind.INTERVAL.length(), "interval")
                        .array()),
                false);
    }

    @Override
    public byte[] send(Datum value) {
        return value.bytes();
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        Interval span = Interval.of(value);
        SortKeys.appendLong(span.spanDays(), out);
        SortKeys.appendLong(Times.timeOf(span.micros()), out);
    }

    /** Moves as much of the span as fits into the months, and then into the days. */
    @Override
    public Datum key(Datum value) {
        Interval span = Interval.of(value);
        long total = span.spanDays();
        int months = Math.clamp(total / Interval.DAYS_PER_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
        long rest = total - (long) months * Interval.DAYS_PER_MONTH;
        int days = Math.clamp(rest, Integer.MIN_VALUE, Integer.MAX_VALUE);
        return new Interval(months, days, (rest - days) * MICROS_PER_DAY + Times.timeOf(span.micros())).toDatum();
    }
}
