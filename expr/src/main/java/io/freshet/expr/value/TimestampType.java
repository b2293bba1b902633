package io.freshet.expr.value;

import io.freshet.expr.Datum;

/** {@code timestamp}, which ignores a zone in its input, and {@code timestamptz}, which is written in UTC. */
record TimestampType(boolean zoned, int precision) implements PlainWordType {
    @Override
    public Datum parse(String text) {
        return fit(Datum.of(DateTimeParser.timestamp(text, zoned)), false);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        return precision < 6 && Times.isFinite(value.word())
                ? Datum.of(Times.plusMicros(Times.round(value.word(), precision), 0))
                : value;
    }

    @Override
    public String format(Datum value) {
        return format(value.word(), " ", "+00");
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        out.append('"').append(format(value.word(), "T", "+00:00")).append('"');
    }

    private String format(long timestamp, String separator, String utc) {
        if (!Times.isFinite(timestamp)) {
            return Times.formatInfinity(timestamp);
        }
        String clock = Times.formatClock(Times.timeOf(timestamp));
        return Times.format(Times.dayOf(timestamp), separator + clock + (zoned ? utc : ""));
    }

    @Override
    public Datum receive(byte[] binary) {
        return fit(
                Datum.of(Times.plusMicros(
                        Binary.exactly(binary, Long.BYTES, "timestamp").getLong(), 0)),
                false);
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), Long.BYTES);
    }
}
