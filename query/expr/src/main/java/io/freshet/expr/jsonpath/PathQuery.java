package io.freshet.expr.jsonpath;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.regex.Regex;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.JsonPath;
import io.freshet.expr.value.JsonPath.LikeRegex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A path that is ready to run. Threads may share it. */
public final class PathQuery {
    /** If it is silent, a document that doesn't fit the path is no error. */
    public record Input(JsonNode document, JsonNode variables, boolean silent, Effort.Tab effort) {
        public Input {
            if (!variables.isObject()) {
                throw Errors.invalidParameter("\"vars\" argument is not an object");
            }
        }
    }

    private final JsonPath path;
    private final Collation collation;
    private final Map<List<String>, Regex> regexes = new ConcurrentHashMap<>();

    /** The collation is that of the documents' database, and says what letters are. */
    public PathQuery(String text, Collation collation) {
        this.path = JsonPath.parse(text);
        this.collation = collation;
    }

    /** If it is silent, those that came before a misfit. */
    public List<JsonNode> items(Input input) {
        return found(input).stream().map(PathQuery::asJson).toList();
    }

    public Datum exists(Input input) {
        try {
            return Datum.of(walk(input).exists(path.root()));
        } catch (Misfit misfit) {
            return suppressed(misfit, input);
        }
    }

    public Datum match(Input input) {
        List<JsonNode> items = found(input);
        if (items.size() != 1
                || !(items.getFirst().isBoolean() || items.getFirst().isNull())) {
            return suppressed(
                    new Misfit(SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected"), input);
        }
        return items.getFirst().isNull()
                ? Datum.NULL
                : Datum.of(items.getFirst().booleanValue());
    }

    private List<JsonNode> found(Input input) {
        List<JsonNode> items = new ArrayList<>();
        try {
            Walk walk = walk(input);
            walk.emit(path.root(), walk.into(items));
        } catch (Misfit misfit) {
            suppressed(misfit, input);
        }
        return items;
    }

    private Walk walk(Input input) {
        return new Walk(this, input);
    }

    private static Datum suppressed(Misfit misfit, Input input) {
        if (!input.silent()) {
            throw misfit.error;
        }
        return Datum.NULL;
    }

    private static JsonNode asJson(JsonNode item) {
        if (item.has("id")) {
            Walk.known(item.get("id"));
        }
        return item.isPojo() ? TextNode.valueOf(Moment.of(item).text()) : item;
    }

    boolean isStrict() {
        return path.strict();
    }

    Regex regex(LikeRegex like) {
        return regexes.computeIfAbsent(List.of(like.pattern(), like.flags()), _ -> {
            collation.requireLetters();
            return like.compile(Alphabet.of(collation));
        });
    }
}
