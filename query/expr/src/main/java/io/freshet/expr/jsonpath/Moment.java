package io.freshet.expr.jsonpath;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.TypeKind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The item that {@code .datetime()} makes of a string.
 *
 * @param offset the one that it was written with, if it is a timestamp with a zone
 */
record Moment(TypeKind kind, LocalDateTime local, ZoneOffset offset) {
    private static final Pattern ISO = Pattern.compile(
            "((?!0000)\\d{4}-(?!00)\\d\\d-(?!00)\\d\\d)(?:[ T](\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)(Z|[-+](?:0\\d|1[0-5])(?::\\d\\d)?)?)?");
    /** PostgreSQL reads some of these too, such as times of day and dates without leading zeros. */
    private static final Pattern DOUBTFUL = Pattern.compile("\\s*+[-+]?\\d++[-:]");

    /** Of an item for which {@code isPojo} holds. */
    static Moment of(JsonNode item) {
        return (Moment) ((POJONode) item).getPojo();
    }

    static Moment parse(String text) {
        Matcher iso = ISO.matcher(text);
        if (!iso.matches()) {
            throw DOUBTFUL.matcher(text).lookingAt()
                    ? SqlException.unsupported(
                            "reading \"" + text + "\", which is no ISO 8601 date or timestamp, in a JSON path")
                    : unrecognized(text);
        }
        String time = iso.group(2);
        String zone = iso.group(3);
        try {
            return new Moment(
                    time == null ? TypeKind.DATE : zone == null ? TypeKind.TIMESTAMP : TypeKind.TIMESTAMPTZ,
                    LocalDate.parse(iso.group(1)).atTime(time == null ? LocalTime.MIDNIGHT : LocalTime.parse(time)),
                    zone == null ? ZoneOffset.UTC : ZoneOffset.of(zone));
        } catch (DateTimeException _) {
            throw unrecognized(text);
        }
    }

    private static Misfit unrecognized(String text) {
        return new Misfit(
                SqlState.INVALID_ARGUMENT_FOR_SQL_JSON_DATETIME_FUNCTION,
                "datetime format is not recognized: \"" + text + "\"");
    }

    Moment as(TypeKind other) {
        requireNoZone(other);
        return new Moment(other, other == TypeKind.DATE ? local.toLocalDate().atStartOfDay() : local, offset);
    }

    int compareWith(Moment other) {
        requireNoZone(other.kind);
        return local.toInstant(offset).compareTo(other.local.toInstant(other.offset));
    }

    private void requireNoZone(TypeKind other) {
        if ((kind == TypeKind.TIMESTAMPTZ) != (other == TypeKind.TIMESTAMPTZ)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot convert between " + kind.catalogName() + " and " + other.catalogName()
                            + " without time zone usage");
        }
    }

    String text() {
        return switch (kind) {
            case DATE -> local.toLocalDate().toString();
            case TIMESTAMP -> local.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
            default ->
                local.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
                        + offset.getId().replace("Z", "+00:00");
        };
    }
}
