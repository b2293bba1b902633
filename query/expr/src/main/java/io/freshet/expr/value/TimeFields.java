package io.freshet.expr.value;

import io.freshet.expr.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts the text of a date, time or interval into fields, where PostgreSQL does. What they mean is decided later. */
final class TimeFields {
    enum Shape {
        /** With colons. */
        CLOCK,
        /** With other separators. It may also be a zone's name, or a time with its offset. */
        DATE,
        NUMBER,
        /** A number with a sign. */
        SIGNED,
        WORD
    }

    /** The text is in lower case. */
    record Field(Shape shape, String text) {}

    /** In the order of the groups of {@link #FIELD}. */
    private static final List<Shape> SHAPES = List.of(Shape.values());

    private static final int MAX_FIELDS = 25;
    private static final String MONTHS =
            "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?";
    static final String WEEKDAYS =
            "sun(?:day)?|mon(?:day)?|tue(?:s|sday)?|wed(?:s|nesday)?|thu(?:r|rs|rsday)?|fri(?:day)?|sat(?:urday)?";
    private static final Pattern MONTH = Pattern.compile(MONTHS);

    /** A digit or a plus can follow these directly. After any other word, it continues the name of a zone. */
    private static final String KEYWORDS = MONTHS + "|" + WEEKDAYS
            + "|[dhjmsty]|ad|allballs|am|at|bc|do[wy]|dst|epoch|infinity|iso(?:dow|year)|jd|julian|mm|now|on|pm|today|tomorrow|yesterday";

    private static final Pattern FIELD = Pattern.compile("""
            (?<CLOCK> \\d++:[\\d:.]*+ )
            | (?<DATE> \\d++ (?: -\\d[\\d-]*+ | /\\d[\\d/]*+ | \\.\\d++\\.[\\d.]*+ | -[a-z\\d-]*+ | /[a-z\\d/]*+ | \\.(?!\\d)[a-z\\d.]*+ )
                | (?=[a-z]++[-/.+\\d]) (?!(?:%s)[+\\d]) [a-z]++ [-/.+\\d] [-+/_.:a-z\\d]*+ )
            | (?<NUMBER> \\d*+\\.\\d*+ | \\d++ )
            | (?<SIGNED> [+-]\\s*+\\d[-\\d:.]*+ )
            | (?<WORD> (?:[+-]\\s*+)?+[a-z]++ )
            | [\\s\\p{Punct}&&[^+.-]]++
            """.formatted(KEYWORDS), Pattern.COMMENTS);

    private TimeFields() {}

    /** @param room the most characters of all fields, each with one to end it */
    static List<Field> of(String text, int room, TypeKind kind) {
        List<Field> fields = new ArrayList<>();
        Matcher match = FIELD.matcher(Ascii.lower(text));
        int left = room;
        for (int at = 0; at < text.length(); at = match.end()) {
            if (!match.region(at, text.length()).lookingAt()) {
                throw Errors.invalidDatetime(kind, text);
            }
            for (Shape shape : SHAPES) {
                if (match.start(SHAPES.indexOf(shape) + 1) >= 0) {
                    String field = match.group();
                    fields.add(new Field(
                            shape,
                            field.length() > 1 && Ascii.isSpace(field.charAt(1))
                                    ? field.charAt(0) + Ascii.trim(field.substring(1))
                                    : field));
                    left -= fields.getLast().text.length() + 1;
                }
            }
            if (left < 0 || fields.size() > MAX_FIELDS) {
                throw Errors.invalidDatetime(kind, text);
            }
        }
        return fields;
    }

    /** The month that has this name or abbreviation, or 0. */
    static int month(String word) {
        return MONTH.matcher(word).matches()
                ? "jan feb mar apr may jun jul aug sep oct nov dec".indexOf(word.substring(0, 3)) / 4 + 1
                : 0;
    }
}
