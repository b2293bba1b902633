package io.freshet.expr.function;

import io.freshet.core.row.Effort;
import io.freshet.expr.value.Ascii;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Splits a template of {@code to_char} or {@code to_timestamp} into its fields and its text. */
final class TimeTemplate {
    /** Quoted text, an escaped quote, or any one character. */
    static final String LITERAL = "\"(?:[^\"\\\\]|\\\\.?)*+\"?|\\\\\"|.";

    /** What it takes to find one part of a template. */
    static final int STEPS_OF_A_PART = 256;

    private static final String FIELDS = "A\\.D\\.|A\\.M\\.|B\\.C\\.|P\\.M\\.|AD|AM|BC|PM|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX"
            + "|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W"
            + "|Y,YYY|YYYY|YYY|YY|Y";
    private static final Pattern PART = Pattern.compile(
            "(?<prefix>FM|fm|TM|tm)?(?:(?<field>Day|Dy|Month|Mon|" + FIELDS + "|" + Ascii.lower(FIELDS)
                    + ")(?<suffix>TH|th)?|(?<text>" + LITERAL + "))",
            Pattern.DOTALL);

    /**
     * @param field in upper case; empty for text to copy
     * @param text the field as written, whose case names take, or else the text
     * @param compact whether padding is left out
     * @param ordinal {@code TH}, {@code th} or nothing
     * @param quoted whether text stood in quotes
     */
    record Part(String field, String text, boolean compact, String ordinal, boolean quoted) {}

    private TimeTemplate() {}

    static List<Part> parse(String template) {
        return PART.matcher(template).results().map(TimeTemplate::part).toList();
    }

    private static Part part(MatchResult match) {
        Effort.spend(STEPS_OF_A_PART);
        String field = match.group("field");
        if (field == null) {
            return new Part(
                    "", unquote(match.group("text")), false, "", match.group().startsWith("\""));
        }
        // TM asks for names in the locale's language, which also leaves them unpadded.
        String prefix = Ascii.upper(Objects.requireNonNullElse(match.group("prefix"), ""));
        boolean compact = prefix.equals("FM") || (prefix.equals("TM") && field.matches("(?i)day|month"));
        return new Part(
                Ascii.upper(field), field, compact, Objects.requireNonNullElse(match.group("suffix"), ""), false);
    }

    /** The text that a match of {@link #LITERAL} stands for. */
    static String unquote(String literal) {
        return literal.replaceAll("(?s)\\\\(.)|\"", "$1");
    }
}
