package io.freshet.expr.function;

import com.google.re2j.Matcher;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** The regular expression operators and functions, and SIMILAR TO. */
final class RegexFunctions {
    private static final List<String> SUBJECTS = List.of("text", "bpchar", "name");
    private static final List<String> OPTIONAL_TEXT = List.of("", ", text");

    private RegexFunctions() {}

    static void define(Library library) {
        library.strict("~(#, text) bool", SUBJECTS, a -> Datum.of(matcher(a, "").find()));
        library.strict(
                "!~(#, text) bool", SUBJECTS, a -> Datum.of(!matcher(a, "").find()));
        library.strict(
                "~*(#, text) bool", SUBJECTS, a -> Datum.of(matcher(a, "i").find()));
        library.strict(
                "!~*(#, text) bool", SUBJECTS, a -> Datum.of(!matcher(a, "i").find()));
        library.strict(
                "regexp_like(text, text#) bool",
                OPTIONAL_TEXT,
                a -> Datum.of(single(a).find()));
        library.strict("regexp_match(text, text#) text[]", OPTIONAL_TEXT, RegexFunctions::groups);
        library.strict("regexp_replace(text, text, text#) text", OPTIONAL_TEXT, RegexFunctions::replace);
        library.strict("regexp_split_to_array(text, text#) text[]", OPTIONAL_TEXT, RegexFunctions::split);
        library.strict("regexp_count(text, text) int4", RegexFunctions::count);
        library.strict("regexp_substr(text, text) text", a -> {
            Matcher match = matcher(a, "");
            return match.find() ? group(match, 0) : Datum.NULL;
        });
        library.strict("substring(text, text) text", a -> {
            Matcher match = matcher(a, "");
            return match.find() ? group(match, Math.min(1, match.groupCount())) : Datum.NULL;
        });
        library.strict(
                "similar_to_escape(text#) text",
                OPTIONAL_TEXT,
                a -> Datum.of(similar(a.text(0), LikeFunctions.escape(a.textOr(1, "\\")))));
    }

    private static Matcher matcher(Arguments a, String flags) {
        return a.remembered(new Regexes.Source(a.text(1), flags), Regexes::compile)
                .matcher(a.text(0));
    }

    /** For a function whose third argument is its flags, among which "global" makes no sense. */
    private static Matcher single(Arguments a) {
        if (a.textOr(2, "").contains("g")) {
            throw Errors.invalidParameter("this function does not support the \"global\" option");
        }
        return matcher(a, a.textOr(2, ""));
    }

    /** Finds the next match, passing over the empty ones that RE2/J reports in the middle of a surrogate pair. */
    private static boolean next(Matcher match, String text) {
        boolean found = match.find();
        while (found && match.start() < text.length() && Character.isLowSurrogate(text.charAt(match.start()))) {
            found = match.find(match.start() + 1);
        }
        return found;
    }

    private static Datum group(Matcher match, int index) {
        String text = match.group(index);
        return text == null ? Datum.NULL : Datum.of(text);
    }

    private static Datum groups(Arguments a) {
        Matcher match = single(a);
        if (!match.find()) {
            return Datum.NULL;
        }
        return ArrayValues.of(IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
                .mapToObj(i -> group(match, i))
                .toList());
    }

    private static Datum count(Arguments a) {
        String text = a.text(0);
        Matcher match = matcher(a, "");
        int count = 0;
        while (next(match, text)) {
            count++;
        }
        return Datum.of(count);
    }

    private static Datum replace(Arguments a) {
        String text = a.text(0);
        String template = a.text(2);
        String flags = a.textOr(3, "");
        Matcher match = matcher(a, flags);
        StringBuilder out = new StringBuilder();
        int copied = 0;
        for (boolean more = true; more && next(match, text); more = flags.contains("g")) {
            expand(template, match, out.append(text, copied, match.start()));
            copied = match.end();
        }
        return Datum.of(out.append(text, copied, text.length()).toString());
    }

    private static void expand(String template, Matcher match, StringBuilder out) {
        for (int i = 0; i < template.length(); i++) {
            boolean escapes = template.charAt(i) == '\\' && i + 1 < template.length();
            int group = escapes ? "&123456789".indexOf(template.charAt(i + 1)) : -1;
            if (group >= 0) {
                out.append(group <= match.groupCount() ? Objects.requireNonNullElse(match.group(group), "") : "");
            } else {
                out.append(template.charAt(i));
            }
            i += group >= 0 || template.startsWith("\\\\", i) ? 1 : 0;
            Errors.checkValueSize(out.length());
        }
    }

    /** An empty match doesn't split at either end, nor straight after another match. */
    private static Datum split(Arguments a) {
        String text = a.text(0);
        Matcher match = single(a);
        List<Datum> parts = new ArrayList<>();
        int start = 0;
        while (next(match, text)) {
            if (match.start() < text.length() && match.end() > start) {
                parts.add(Datum.of(text.substring(start, match.start())));
                start = match.end();
            }
        }
        parts.add(Datum.of(text.substring(start)));
        return ArrayValues.of(parts);
    }

    /** The regular expression for a SIMILAR TO pattern. */
    private static String similar(String pattern, int escape) {
        StringBuilder out = new StringBuilder("^(?:");
        boolean escaped = false;
        int brackets = 0;
        for (int c : pattern.codePoints().toArray()) {
            if (escaped) {
                out.append('\\').appendCodePoint(c);
            } else if (c != escape) {
                boolean justOpened = out.charAt(out.length() - 1) == '[' || out.lastIndexOf("[^") == out.length() - 2;
                out.append(brackets > 0 && c != '\\' ? Character.toString(c) : similarSymbol(c));
                brackets += c == '[' ? 1 : c == ']' && brackets > 0 && !justOpened ? -1 : 0;
            }
            escaped = !escaped && c == escape;
        }
        return out.append(")$").toString();
    }

    private static String similarSymbol(int c) {
        return switch (c) {
            case '%' -> ".*";
            case '_' -> ".";
            case '(' -> "(?:";
            case '\\', '.', '^', '$' -> "\\" + (char) c;
            default -> Character.toString(c);
        };
    }
}
