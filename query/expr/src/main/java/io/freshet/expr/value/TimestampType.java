package io.freshet.expr.value;

import io.freshet.expr.Datum;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** {@code timestamp}, which ignores a zone in its input, and {@code timestamptz}, which is read and written in a zone. */
record TimestampType(
        boolean zoned, int precision, ZoneId zone, @Nullable String zoneName) implements PlainWordType {
    @Override
    public Datum parse(String text) {
        return fit(Datum.of(DateTimeParser.timestamp(text, zoned ? zone : null, zoneName)), false);
    }

    @Override
    public Datum parse(byte[] utf8, int offset, int length) {
        long iso = IsoTimestamps.parse(utf8, offset, length, zoned ? zone : null);
        return iso != IsoTimestamps.NO_MATCH ? fit(Datum.of(iso), false) : parse(Utf8.decode(utf8, offset, length));
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        return precision < 6 && Times.isFinite(value.word())
                ? Datum.of(Times.plusMicros(Times.round(value.word(), precision), 0))
                : value;
    }

    @Override
    public String format(Datum value) {
        return format(value.word(), " ", false);
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        out.append('"').append(format(value.word(), "T", true)).append('"');
    }

    private String format(long timestamp, String separator, boolean alwaysMinutes) {
        if (!Times.isFinite(timestamp)) {
            return Times.formatInfinity(timestamp);
        }
        long offset = zone.equals(ZoneOffset.UTC) ? 0 : TimeZones.offsetAtInstant(zone, timestamp);
        String clock = Times.formatClock(Times.timeOf(timestamp + offset));
        return Times.format(
                Times.dayOf(timestamp + offset),
                separator + clock + (zoned ? Times.formatOffset(offset, alwaysMinutes) : ""));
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
