package io.freshet.expr.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.JsonText;
import io.freshet.expr.value.Jsonb;
import io.freshet.expr.value.Numerics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds, searches and edits {@code jsonb}. */
final class JsonFunctions {
    private JsonFunctions() {}

    static void define(Library library) {
        library.strict("to_json(any) json", a -> Datum.of(toJson(a, 0)));
        library.strict(
                "to_jsonb(any) jsonb",
                a -> hasNormalElements(a) ? AggregateParts.jsonList(a, ", ", "") : normalised(toJson(a, 0)));
        for (String parameters : List.of("()", "(any...)")) {
            library.takingNulls("json_build_array" + parameters + " json", a -> Datum.of(buildArray(a)));
            library.takingNulls(
                    "json_build_object" + parameters + " json",
                    a -> Datum.of(buildObject(a, SqlState.NULL_VALUE_NOT_ALLOWED)));
            library.takingNulls("jsonb_build_array" + parameters + " jsonb", a -> normalised(buildArray(a)));
            library.takingNulls(
                    "jsonb_build_object" + parameters + " jsonb",
                    a -> normalised(buildObject(a, SqlState.INVALID_PARAMETER_VALUE)));
        }
        library.strict(
                "@> jsonb_contains(jsonb, jsonb) bool",
                a -> Datum.of(containsDocument(a.json(0), a.json(1), a.effort())));
        library.strict(
                "<@ jsonb_contained(jsonb, jsonb) bool",
                a -> Datum.of(containsDocument(a.json(1), a.json(0), a.effort())));
        library.strict(
                "? jsonb_exists(jsonb, text) bool",
                a -> Datum.of(names(a.json(0)).contains(a.text(1))));
        library.strict(
                "?| jsonb_exists_any(jsonb, text[]) bool",
                a -> Datum.of(!Collections.disjoint(names(a.json(0)), texts(a, 1))));
        library.strict(
                "?& jsonb_exists_all(jsonb, text[]) bool",
                a -> Datum.of(names(a.json(0)).containsAll(texts(a, 1))));
        library.strict("|| jsonb_concat(jsonb, jsonb) jsonb", a -> Jsonb.toDatum(concat(a.json(0), a.json(1))));
        library.strict("- jsonb_delete(jsonb, text) jsonb", a -> without(container(a), Set.of(a.text(1))));
        library.strict("-(jsonb, text[]) jsonb", a -> without(container(a), texts(a, 1)));
        library.strict("- jsonb_delete(jsonb, int4) jsonb", JsonFunctions::withoutElement);
        library.strict(
                "jsonb_strip_nulls(jsonb#) jsonb", List.of("", ", bool"), a -> normalised(JsonAccess.withoutNulls(a)));
        library.strict(
                "json_strip_nulls(json#) json", List.of("", ", bool"), a -> Datum.of(JsonAccess.withoutNulls(a)));
        library.strict(
                "array_to_json(anyarray#) json",
                List.of("", ", bool"),
                a -> AggregateParts.jsonList(a, a.count() > 1 && a.bool(1) ? ",\n " : ",", ""));
        JsonEdits.define(library);
    }

    static String toJson(Arguments a, int index) {
        StringBuilder out = new StringBuilder();
        JsonText.append(a.valueType(index), a.get(index), out);
        Errors.checkValueSize(out.length());
        return out.toString();
    }

    /** Whether the argument is an array whose elements are written as {@code jsonb} keeps them. A long {@code jsonb_agg} then needs no parsing. */
    private static boolean hasNormalElements(Arguments a) {
        return a.type(0).kind() == TypeKind.ARRAY
                && switch (a.type(0).elementType().kind()) {
                    case BOOLEAN, INT2, INT4, INT8, NUMERIC, TEXT, VARCHAR, UUID, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
                    case JSONB ->
                        a.elements(0).stream().allMatch(element -> element.isNull() || Jsonb.canBeNested(element));
                    default -> false;
                };
    }

    private static Datum normalised(String json) {
        return Jsonb.toDatum(Jsonb.read(json));
    }

    private static String buildArray(Arguments a) {
        return "["
                + StringFunctions.join(
                        IntStream.range(0, a.count())
                                .mapToObj(i -> toJson(a, i))
                                .toList(),
                        ", ") + "]";
    }

    private static String buildObject(Arguments a, SqlState nullKey) {
        if (a.count() % 2 != 0) {
            throw Errors.invalidParameter("argument list must have even number of elements");
        }
        List<String> members = new ArrayList<>();
        for (int i = 0; i < a.count(); i += 2) {
            TypeKind kind = a.type(i).kind();
            if (a.isNull(i)) {
                throw new SqlException(nullKey, "null value not allowed for object key");
            }
            if (kind == TypeKind.ARRAY || kind == TypeKind.JSON || kind == TypeKind.JSONB) {
                throw Errors.invalidParameter("key value must be scalar, not array, composite, or json");
            }
            String key = toJson(a, i);
            members.add((key.startsWith("\"") ? key : '"' + key + '"') + " : " + toJson(a, i + 1));
        }
        return "{" + StringFunctions.join(members, ", ") + "}";
    }

    /** At the top only, an array also contains each of its scalars. */
    private static boolean containsDocument(JsonNode whole, JsonNode part, Effort.Tab effort) {
        return contains(whole, whole.isArray() && part.isValueNode() ? asArray(part) : part, effort);
    }

    private static boolean contains(JsonNode whole, JsonNode part, Effort.Tab effort) {
        effort.add(part.isTextual() ? 4L + part.textValue().length() : 4);
        if (whole.getNodeType() != part.getNodeType()) {
            return false;
        }
        return switch (part.getNodeType()) {
            case OBJECT -> containsMembers(whole, part, effort);
            case ARRAY -> containsElements(whole, part, effort);
            case NUMBER -> Numerics.charged(whole.decimalValue()).compareTo(Numerics.charged(part.decimalValue())) == 0;
            default -> whole.equals(part);
        };
    }

    private static boolean containsMembers(JsonNode whole, JsonNode part, Effort.Tab effort) {
        for (Map.Entry<String, JsonNode> member : part.properties()) {
            if (!contains(whole.path(member.getKey()), member.getValue(), effort)) {
                return false;
            }
        }
        return true;
    }

    private static boolean containsElements(JsonNode whole, JsonNode part, Effort.Tab effort) {
        for (JsonNode wanted : part) {
            boolean found = false;
            for (int i = 0; i < whole.size() && !found; i++) {
                found = contains(whole.get(i), wanted, effort);
            }
            if (!found) {
                return false;
            }
        }
        return true;
    }

    /** What {@code ?} finds: an object's keys, an array's strings, or a lone string. */
    private static Set<String> names(JsonNode document) {
        Stream<String> names = document.isObject()
                ? document.propertyStream().map(Map.Entry::getKey)
                : asArray(document).valueStream().filter(JsonNode::isTextual).map(JsonNode::textValue);
        return names.collect(Collectors.toSet());
    }

    private static Set<String> texts(Arguments a, int index) {
        return a.elements(index).stream()
                .filter(e -> !e.isNull())
                .map(Datum::text)
                .collect(Collectors.toSet());
    }

    private static ArrayNode asArray(JsonNode node) {
        return node instanceof ArrayNode array
                ? array
                : JsonNodeFactory.instance.arrayNode().add(node);
    }

    private static JsonNode concat(JsonNode left, JsonNode right) {
        return left instanceof ObjectNode first && right instanceof ObjectNode second
                ? first.setAll(second)
                : asArray(left).addAll(asArray(right));
    }

    static JsonNode container(Arguments a) {
        JsonNode document = a.json(0);
        if (document.isValueNode()) {
            throw Errors.invalidParameter("cannot change a part of a scalar");
        }
        return document;
    }

    private static Datum without(JsonNode container, Set<String> names) {
        return Jsonb.toDatum(
                container instanceof ObjectNode object
                        ? object.remove(names)
                        : asArray(container).removeIf(e -> e.isTextual() && names.contains(e.textValue())));
    }

    private static Datum withoutElement(Arguments a) {
        if (!(container(a) instanceof ArrayNode array)) {
            throw Errors.invalidParameter("cannot delete from object using integer index");
        }
        array.remove(a.integer(1) < 0 ? array.size() + a.integer(1) : a.integer(1));
        return Jsonb.toDatum(array);
    }
}
