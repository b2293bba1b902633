package io.freshet.gateway.auth;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a token that has been checked says of its bearer. Nothing else makes one, so no client can set a claim. */
public final class Claims {
    private final JsonNode json;

    Claims(JsonNode json) {
        this.json = json;
    }

    /** A string as it is, any other value as JSON, and null if there is no such claim. */
    public @Nullable String text(String name) {
        return textOf(json.path(name));
    }

    /** The elements of an array, or a single value, as {@link #text} gives them. There are none if there is no such claim. */
    public List<String> values(String name) {
        JsonNode value = json.path(name);
        return (value.isArray() ? value.valueStream() : Stream.of(value))
                .map(Claims::textOf)
                .filter(Objects::nonNull)
                .toList();
    }

    public String toJson() {
        return json.toString();
    }

    private static @Nullable String textOf(JsonNode value) {
        return value.isMissingNode() || value.isNull()
                ? null
                : value.isTextual() ? value.textValue() : value.toString();
    }
}
