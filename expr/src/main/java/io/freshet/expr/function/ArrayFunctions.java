package io.freshet.expr.function;

import io.freshet.expr.Datum;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueType;
import java.util.List;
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
            return a.word(1) >= 1 && a.word(1) <= elements.size() ? elements.get(a.integer(1) - 1) : Datum.NULL;
        });
        library.strict("cardinality(anyarray) int4", a -> Datum.of(a.elements(0).size()));
        library.strict(
                "array_length array_upper(anyarray, int4) int4",
                a -> bound(a, a.elements(0).size()));
        library.strict("array_lower(anyarray, int4) int4", a -> bound(a, 1));
        defineEdits(library);
        defineSearches(library);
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
        library.takingNulls("array_position(anyarray, anyelement) int4", a -> {
            List<Datum> elements = a.isNull(0) ? List.of() : a.elements(0);
            return IntStream.range(0, elements.size())
                    .filter(i -> matches(a, elements.get(i)))
                    .mapToObj(i -> Datum.of(i + 1L))
                    .findFirst()
                    .orElse(Datum.NULL);
        });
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
        return keys(a, index).filter(key -> !key.isNull()).collect(Collectors.toSet())::contains;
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
                : StringFunctions.split(text, a.text(1)).stream();
        Datum standsForNull = a.count() > 2 ? a.get(2) : Datum.NULL;
        return ArrayValues.of(parts.map(Datum::of)
                .map(part -> part.equals(standsForNull) ? Datum.NULL : part)
                .toList());
    }
}
