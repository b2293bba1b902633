package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to {@code /live}.
 *
 * @param queries in the order of their names
 */
record LiveBody(SortedMap<String, Item> queries, @Nullable String after) {
    private static final int MOST_QUERIES = 32;

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    /** @param key the columns that tell its rows apart; none if the client goes by their places */
    record Item(String sql, List<JsonNode> params, List<String> key) {
        /** Each is read as the text of its type, as a driver's would be. */
        List<Datum> values(List<SqlType> types, @Nullable String zone) {
            if (types.size() != params.size()) {
                throw bad("the query has " + types.size() + " parameters, but " + params.size() + " are given");
            }
            return IntStream.range(0, types.size())
                    .mapToObj(i -> valueOf(params.get(i), types.get(i), zone))
                    .toList();
        }
    }

    static LiveBody parse(byte[] bytes) {
        JsonNode body;
        try {
            body = JSON.readTree(bytes);
        } catch (IOException e) {
            throw bad("the body is not JSON: "
                    + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage()));
        }
        requireObject(body, "the body", Set.of("queries", "after"));
        JsonNode queries = body.path("queries");
        if (!queries.isObject() || queries.isEmpty() || queries.size() > MOST_QUERIES) {
            throw bad("\"queries\" must be an object with 1 to " + MOST_QUERIES + " queries");
        }
        SortedMap<String, Item> items = new TreeMap<>();
        queries.forEachEntry((name, query) -> {
            requireObject(query, "query \"" + name + "\"", Set.of("sql", "params", "key"));
            items.put(
                    name,
                    new Item(
                            text(query.path("sql"), "sql"),
                            list(query.path("params"), "params"),
                            list(query.path("key"), "key").stream()
                                    .map(column -> text(column, "key"))
                                    .toList()));
        });
        return new LiveBody(items, body.hasNonNull("after") ? text(body.get("after"), "after") : null);
    }

    private static void requireObject(JsonNode node, String what, Set<String> fields) {
        if (!node.isObject()) {
            throw bad(what + " must be a JSON object");
        }
        node.forEachEntry((field, _) -> {
            if (!fields.contains(field)) {
                throw bad(what + " has the unknown field \"" + field + "\"");
            }
        });
    }

    private static String text(JsonNode node, String field) {
        if (!node.isTextual()) {
            throw bad("\"" + field + "\" needs a string");
        }
        return node.textValue();
    }

    private static List<JsonNode> list(JsonNode node, String field) {
        if (!node.isArray() && !node.isMissingNode() && !node.isNull()) {
            throw bad("\"" + field + "\" must be an array");
        }
        return node.valueStream().toList();
    }

    private static Datum valueOf(JsonNode value, SqlType type, @Nullable String zone) {
        if (value.isNull()) {
            return Datum.NULL;
        }
        if (value.isArray() && type.isArray()) {
            return ArrayValues.of(value.valueStream()
                    .map(element -> valueOf(element, type.elementType(), zone))
                    .toList());
        }
        byte[] text = (value.isTextual() ? value.textValue() : value.toString()).getBytes(UTF_8);
        SqlType zoned = type.inZone(zone);
        return Spellings.read(zoned, ValueType.of(zoned), text, 0, text.length);
    }

    static HttpFailure bad(String message) {
        return new HttpFailure(HttpResponseStatus.BAD_REQUEST, SqlState.INVALID_PARAMETER_VALUE, message);
    }
}
