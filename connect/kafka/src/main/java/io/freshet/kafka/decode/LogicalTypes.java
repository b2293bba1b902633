package io.freshet.kafka.decode;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The meanings that Avro, Kafka Connect and Debezium give to plain numbers and bytes, by name. */
final class LogicalTypes {
    private static final int MOST_DECIMAL_BYTES = 4096;
    private static final Pattern SCALE = Pattern.compile("-?\\d{1,9}");

    /** The JDBC driver's counts for PostgreSQL's infinite timestamps. Debezium sends them as milliseconds or as microseconds. */
    private static final Map<Long, String> INFINITE_TIMES =
            Map.of(9_223_372_036_825_200_000L, "infinity", -9_223_372_036_832_400_000L, "-infinity");

    /** What its later releases send. */
    private static final Map<Long, String> EXTREMES = Map.of(Long.MAX_VALUE, "infinity", Long.MIN_VALUE, "-infinity");

    /** And what it sends for infinite dates, as days since 1970. In its earlier releases the first overflows. */
    private static final Map<Long, String> INFINITE_DATES = Map.of(
            LocalDate.of(5_877_611, 6, 21).toEpochDay(),
            "infinity",
            -2_147_472_692L,
            "infinity",
            LocalDate.of(-5_877_611, 6, 22).toEpochDay(),
            "-infinity");

    private LogicalTypes() {}

    /** The infinity that a count since 1970 stands for, or null. As a time it would be over 290,000 years away. */
    static @Nullable String infinityOf(long count, ChronoUnit unit) {
        if (unit == ChronoUnit.NANOS) {
            return null;
        }
        boolean isRounded = unit == ChronoUnit.MILLIS && count > Long.MIN_VALUE / 1000 && count < Long.MAX_VALUE / 1000;
        return EXTREMES.getOrDefault(count, INFINITE_TIMES.get(isRounded ? count * 1000 : count));
    }

    /** The same for one that is known to be Debezium's, in any unit. */
    static @Nullable String debeziumsInfinityOf(long count) {
        return infinityOf(count, ChronoUnit.MICROS);
    }

    /** A date, or the text of an infinite one. */
    static Object dateOf(long daysSince1970) {
        return Objects.requireNonNullElse(INFINITE_DATES.get(daysSince1970), LocalDate.ofEpochDay(daysSince1970));
    }

    /**
     * The value as its writer meant it. A time without a zone is given as that time in UTC.
     *
     * @param scale what the schema has for that of a decimal
     */
    static Object apply(@Nullable String name, @Nullable Object scale, Object value) {
        if (name == null) {
            return value;
        }
        if (value instanceof Long || value instanceof Integer) {
            return ofNumber(name, ((Number) value).longValue());
        }
        return switch (name) {
            case "decimal" ->
                value instanceof byte[] unscaled ? decimal(unscaled, Objects.requireNonNullElse(scale, 0)) : value;
            case "org.apache.kafka.connect.data.Decimal" ->
                value instanceof byte[] unscaled ? decimal(unscaled, scale) : value;
            case "io.debezium.data.VariableScaleDecimal" ->
                value instanceof Map<?, ?> parts && parts.get("value") instanceof byte[] unscaled
                        ? decimal(unscaled, parts.get("scale"))
                        : value;
            case "big-decimal", "duration" -> new Unreadable("Avro's logical type " + name + " is not supported");
            default -> value;
        };
    }

    /** Stands for a value whose meaning is unknown. It spoils only a record of which a column takes it. */
    record Unreadable(String reason) {
        @JsonValue
        @Override
        public String toString() {
            throw new BadRecord(reason);
        }
    }

    private static Object ofNumber(String name, long number) {
        try {
            return switch (name) {
                case "date", "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" -> dateOf(number);
                case "time-millis", "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
                    timeOfDay(number, ChronoUnit.MILLIS);
                case "time-micros", "io.debezium.time.MicroTime" -> timeOfDay(number, ChronoUnit.MICROS);
                case "io.debezium.time.NanoTime" -> timeOfDay(number, ChronoUnit.NANOS);
                case "timestamp-millis",
                        "local-timestamp-millis",
                        "io.debezium.time.Timestamp",
                        "org.apache.kafka.connect.data.Timestamp" ->
                    instantOf(number, ChronoUnit.MILLIS, infinityOf(number, ChronoUnit.MILLIS));
                case "timestamp-micros", "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
                    instantOf(number, ChronoUnit.MICROS, infinityOf(number, ChronoUnit.MICROS));
                case "timestamp-nanos", "local-timestamp-nanos" -> Instant.EPOCH.plusNanos(number);
                case "io.debezium.time.NanoTimestamp" ->
                    instantOf(number, ChronoUnit.NANOS, debeziumsInfinityOf(number));
                case "io.debezium.time.MicroDuration" -> number + " microseconds";
                default -> number;
            };
        } catch (DateTimeException | ArithmeticException e) {
            return new Unreadable(number + " is out of range for " + name);
        }
    }

    private static Object instantOf(long number, ChronoUnit unit, @Nullable String infinity) {
        return infinity != null ? infinity : Instant.EPOCH.plus(number, unit);
    }

    /** Java's day has no end. */
    private static Object timeOfDay(long number, ChronoUnit unit) {
        long nanos = Math.multiplyExact(number, unit.getDuration().toNanos());
        return nanos == Duration.ofDays(1).toNanos() ? "24:00" : LocalTime.ofNanoOfDay(nanos);
    }

    /** Some schemas have the scale as a string. */
    private static Object decimal(byte[] unscaled, @Nullable Object scale) {
        String digits = String.valueOf(scale);
        if (!SCALE.matcher(digits).matches()) {
            return new Unreadable("a decimal's schema gives no scale that can be read");
        }
        return unscaled.length == 0 || unscaled.length > MOST_DECIMAL_BYTES
                ? new Unreadable("a decimal has " + unscaled.length + " bytes")
                : new BigDecimal(new BigInteger(unscaled), Integer.parseInt(digits));
    }
}
