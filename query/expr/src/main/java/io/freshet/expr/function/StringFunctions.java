package io.freshet.expr.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** Functions on text. Positions count characters from 1, and the collation says which have case. */
final class StringFunctions {
    private static final List<String> OPTIONAL_TEXT = List.of("", ", text");
    private static final List<String> OPTIONAL_INTEGER = List.of("", ", int4");

    /** What a piece of a string takes of the heap, besides its characters. */
    private static final long PART_BYTES = 32;

    private StringFunctions() {}

    static void define(Library library) {
        defineMeasures(library);
        defineSlices(library);
        defineJoins(library);
        library.strict("lower(text) text", a -> Datum.of(a.alphabet().lower(a.text(0))));
        library.strict("upper(text) text", a -> Datum.of(a.alphabet().upper(a.text(0))));
        library.strict("initcap(text) text", a -> Datum.of(a.alphabet().title(a.text(0))));
        library.strict("casefold(text) text", a -> Datum.of(a.alphabet().fold(a.text(0))));
        library.strict(
                "reverse(text) text",
                a -> Datum.of(new StringBuilder(a.text(0)).reverse().toString()));
        library.strict("replace(text, text, text) text", a -> Datum.of(join(split(a), a.text(2))));
        library.strict("translate(text, text, text) text", a -> Datum.of(translate(a)));
        library.strict(
                "ascii(text) int4",
                a -> Datum.of(a.text(0).codePoints().findFirst().orElse(0)));
        library.strict("chr(int4) text", a -> Datum.of(character(a.integer(0))));
    }

    private static void defineMeasures(Library library) {
        List<String> strings = List.of("text", "bpchar");
        library.strict(
                "length char_length character_length(#) int4",
                strings,
                a -> Datum.of(Utf8.length(Conversions.toText(a, 0).bytes())));
        library.strict("octet_length(#) int4", strings, a -> Datum.of(a.bytes(0).length));
        library.strict("bit_length(text) int4", a -> Datum.of(8L * a.bytes(0).length));
        library.strict("position strpos(text, text) int4", a -> {
            String text = a.text(0);
            int at = indexOf(a);
            return Datum.of(at < 0 ? 0 : text.codePointCount(0, at) + 1);
        });
        library.strict(
                "^@ starts_with(text, text) bool", a -> Datum.of(a.text(0).startsWith(a.text(1))));
    }

    private static void defineSlices(Library library) {
        library.strict("substring substr(text, int4#) text", OPTIONAL_INTEGER, a -> {
            long start = a.word(1) - 1;
            return Datum.of(slice(a.bytes(0), start, a.count() == 2 ? Long.MAX_VALUE : start + length(a.word(2))));
        });
        library.strict("left(text, int4) text", a -> {
            long count = a.word(1);
            return Datum.of(slice(a.bytes(0), 0, count < 0 ? Utf8.length(a.bytes(0)) + count : count));
        });
        library.strict("right(text, int4) text", a -> {
            // The least integer is its own negation, in PostgreSQL too.
            int count = a.integer(1);
            return Datum.of(slice(a.bytes(0), count < 0 ? -count : Utf8.length(a.bytes(0)) - count, Long.MAX_VALUE));
        });
        library.strict("overlay(text, text, int4#) text", OPTIONAL_INTEGER, StringFunctions::overlay);
        library.strict("btrim(text#) text", OPTIONAL_TEXT, a -> trim(a, true, true));
        library.strict("ltrim(text#) text", OPTIONAL_TEXT, a -> trim(a, true, false));
        library.strict("rtrim(text#) text", OPTIONAL_TEXT, a -> trim(a, false, true));
        library.strict("split_part(text, text, int4) text", StringFunctions::splitPart);
    }

    private static void defineJoins(Library library) {
        library.strict("||(text, text) text", a -> concat(a.bytes(0), a.bytes(1)));
        library.strict("||(#) text", List.of("text, anynonarray", "anynonarray, text"), a -> {
            return concat(
                    Conversions.toText(a, 0).bytes(), Conversions.toText(a, 1).bytes());
        });
        library.takingNulls("concat(any...) text", a -> join(a, "", 0));
        library.takingNulls("concat_ws(text, any...) text", a -> a.isNull(0) ? Datum.NULL : join(a, a.text(0), 1));
        library.strict("repeat(text, int4) text", a -> {
            Errors.checkValueSize(a.bytes(0).length * a.word(1));
            return Datum.of(a.text(0).repeat(Math.max(0, a.integer(1))));
        });
        library.strict(
                "lpad(text, int4#) text", OPTIONAL_TEXT, a -> concat(padding(a), slice(a.bytes(0), 0, a.word(1))));
        library.strict(
                "rpad(text, int4#) text", OPTIONAL_TEXT, a -> concat(slice(a.bytes(0), 0, a.word(1)), padding(a)));
    }

    static Datum concat(byte[]... parts) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            Errors.checkGrowth(out.size(), (long) out.size() + part.length);
            out.writeBytes(part);
        }
        return Datum.of(out.toByteArray());
    }

    /** The characters that exist from {@code from} up to {@code to}, counted from 0. */
    private static byte[] slice(byte[] text, long from, long to) {
        return Arrays.copyOfRange(text, Utf8.offsetOf(text, from), Utf8.offsetOf(text, Math.max(from, to)));
    }

    static long length(long length) {
        if (length < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return length;
    }

    private static Datum overlay(Arguments a) {
        byte[] text = a.bytes(0);
        long start = length(a.word(2) - 1);
        long end = Integers.checked(a.word(2) + a.integerOr(3, Utf8.length(a.bytes(1))), TypeKind.INT4) - 1;
        return concat(slice(text, 0, start), a.bytes(1), slice(text, end, Long.MAX_VALUE));
    }

    private static Datum trim(Arguments a, boolean leading, boolean trailing) {
        String text = a.text(0);
        int[] unwanted = a.remembered(
                a.textOr(1, " "),
                characters -> characters.codePoints().distinct().sorted().toArray());
        int start = 0;
        int end = text.length();
        while (leading && start < end && Arrays.binarySearch(unwanted, text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trailing && end > start && Arrays.binarySearch(unwanted, text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return Datum.of(text.substring(start, end));
    }

    private static Datum splitPart(Arguments a) {
        if (a.integer(2) == 0) {
            throw Errors.invalidParameter("field position must not be zero");
        }
        List<String> parts = split(a);
        long index = a.word(2) > 0 ? a.word(2) - 1 : parts.size() + a.word(2);
        return Datum.of(index >= 0 && index < parts.size() ? parts.get((int) index) : "");
    }

    private static int indexOf(Arguments a) {
        if (a.collation().deterministic() || a.text(1).isEmpty()) {
            return new TextSearch(a.text(1)).in(a.text(0), 0);
        }
        List<String> parts = split(a);
        return parts.size() == 1 ? -1 : parts.getFirst().length();
    }

    /** The pieces of the first argument between those that match the second; all of it if the second is empty. */
    static List<String> split(Arguments a) {
        if (!a.collation().deterministic()) {
            return new CollatedSearch(a.collation(), a.bytes(0)).split(a.bytes(1));
        }
        String text = a.text(0);
        String delimiter = a.text(1);
        List<String> parts = new ArrayList<>();
        int start = 0;
        TextSearch search = new TextSearch(delimiter);
        int end = delimiter.isEmpty() ? -1 : search.in(text, 0);
        while (end >= 0) {
            parts.add(text.substring(start, end));
            start = end + delimiter.length();
            end = search.in(text, start);
            Allowance.require(PART_BYTES * parts.size());
        }
        parts.add(text.substring(start));
        return parts;
    }

    static String join(List<String> parts, String separator) {
        Errors.checkValueSize(parts.stream()
                .mapToLong(part -> (long) part.length() + separator.length())
                .sum());
        return String.join(separator, parts);
    }

    private static Datum join(Arguments a, String separator, int first) {
        return Datum.of(join(
                IntStream.range(first, a.count())
                        .filter(i -> !a.isNull(i))
                        .mapToObj(a::formatted)
                        .toList(),
                separator));
    }

    private static byte[] padding(Arguments a) {
        String fill = a.textOr(2, " ");
        long missing = a.word(1) - Utf8.length(a.bytes(0));
        if (fill.isEmpty() || missing <= 0) {
            return new byte[0];
        }
        Errors.checkValueSize(missing);
        int copies = Math.ceilDiv((int) missing, fill.codePointCount(0, fill.length()));
        return slice(fill.repeat(copies).getBytes(UTF_8), 0, missing);
    }

    private static String translate(Arguments a) {
        Map<Integer, String> replacements = a.remembered(List.of(a.text(1), a.text(2)), lists -> {
            Map<Integer, String> paired = new HashMap<>();
            PrimitiveIterator.OfInt to = lists.getLast().codePoints().iterator();
            lists.getFirst()
                    .codePoints()
                    .forEach(c -> paired.putIfAbsent(c, to.hasNext() ? Character.toString(to.nextInt()) : ""));
            return paired;
        });
        StringBuilder out = new StringBuilder();
        a.text(0).codePoints().forEach(c -> {
            String replacement = replacements.get(c);
            if (replacement == null) {
                out.appendCodePoint(c);
            } else {
                out.append(replacement);
            }
        });
        return out.toString();
    }

    private static String character(int code) {
        if (code < 0) {
            throw Errors.invalidParameter("character number must be positive");
        }
        if (code == 0 || !Character.isValidCodePoint(code) || Character.getType(code) == Character.SURROGATE) {
            throw Errors.limitExceeded("requested character not valid for encoding: " + code);
        }
        return Character.toString(code);
    }
}
