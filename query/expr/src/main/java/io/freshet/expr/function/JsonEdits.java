package io.freshet.expr.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.JsonText;
import io.freshet.expr.value.Jsonb;
import java.util.List;
import java.util.Map;

/** Changes {@code jsonb} at a path, and lays it out. */
final class JsonEdits {
    private static final String INDENT = "    ";

    /** What to do at the end of a path: its container, and the last step, which may find nothing there. */
    private interface Edit {
        void apply(JsonNode parent, String step);
    }

    private JsonEdits() {}

    static void define(Library library) {
        List<String> optionalFlag = List.of("", ", bool");
        library.strict("jsonb_set(jsonb, text[], jsonb#) jsonb", optionalFlag, a -> {
            boolean creates = a.count() == 3 || a.bool(3);
            return edit(a, creates, (parent, step) -> {
                if (creates || !child(parent, step).isMissingNode()) {
                    put(parent, step, a.json(2));
                }
            });
        });
        library.strict(
                "jsonb_insert(jsonb, text[], jsonb#) jsonb",
                optionalFlag,
                a -> edit(a, true, (parent, step) -> insert(parent, step, a.json(2), a.count() > 3 && a.bool(3))));
        library.strict("#- jsonb_delete_path(jsonb, text[]) jsonb", a -> edit(a, false, JsonEdits::remove));
        library.strict("jsonb_pretty(jsonb) text", a -> {
            StringBuilder out = new StringBuilder();
            pretty(a.json(0), "\n", out);
            return Datum.of(out.toString());
        });
    }

    private static Datum edit(Arguments a, boolean creates, Edit edit) {
        JsonNode document = JsonFunctions.container(a);
        List<Datum> path = document.isEmpty() && !creates ? List.of() : a.elements(1);
        JsonNode node = document;
        for (int depth = 0; depth < path.size() && !node.isMissingNode(); depth++) {
            if (path.get(depth).isNull()) {
                throw new SqlException(
                        SqlState.NULL_VALUE_NOT_ALLOWED, "path element at position " + (depth + 1) + " is null");
            }
            if (depth == path.size() - 1) {
                edit.apply(node, path.get(depth).text());
            }
            node = child(node, path.get(depth).text());
        }
        return Jsonb.toDatum(document);
    }

    private static JsonNode child(JsonNode parent, String step) {
        return parent.isArray() ? parent.path(position(parent, step)) : parent.path(step);
    }

    private static void put(JsonNode parent, String step, JsonNode value) {
        if (parent instanceof ObjectNode object) {
            object.set(step, value);
        } else if (parent instanceof ArrayNode array) {
            int at = position(array, step);
            array.remove(at);
            array.insert(at, value);
        }
    }

    private static void insert(JsonNode parent, String step, JsonNode value, boolean after) {
        if (parent instanceof ArrayNode array) {
            array.insert(position(array, step) + (after ? 1 : 0), value);
        } else if (parent.has(step)) {
            throw Errors.invalidParameter("cannot replace existing key");
        } else {
            put(parent, step, value);
        }
    }

    private static void remove(JsonNode parent, String step) {
        if (parent instanceof ObjectNode object) {
            object.remove(step);
        } else if (parent instanceof ArrayNode array) {
            array.remove(position(array, step));
        }
    }

    private static int position(JsonNode array, String step) {
        Integer index = JsonAccess.index(step);
        if (index == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
        }
        return index < 0 ? array.size() + index : index;
    }

    /** @param newline a line break and the node's own indentation */
    private static void pretty(JsonNode node, String newline, StringBuilder out) {
        if (node.isValueNode()) {
            out.append(Jsonb.toDatum(node).text());
            return;
        }
        out.append(node.isArray() ? '[' : '{');
        List<Map.Entry<String, JsonNode>> members = node.isArray()
                ? node.valueStream().map(element -> Map.entry("", element)).toList()
                : Jsonb.members(node);
        String separator = "";
        for (Map.Entry<String, JsonNode> member : members) {
            int before = out.length();
            out.append(separator).append(newline).append(INDENT);
            if (node.isObject()) {
                JsonText.appendString(member.getKey(), out);
                out.append(": ");
            }
            pretty(member.getValue(), newline + INDENT, out);
            Errors.checkGrowth(before, out.length());
            separator = ",";
        }
        out.append(newline).append(node.isArray() ? ']' : '}');
    }
}
