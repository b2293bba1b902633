package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;

import io.freshet.expr.Datum;

/** {@code time}, from 00:00 to 24:00 inclusive. */
record TimeType(int precision) implements PlainWordType {
    @Override
    public Datum parse(String text) {
        return fit(Datum.of(DateTimeParser.time(text)), false);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        return Datum.of(Times.round(value.word(), precision));
    }

    @Override
    public String format(Datum value) {
        return Times.formatClock(value.word());
    }

    @Override
    public Datum receive(byte[] binary) {
        long micros = Binary.exactly(binary, Long.BYTES, "time").getLong();
        if (micros < 0 || micros > MICROS_PER_DAY) {
            throw Errors.datetimeOverflow("time out of range");
        }
        return fit(Datum.of(micros), false);
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), Long.BYTES);
    }
}
