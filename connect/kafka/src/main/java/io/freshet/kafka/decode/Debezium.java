package io.freshet.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Debezium's events. Only the row after each counts: snapshots and retries repeat old ones, whose rows before are not ours. */
final class Debezium {
    /** Stands in a row for a long value that an update left alone, and the event therefore lacks. */
    static final Datum UNCHANGED = new Datum.Failure(new SqlError(SqlState.INTERNAL_ERROR, "unchanged"));

    private static final String PLACEHOLDER = "__debezium_unavailable_value";
    private static final byte[] PLACEHOLDER_BYTES = PLACEHOLDER.getBytes(UTF_8);

    /** Itself, an hstore as JSON, and bytes under each {@code binary.handling.mode}. */
    private static final List<String> PLACEHOLDER_TEXTS = List.of(
            PLACEHOLDER,
            "{\"" + PLACEHOLDER + "\":\"" + PLACEHOLDER + "\"}",
            Base64.getEncoder().encodeToString(PLACEHOLDER_BYTES),
            HexFormat.of().formatHex(PLACEHOLDER_BYTES));

    /** What arrays of numbers and of dates have in its place. */
    private static final List<String> PLACEHOLDER_NUMBERS =
            PLACEHOLDER.chars().mapToObj(Integer::toString).toList();

    /** What arrays of UUIDs have. */
    private static final String PLACEHOLDER_UUID =
            UUID.nameUUIDFromBytes(PLACEHOLDER_BYTES).toString();

    private static final Pattern BASE64 =
            Pattern.compile("(?:[A-Za-z0-9+/]{4})*+(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?");

    /** A key or a value, and whether a schema has said what its numbers and strings stand for. */
    record Part(@Nullable Object content, boolean isTyped) {
        Datum convert(Cell cell, @Nullable Object value) {
            Object plain = isTyped ? value : untyped(cell, cell.type().scalar().kind(), value);
            return isPlaceholder(value) || isPlaceholder(plain) ? UNCHANGED : cell.of(plain);
        }
    }

    private Debezium() {}

    /** Kafka Connect's JSON may have a schema beside each payload. */
    static Part ofJson(@Nullable Object document) {
        return document instanceof Map<?, ?> parts
                        && parts.size() == 2
                        && parts.containsKey("schema")
                        && parts.containsKey("payload")
                ? new Part(typed(parts.get("schema"), parts.get("payload")), parts.get("schema") != null)
                : new Part(document, false);
    }

    static boolean isTruncation(Part event) {
        return "t".equals(fieldOf(event.content(), "op"));
    }

    /** The row after an event, or null if its key then has none. */
    static @Nullable Object rowAfter(Part event) {
        Object operation = fieldOf(event.content(), "op");
        if (event.content() == null || "d".equals(operation)) {
            return null;
        }
        Object after = fieldOf(event.content(), "after");
        if (operation == null || !List.<Object>of("c", "u", "r").contains(operation) || after == null) {
            throw new BadRecord(
                    "it is not an event of Debezium's, with an \"op\" of c, r, u or d and the row \"after\"");
        }
        return after;
    }

    private static @Nullable Object typed(@Nullable Object schema, @Nullable Object value) {
        if (value == null || schema == null) {
            return value;
        }
        Object plain = value;
        if (value instanceof String text && "bytes".equals(fieldOf(schema, "type"))) {
            plain = decoded(text);
        } else if (value instanceof List<?> elements) {
            plain = elements.stream()
                    .<@Nullable Object>map(each -> typed(fieldOf(schema, "items"), each))
                    .toList();
        } else if (value instanceof Map<?, ?> given && fieldOf(schema, "fields") instanceof List<?> fields) {
            Map<Object, @Nullable Object> members = new LinkedHashMap<>(given);
            for (Object field : fields) {
                members.computeIfPresent(fieldOf(field, "field"), (_, member) -> typed(field, member));
            }
            plain = members;
        }
        return LogicalTypes.apply(
                fieldOf(schema, "name") instanceof String name ? name : null,
                fieldOf(fieldOf(schema, "parameters"), "scale"),
                plain);
    }

    /** With no schema, only the column's type says what a value stands for. */
    private static @Nullable Object untyped(Cell cell, TypeKind kind, @Nullable Object value) {
        return switch (value) {
            case List<?> elements ->
                elements.stream()
                        .<@Nullable Object>map(each -> untyped(cell, kind, each))
                        .toList();
            case Integer days when kind == TypeKind.DATE -> LogicalTypes.dateOf(days);
            case Long count
            when kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ ->
                Objects.requireNonNullElse(LogicalTypes.debeziumsInfinityOf(count), count);
            case String text when kind == TypeKind.BYTEA -> decoded(text);
            case String text
            when kind == TypeKind.NUMERIC && BASE64.matcher(text).matches() ->
                throw cell.bad("\"" + text
                        + "\" may be a decimal in Base64, whose scale only a schema gives. Turn on schemas.enable");
            case null, default -> value;
        };
    }

    private static boolean isPlaceholder(@Nullable Object value) {
        return switch (value) {
            case String text -> PLACEHOLDER_TEXTS.contains(text);
            case byte[] bytes -> Arrays.equals(bytes, PLACEHOLDER_BYTES);
            case List<?> elements
            when elements.size() == 1 ->
                isPlaceholder(elements.getFirst()) || PLACEHOLDER_UUID.equals(elements.getFirst());
            case List<?> elements ->
                elements.size() == PLACEHOLDER_NUMBERS.size()
                        && elements.stream()
                                .map(each -> String.valueOf(
                                        each instanceof LocalDate date ? Long.valueOf(date.toEpochDay()) : each))
                                .toList()
                                .equals(PLACEHOLDER_NUMBERS);
            case Map<?, ?> entries -> entries.size() == 1 && entries.containsKey(PLACEHOLDER);
            case null, default -> false;
        };
    }

    private static Object decoded(String base64) {
        return BASE64.matcher(base64).matches()
                ? Base64.getDecoder().decode(base64)
                : new LogicalTypes.Unreadable("bytes are not in Base64");
    }

    private static @Nullable Object fieldOf(@Nullable Object record, String name) {
        return record instanceof Map<?, ?> fields ? fields.get(name) : null;
    }
}
