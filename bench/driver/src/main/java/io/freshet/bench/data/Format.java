package io.freshet.bench.data;

import java.time.LocalDate;
import java.util.List;

/** Writes the {@code int} that stands for a value as PostgreSQL's text form of that value. */
@FunctionalInterface
public interface Format {
    /** Stands for SQL's NULL in any column. */
    int NULL = Integer.MIN_VALUE;

    Format INTEGER = (value, out) -> out.append(value);

    /** A positive number of cents. */
    Format MONEY =
            (cents, out) -> appendTwoDigits(cents % 100, out.append(cents / 100).append('.'));

    /** Seconds since the start of 2026. */
    Format TIMESTAMP = (seconds, out) -> {
        out.append(LocalDate.of(2026, 1, 1).plusDays(seconds / 86_400));
        appendTwoDigits(seconds / 3600 % 24, out.append(' '));
        appendTwoDigits(seconds / 60 % 60, out.append(':'));
        appendTwoDigits(seconds % 60, out.append(':'));
    };

    Format BOOLEAN = oneOf("f", "t");

    /** 0 is {@code r01}. */
    Format REGION = (region, out) -> out.append(region < 9 ? "r0" : "r").append(region + 1);

    Format COUNTRY = oneOf("us br in de gb mx fr jp es it ca au nl se pl ar ng id tr kr".split(" ", -1));

    Format GENRE = oneOf("pop rock rap dance latin soul country metal jazz folk classical reggae".split(" ", -1));

    void append(int value, StringBuilder out);

    /** The value is an index into the labels. */
    static Format oneOf(String... labels) {
        List<String> choices = List.of(labels);
        return (value, out) -> out.append(choices.get(value));
    }

    /** A name such as {@code Carrier 17}. */
    static Format numbered(String noun) {
        return (value, out) -> out.append(noun).append(' ').append(value);
    }

    private static void appendTwoDigits(int value, StringBuilder out) {
        out.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
    }
}
