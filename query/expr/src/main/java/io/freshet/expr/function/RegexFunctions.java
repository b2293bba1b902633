package io.freshet.expr.function;

import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.regex.Matches;
import io.freshet.expr.regex.Regex;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The regular expression operators and functions, and SIMILAR TO. */
final class RegexFunctions {
    private static final List<String> SUBJECTS = List.of("text", "bpchar", "name");
    private static final List<String> OPTIONAL_TEXT = List.of("", ", text");

    private RegexFunctions() {}

    static void define(Library library) {
        library.strict("~(#, text) bool", SUBJECTS, a -> Datum.of(matcher(a, "").exist()));
        library.strict(
                "!~(#, text) bool", SUBJECTS, a -> Datum.of(!matcher(a, "").exist()));
        library.strict(
                "~*(#, text) bool", SUBJECTS, a -> Datum.of(matcher(a, "i").exist()));
        library.strict(
                "!~*(#, text) bool", SUBJECTS, a -> Datum.of(!matcher(a, "i").exist()));
        library.strict(
                "regexp_like(text, text#) bool",
                OPTIONAL_TEXT,
                a -> Datum.of(single(a, 2).exist()));
        library.strict("regexp_match(text, text#) text[]", OPTIONAL_TEXT, a -> {
            Matches match = single(a, 2);
            return match.find() ? groups(match) : Datum.NULL;
        });
        library.strict(
                "regexp_replace(text, text, text#) text",
                OPTIONAL_TEXT,
                a -> replace(a, a.textOr(3, ""), 1, a.textOr(3, "").contains("g") ? 0 : 1));
        library.strict("regexp_split_to_array(text, text#) text[]", OPTIONAL_TEXT, RegexFunctions::split);
        library.strict("$regexp_matches(text, text#) text[]", OPTIONAL_TEXT, RegexFunctions::allGroups);
        defineFromPosition(library);
        library.strict("substring(text, text) text", a -> firstGroup(matcher(a, "")));
        library.strict(
                "substring(text, text, text) text",
                a -> firstGroup(a.remembered(
                                new Regex.Source(
                                        SimilarPatterns.toRegex(a.text(1), LikeFunctions.escape(a.text(2))),
                                        "",
                                        a.alphabet()),
                                Regex::new)
                        .in(a.text(0))));
        library.strict(
                "similar_to_escape(text#) text",
                OPTIONAL_TEXT,
                a -> Datum.of(SimilarPatterns.toRegex(a.text(0), LikeFunctions.escape(a.textOr(1, "\\")))));
    }

    /** These take a character to start at, and most take the number of the match that is wanted. */
    private static void defineFromPosition(Library library) {
        library.strict("regexp_count(text, text#) int4", prefixes("int4", "text"), RegexFunctions::count);
        library.strict("regexp_substr(text, text#) text", prefixes("int4", "int4", "text", "int4"), a -> {
            int group = atLeast(a, 5, 0, 0);
            Matches match = nth(a, 4);
            return match == null || !hasGroup(match, group)
                    ? Datum.NULL
                    : group(match, Math.min(group, match.groupCount()));
        });
        library.strict(
                "regexp_instr(text, text#) int4",
                prefixes("int4", "int4", "int4", "text", "int4"),
                RegexFunctions::locate);
        library.strict("regexp_replace(text, text, text, int4#) text", prefixes("int4", "text"), a -> {
            String flags = a.textOr(5, "");
            return replace(a, flags, atLeast(a, 3, 1, 1), atLeast(a, 4, 0, flags.contains("g") ? 0 : 1));
        });
    }

    /** The ways to give some of these optional parameters. */
    private static List<String> prefixes(String... optional) {
        return IntStream.rangeClosed(0, optional.length)
                .mapToObj(count -> Stream.of(optional)
                        .limit(count)
                        .map(type -> ", " + type)
                        .collect(Collectors.joining()))
                .toList();
    }

    private static int atLeast(Arguments a, int index, int least, int absent) {
        int value = a.integerOr(index, absent);
        if (value < least) {
            throw Errors.invalidParameter("invalid value for parameter " + (index + 1) + ": " + value);
        }
        return value;
    }

    /** Finds the first match from a character on, counted from 1. */
    private static boolean first(Matches match, String text, int start) {
        return start - 1 <= text.codePointCount(0, text.length()) && match.find(text.offsetByCodePoints(0, start - 1));
    }

    private static @Nullable Matches nth(Arguments a, int flagsIndex) {
        String text = a.text(0);
        int start = atLeast(a, 2, 1, 1);
        int number = atLeast(a, 3, 1, 1);
        Matches match = single(a, flagsIndex);
        boolean found = first(match, text, start);
        for (int passed = 1; found && passed < number; passed++) {
            found = match.find();
        }
        return found ? match : null;
    }

    /** In a pattern without groups, the whole match counts as the first. */
    private static boolean hasGroup(Matches match, int group) {
        return group <= Math.max(1, match.groupCount());
    }

    private static Datum locate(Arguments a) {
        int wantsEnd = atLeast(a, 4, 0, 0);
        if (wantsEnd > 1) {
            throw Errors.invalidParameter("invalid value for parameter \"endoption\": " + wantsEnd);
        }
        int wanted = atLeast(a, 6, 0, 0);
        Matches match = nth(a, 5);
        if (match == null || !hasGroup(match, wanted)) {
            return Datum.of(0);
        }
        int group = Math.min(wanted, match.groupCount());
        int at = wantsEnd == 1 ? match.end(group) : match.start(group);
        return Datum.of(at < 0 ? 0 : a.text(0).codePointCount(0, at) + 1L);
    }

    private static Matches matcher(Arguments a, String flags) {
        return a.remembered(new Regex.Source(a.text(1), flags, a.alphabet()), Regex::new)
                .in(a.text(0));
    }

    /** For a function among whose flags "global" makes no sense. */
    private static Matches single(Arguments a, int flagsIndex) {
        String flags = a.textOr(flagsIndex, "");
        if (flags.contains("g")) {
            throw Errors.invalidParameter("this function does not support the \"global\" option");
        }
        return matcher(a, flags);
    }

    private static Datum group(Matches match, int index) {
        String text = match.group(index);
        return text == null ? Datum.NULL : Datum.of(text);
    }

    private static Datum allGroups(Arguments a) {
        String flags = a.textOr(2, "");
        Matches match = matcher(a, flags);
        ValueType arrays = ValueType.of(SqlType.TEXT.array());
        RowBuilder matches = new RowBuilder();
        for (boolean more = true; more && match.find(); more = flags.contains("g")) {
            Errors.checkGrowth(
                    matches.length(),
                    matches.addText(arrays.format(groups(match))).length());
        }
        return Datum.of(matches.toBytes());
    }

    private static Datum groups(Matches match) {
        return ArrayValues.of(IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
                .mapToObj(i -> group(match, i))
                .toList());
    }

    private static Datum count(Arguments a) {
        String text = a.text(0);
        int start = atLeast(a, 2, 1, 1);
        Matches match = single(a, 3);
        int count = 0;
        for (boolean found = first(match, text, start); found; found = match.find()) {
            count++;
        }
        return Datum.of(count);
    }

    /** @param number the match to replace, or 0 for all */
    private static Datum replace(Arguments a, String flags, int start, int number) {
        String text = a.text(0);
        String template = a.text(2);
        Matches match = matcher(a, flags);
        StringBuilder out = new StringBuilder();
        int copied = 0;
        int seen = 0;
        for (boolean found = first(match, text, start); found; found = seen != number && match.find()) {
            if (++seen >= number) {
                a.effort().add(template.length());
                expand(template, match, out.append(text, copied, match.start(0)));
                copied = match.end(0);
            }
        }
        return Datum.of(out.append(text, copied, text.length()).toString());
    }

    private static void expand(String template, Matches match, StringBuilder out) {
        for (int i = 0; i < template.length(); i++) {
            boolean escapes = template.charAt(i) == '\\' && i + 1 < template.length();
            int group = escapes ? "&123456789".indexOf(template.charAt(i + 1)) : -1;
            int before = out.length();
            if (group >= 0) {
                out.append(group <= match.groupCount() ? Objects.requireNonNullElse(match.group(group), "") : "");
            } else {
                out.append(template.charAt(i));
            }
            i += group >= 0 || template.startsWith("\\\\", i) ? 1 : 0;
            Errors.checkGrowth(before, out.length());
        }
    }

    /** An empty match doesn't split at either end, nor straight after another match. */
    private static Datum split(Arguments a) {
        String text = a.text(0);
        Matches match = single(a, 2);
        List<Datum> parts = new ArrayList<>();
        int start = 0;
        while (match.find()) {
            if (match.start(0) < text.length() && match.end(0) > start) {
                parts.add(Datum.of(text.substring(start, match.start(0))));
                start = match.end(0);
            }
        }
        parts.add(Datum.of(text.substring(start)));
        return ArrayValues.of(parts);
    }

    private static Datum firstGroup(Matches match) {
        return match.find() ? group(match, Math.min(1, match.groupCount())) : Datum.NULL;
    }
}
