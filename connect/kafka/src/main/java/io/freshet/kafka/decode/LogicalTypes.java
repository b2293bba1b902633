package io.freshet.kafka.decode;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The meanings that Avro, Kafka Connect and Debezium give to plain numbers and bytes, by name. */
final class LogicalTypes {
    private static final int MOST_DECIMAL_BYTES = 4096;

    private LogicalTypes() {}

    /** The value as its writer meant it. A time without a zone is given as that time in UTC. */
    static Object apply(@Nullable String name, int scale, Object value) {
        if (name == null) {
            return value;
        }
        if (value instanceof Long || value instanceof Integer) {
            return ofNumber(name, ((Number) value).longValue());
        }
        return switch (name) {
            case "decimal", "org.apache.kafka.connect.data.Decimal" ->
                value instanceof byte[] unscaled ? decimal(unscaled, scale) : value;
            case "io.debezium.data.VariableScaleDecimal" ->
                value instanceof Map<?, ?> parts
                                && parts.get("value") instanceof byte[] unscaled
                                && parts.get("scale") instanceof Number own
                        ? decimal(unscaled, own.intValue())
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
                case "date", "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
                    LocalDate.ofEpochDay(number);
                case "time-millis", "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
                    timeOfDay(number, ChronoUnit.MILLIS);
                case "time-micros", "io.debezium.time.MicroTime" -> timeOfDay(number, ChronoUnit.MICROS);
                case "io.debezium.time.NanoTime" -> timeOfDay(number, ChronoUnit.NANOS);
                case "timestamp-millis",
                        "local-timestamp-millis",
                        "io.debezium.time.Timestamp",
                        "org.apache.kafka.connect.data.Timestamp" -> Instant.ofEpochMilli(number);
                case "timestamp-micros", "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
                    Instant.EPOCH.plus(number, ChronoUnit.MICROS);
                case "timestamp-nanos", "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" ->
                    Instant.EPOCH.plusNanos(number);
                case "io.debezium.time.MicroDuration" -> number + " microseconds";
                default -> number;
            };
        } catch (DateTimeException | ArithmeticException e) {
            return new Unreadable(number + " is out of range for " + name);
        }
    }

    private static LocalTime timeOfDay(long number, ChronoUnit unit) {
        return LocalTime.ofNanoOfDay(
                Math.multiplyExact(number, unit.getDuration().toNanos()));
    }

    private static Object decimal(byte[] unscaled, int scale) {
        return unscaled.length == 0 || unscaled.length > MOST_DECIMAL_BYTES
                ? new Unreadable("a decimal has " + unscaled.length + " bytes")
                : new BigDecimal(new BigInteger(unscaled), scale);
    }
}
