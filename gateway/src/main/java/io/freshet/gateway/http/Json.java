package io.freshet.gateway.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.Frontier;
import io.freshet.expr.value.JsonText;

/** Small pieces of JSON. */
final class Json {
    private Json() {}

    static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Opens an object that holds a frontier and then an array. */
    static StringBuilder openRows(Frontier frontier, String array, StringBuilder out) {
        JsonText.appendString(frontier.toString(), out.append("{\"frontier\":"));
        return out.append(",\"").append(array).append("\":[");
    }
}
