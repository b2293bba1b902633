package io.freshet.expr.function;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.JsonText;
import io.freshet.expr.value.Jsonb;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Picks parts out of {@code json} and {@code jsonb}. Both are kept as text, and a part of normalised text is
 * normalised, so either is served by one scan that builds no tree.
 */
final class JsonAccess {
    private JsonAccess() {}

    static void define(Library library) {
        for (String type : List.of("json", "jsonb")) {
            define(library, "->", "->>", type, "text", a -> member(a.text(0), a.text(1)));
            define(library, "->", "->>", type, "int4", a -> element(asArray(a), a.integer(1)));
            define(library, "#>", "#>>", type, "text[]", a -> follow(a, a.elements(1)));
            define(
                    library,
                    type + "_extract_path",
                    type + "_extract_path_text",
                    type,
                    "text...",
                    a -> follow(
                            a, IntStream.range(1, a.count()).mapToObj(a::get).toList()));
            library.strict(
                    type + "_typeof(" + type + ") text",
                    a -> Datum.of(Ascii.lower(a.json(0).getNodeType().name())));
            library.strict(type + "_array_length(" + type + ") int4", a -> {
                JsonNode array = a.json(0);
                if (!array.isArray()) {
                    throw Errors.invalidParameter("cannot get array length of a non-array");
                }
                return Datum.of(array.size());
            });
            defineSets(library, type);
        }
    }

    /** The columns of the {@link SetFunctions} that take a container apart. */
    private static void defineSets(Library library, String type) {
        String ofType = "(" + type + ") ";
        library.strict(
                "$" + type + "_array_elements" + ofType + type + "[]",
                a -> parts(a, "[", child -> Datum.of(child.json)));
        library.strict(
                "$" + type + "_array_elements_text" + ofType + "text[]",
                a -> parts(decodable(a), "[", child -> asText(child.json)));
        library.strict("$" + type + "_each" + ofType + type + "[]", a -> parts(a, "{", child -> Datum.of(child.json)));
        library.strict("$" + type + "_each_text" + ofType + "text[]", a -> parts(a, "{", child -> asText(child.json)));
        library.strict(
                "$" + type + "_object_keys" + ofType + "text[]",
                a -> parts(decodable(a), "{", child -> Datum.of(child.key)));
    }

    private static Datum parts(Arguments a, String opening, Function<Child, Datum> part) {
        String json = Ascii.trim(a.text(0));
        boolean array = opening.equals("[");
        if (!json.startsWith(opening)) {
            throw Errors.invalidParameter(
                    array ? "cannot extract elements from a non-array" : "cannot extract fields from a non-object");
        }
        return ArrayValues.of(children(json, array ? JsonToken.START_ARRAY : JsonToken.START_OBJECT, null).stream()
                .map(part)
                .toList());
    }

    private static Datum asText(@Nullable String part) {
        if (part == null || part.equals("null")) {
            return Datum.NULL;
        }
        return Datum.of(
                part.startsWith("\"") ? Jsonb.checkString(Jsonb.read(part).textValue()) : part);
    }

    /** @param key empty in an array */
    private record Child(String key, String json) {}

    private interface Selector {
        @Nullable
        String select(Arguments arguments);
    }

    private static void define(
            Library library, String asJson, String asText, String type, String step, Selector selector) {
        String parameters = "(" + type + ", " + step + ") ";
        library.strict(asJson + parameters + type, a -> {
            String part = selector.select(decodable(a));
            return part == null ? Datum.NULL : Datum.of(part);
        });
        library.strict(asText + parameters + "text", a -> asText(selector.select(decodable(a))));
    }

    /** PostgreSQL decodes every string of a {@code json} that it takes apart, so any that text can't hold is an error. */
    private static Arguments decodable(Arguments a) {
        if (a.type(0).kind() == TypeKind.JSON && a.text(0).contains("\\u")) {
            withoutNulls(a.text(0), false);
        }
        return a;
    }

    static String withoutNulls(Arguments a) {
        return withoutNulls(a.text(0), a.count() > 1 && a.bool(1));
    }

    /** The document without white space and null fields, with everything else in its order. */
    private static String withoutNulls(String json, boolean inArraysToo) {
        StringBuilder out = new StringBuilder();
        try (JsonParser parser = Jsonb.parser(json)) {
            for (JsonToken token = parser.nextValue(); token != null; token = parser.nextValue()) {
                String name = token.isStructEnd() ? null : parser.currentName();
                if (token == JsonToken.VALUE_NULL && (name != null || (inArraysToo && !out.isEmpty()))) {
                    continue;
                }
                out.append(
                        token.isStructEnd() || out.isEmpty() || "[{".indexOf(out.charAt(out.length() - 1)) >= 0
                                ? ""
                                : ",");
                if (name != null) {
                    JsonText.appendString(Jsonb.checkString(name), out);
                    out.append(':');
                }
                if (token == JsonToken.VALUE_STRING) {
                    JsonText.appendString(Jsonb.checkString(parser.getText()), out);
                } else {
                    out.append(parser.getText());
                }
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
        return out.toString();
    }

    private static SqlException unreadable(IOException cause) {
        return Errors.limitExceeded("cannot read JSON: " + cause.getMessage());
    }

    /** To a subscript, a {@code jsonb} scalar is an array of itself. */
    private static String asArray(Arguments a) {
        String json = a.text(0);
        boolean wraps = a.type(0).kind() == TypeKind.JSONB && !json.startsWith("[") && !json.startsWith("{");
        return wraps ? "[" + json + "]" : json;
    }

    private static @Nullable String follow(Arguments a, List<Datum> path) {
        String part = Ascii.trim(a.text(0));
        for (Datum step : path) {
            if (part == null || step.isNull()) {
                return null;
            }
            a.effort().add(part.length());
            Integer index = part.startsWith("[") ? index(step.text()) : null;
            part = index != null ? element(part, index) : member(part, step.text());
        }
        return part;
    }

    /** The step of a path as an array's index, if it is one. */
    static @Nullable Integer index(String step) {
        long index = step.matches("\\s*[+-]?0*\\d{1,10}") ? Long.parseLong(step.strip()) : Long.MAX_VALUE;
        return index == (int) index ? Integer.valueOf((int) index) : null;
    }

    private static @Nullable String member(String json, String key) {
        List<Child> values = children(json, JsonToken.START_OBJECT, key);
        return values.isEmpty() ? null : values.getLast().json;
    }

    private static @Nullable String element(String json, int index) {
        List<Child> elements = children(json, JsonToken.START_ARRAY, null);
        int at = index < 0 ? elements.size() + index : index;
        return at >= 0 && at < elements.size() ? elements.get(at).json : null;
    }

    /** The values directly in a container of this kind: all, or those that have this key. */
    private static List<Child> children(String json, JsonToken container, @Nullable String key) {
        List<Child> children = new ArrayList<>();
        try (JsonParser parser = Jsonb.parser(json)) {
            boolean isContainer = parser.nextToken() == container;
            while (isContainer && !parser.nextValue().isStructEnd()) {
                int start = (int) parser.currentTokenLocation().getCharOffset();
                String name = Objects.requireNonNullElse(parser.currentName(), "");
                parser.skipChildren().finishToken();
                if (key == null || key.equals(name)) {
                    children.add(new Child(name, json.substring(start, (int)
                            parser.currentLocation().getCharOffset())));
                }
            }
        } catch (IOException e) {
            throw unreadable(e);
        }
        return children;
    }
}
