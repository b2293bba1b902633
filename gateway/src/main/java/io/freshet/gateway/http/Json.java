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

    /** Opens an object that holds a frontier and then an array. */
    static StringBuilder openRows(Frontier frontier, String array, StringBuilder out) {
        JsonText.appendString(frontier.toString(), out.append("{\"frontier\":"));
        return out.append(",\"").append(array).append("\":[");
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
