package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueType;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Functions on one-dimensional arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void define(Library library) {
        library.takingNulls(
                Builtins.ARRAY + "(anyelement...) anyarray",
                a -> ArrayValues.of(
                        IntStream.range(0, a.count()).mapToObj(a::get).toList()));
        library.strict(Builtins.SUBSCRIPT + "(anyarray, int4) anyelement", a -> {
            List<Datum> elements = a.elements(0);
            long place = a.word(1) - first(a);
            return place >= 0 && place < elements.size() ? elements.get((int) place) : Datum.NULL;
        });
        library.strict(
                Builtins.SUBSCRIPT + "(name, int4) \"char\"",
                a -> a.word(1) < 0 || a.word(1) >= TypeKind.NAME.length()
                        ? Datum.NULL
                        : Datum.of(a.word(1) < a.bytes(0).length ? Byte.toUnsignedInt(a.bytes(0)[a.integer(1)]) : 0));
        library.strict("cardinality(anyarray) int4", a -> Datum.of(a.elements(0).size()));
        library.strict(
                "array_length(anyarray, int4) int4", a -> bound(a, a.elements(0).size()));
        library.strict("array_upper(anyarray, int4) int4", a -> bound(a, last(a)));
        library.strict("array_lower(anyarray, int4) int4", a -> bound(a, first(a)));
        library.strict("array_ndims(anyarray) int4", a -> a.bytes(0).length == 0 ? Datum.NULL : Datum.of(1));
        library.strict(
                "array_dims(anyarray) text",
                a -> a.bytes(0).length == 0 ? Datum.NULL : Datum.of("[" + first(a) + ":" + last(a) + "]"));
        defineEdits(library);
        defineSearches(library);
        defineArrangements(library);
        for (String nullText : List.of("", ", text")) {
            library.takingNulls("array_to_string(anyarray, text" + nullText + ") text", ArrayFunctions::toText);
            library.takingNulls("string_to_array(text, text" + nullText + ") text[]", ArrayFunctions::fromText);
        }
    }

    /** An array's bytes are its elements' encodings end to end, so joining arrays is joining bytes. */
    private static void defineEdits(Library library) {
        library.takingNulls(
                "|| array_cat(anyarray, anyarray) anyarray",
                a -> a.isNull(0) && a.isNull(1) ? Datum.NULL : StringFunctions.concat(orEmpty(a, 0), orEmpty(a, 1)));
        library.takingNulls(
                "|| array_append(anyarray, anyelement) anyarray",
                a -> StringFunctions.concat(orEmpty(a, 0), single(a, 1)));
        library.takingNulls(
                "|| array_prepend(anyelement, anyarray) anyarray",
                a -> StringFunctions.concat(single(a, 0), orEmpty(a, 1)));
        library.takingNulls(
                "array_remove(anyarray, anyelement) anyarray", a -> edit(a, s -> s.filter(e -> !matches(a, e))));
        library.takingNulls(
                "array_replace(anyarray, anyelement, anyelement) anyarray",
                a -> edit(a, s -> s.map(e -> matches(a, e) ? a.get(2) : e)));
    }

    private static void defineSearches(Library library) {
        library.strict("@>(anyarray, anyarray) bool", a -> Datum.of(keys(a, 1).allMatch(memberOf(a, 0))));
        library.strict("<@(anyarray, anyarray) bool", a -> Datum.of(keys(a, 0).allMatch(memberOf(a, 1))));
        library.strict("&&(anyarray, anyarray) bool", a -> Datum.of(keys(a, 0).anyMatch(memberOf(a, 1))));
        for (String start : List.of("", ", int4")) {
            library.takingNulls(
                    "array_position(anyarray, anyelement" + start + ") int4",
                    a -> positions(a).findFirst().orElse(Datum.NULL));
        }
        library.takingNulls(
                "array_positions(anyarray, anyelement) int4[]",
                a -> a.isNull(0) ? Datum.NULL : ArrayValues.of(positions(a).toList()));
    }

    private static void defineArrangements(Library library) {
        library.strict(
                Builtins.SLICE + "(anyarray, int4, int4) anyarray",
                a -> slice(a.elements(0), a.word(1) - first(a), a.word(2) + 1 - first(a)));

        library.strict("width_bucket(anyelement, anyarray) int4", ArrayFunctions::bucket);
        library.strict("trim_array(anyarray, int4) anyarray", a -> {
            List<Datum> elements = a.elements(0);
            if (a.word(1) < 0 || a.word(1) > elements.size()) {
                throw new SqlException(
                        SqlState.ARRAY_SUBSCRIPT_ERROR,
                        "number of elements to trim must be between 0 and " + elements.size());
            }
            return slice(elements, 0, elements.size() - a.word(1));
        });
        library.strict(
                "array_reverse(anyarray) anyarray",
                a -> ArrayValues.of(a.elements(0).reversed()));
        library.strict("array_sort(anyarray#) anyarray", List.of("", ", bool", ", bool, bool"), ArrayFunctions::sort);
    }

    private static Datum slice(List<Datum> elements, long from, long to) {
        int start = Math.clamp(from, 0, elements.size());
        return ArrayValues.of(elements.subList(start, Math.clamp(to, start, elements.size())));
    }

    /** How many of the thresholds, which should be sorted, a value has reached. */
    private static Datum bucket(Arguments a) {
        List<Datum> thresholds = a.elements(1);
        if (thresholds.contains(Datum.NULL)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
        }
        int low = 0;
        int high = thresholds.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (a.valueType(0).compare(a.get(0), thresholds.get(middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return Datum.of(low);
    }

    private static Datum sort(Arguments a) {
        Comparator<Datum> ascending = ValueType.of(a.type(0).elementType())::compare;
        Comparator<Datum> order = a.count() > 1 && a.bool(1) ? ascending.reversed() : ascending;
        Comparator<Datum> nullsLast = Comparator.comparing(Datum::isNull);
        Comparator<Datum> nulls = a.count() > 1 && a.bool(a.count() - 1) ? nullsLast.reversed() : nullsLast;
        return edit(
                a,
                elements -> elements.sorted(nulls.thenComparing((x, y) -> {
                    a.effort().add(size(x) + size(y));
                    return x.isNull() ? 0 : order.compare(x, y);
                })));
    }

    private static long size(Datum element) {
        return element instanceof Datum.Bytes(byte[] bytes) ? bytes.length : 1;
    }

    private static Stream<Datum> positions(Arguments a) {
        List<Datum> elements = a.isNull(0) ? List.of() : a.elements(0);
        if (a.count() > 2 && a.isNull(2) && !elements.isEmpty() && (!a.isNull(1) || elements.contains(Datum.NULL))) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
        }
        int start = a.count() > 2 && !a.isNull(2) ? Math.max(a.integer(2), first(a)) : first(a);
        return IntStream.range(start, first(a) + elements.size())
                .filter(place -> matches(a, elements.get(place - first(a))))
                .mapToObj(place -> Datum.of(place));
    }

    private static Datum bound(Arguments a, int bound) {
        return a.word(1) == 1 && a.bytes(0).length > 0 ? Datum.of(bound) : Datum.NULL;
    }

    private static byte[] orEmpty(Arguments a, int index) {
        return a.isNull(index) ? new byte[0] : a.bytes(index);
    }

    private static byte[] single(Arguments a, int index) {
        return Datum.toRow(List.of(a.get(index)));
    }

    private static Datum edit(Arguments a, UnaryOperator<Stream<Datum>> change) {
        return a.isNull(0)
                ? Datum.NULL
                : ArrayValues.of(change.apply(a.elements(0).stream()).toList());
    }

    /** Whether the element is not distinct from the second argument. */
    private static boolean matches(Arguments a, Datum element) {
        return (element.isNull() || a.isNull(1))
                ? element.isNull() && a.isNull(1)
                : a.valueType(1).compare(element, a.get(1)) == 0;
    }

    private static Stream<Datum> keys(Arguments a, int index) {
        return ArrayValues.elements(a.valueType(index).key(a.get(index))).stream();
    }

    private static Predicate<Datum> memberOf(Arguments a, int index) {
        // A hash set stays quick under colliding keys only if they are comparable, which buffers are.
        Function<Datum, ByteBuffer> encoding = key -> ByteBuffer.wrap(Datum.toRow(List.of(key)));
        Set<ByteBuffer> members =
                keys(a, index).filter(key -> !key.isNull()).map(encoding).collect(Collectors.toSet());
        return key -> members.contains(encoding.apply(key));
    }

    private static Datum toText(Arguments a) {
        if (a.isNull(0) || a.isNull(1)) {
            return Datum.NULL;
        }
        ValueType type = ValueType.of(a.type(0).elementType());
        List<String> parts = a.elements(0).stream()
                .filter(element -> !element.isNull() || (a.count() > 2 && !a.isNull(2)))
                .map(element -> element.isNull() ? a.text(2) : type.format(element))
                .toList();
        return Datum.of(StringFunctions.join(parts, a.text(1)));
    }

    private static Datum fromText(Arguments a) {
        if (a.isNull(0)) {
            return Datum.NULL;
        }
        String text = a.text(0);
        Stream<String> parts = a.isNull(1) || text.isEmpty()
                ? text.codePoints().mapToObj(Character::toString)
                : StringFunctions.split(a).stream();
        Datum standsForNull = a.count() > 2 ? a.get(2) : Datum.NULL;
        return ArrayValues.of(parts.map(Datum::of)
                .map(part -> part.equals(standsForNull) ? Datum.NULL : part)
                .toList());
    }

    /** The first index of the array that is the first argument. */
    static int first(Arguments a) {
        return a.type(0).firstIndex();
    }

    private static int last(Arguments a) {
        return first(a) + a.elements(0).size() - 1;
    }
}
