package io.freshet.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.Frontier;
import io.freshet.expr.value.JsonText;

/** Small pieces of JSON. */
final class Json {
    private Json() {}

    /** Records as objects, with names in snake case and without their nulls. */
    static String write(Object value) {
        try {
            return Mapper.RECORDS.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("a record can be written as JSON", e);
        }
    }

    static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Opens an object that starts with a frontier. */
    static StringBuilder open(Frontier frontier, StringBuilder out) {
        JsonText.appendString(frontier.toString(), out.append("{\"frontier\":"));
        return out;
    }

    /** Opens an array as that object's next field. */
    static StringBuilder openArray(String name, StringBuilder out) {
        return out.append(",\"").append(name).append("\":[");
    }

    /** Loaded only when the console is first opened. */
    private static final class Mapper {
        static final JsonMapper RECORDS = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
                .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
                .build();
    }
}
