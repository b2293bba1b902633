package io.freshet.expr.value;

import io.freshet.expr.Datum;

/** {@code date}. */
record DateType() implements PlainWordType {
    @Override
    public Datum parse(String text) {
        return Datum.of(DateTimeParser.date(text));
    }

    @Override
    public String format(Datum value) {
        return Times.isFinite(value.word()) ? Times.format(value.word(), "") : Times.formatInfinity(value.word());
    }

    @Override
    public Datum receive(byte[] binary) {
        int days = Binary.exactly(binary, Integer.BYTES, "date").getInt();
        return switch (days) {
            case Integer.MAX_VALUE -> Datum.of(Times.INFINITY);
            case Integer.MIN_VALUE -> Datum.of(Times.NEGATIVE_INFINITY);
            default -> Datum.of(Times.checkedDate(days));
        };
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(Math.clamp(value.word(), Integer.MIN_VALUE, Integer.MAX_VALUE), Integer.BYTES);
    }
}
