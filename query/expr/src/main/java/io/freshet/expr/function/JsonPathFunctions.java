package io.freshet.expr.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.jsonpath.PathQuery;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Jsonb;
import java.util.List;
import java.util.function.BiFunction;

/** The functions and operators that run a JSON path. */
final class JsonPathFunctions {
    private static final List<String> OPTIONS = List.of("", ", jsonb", ", jsonb, bool");
    private static final JsonNode NO_VARIABLES = JsonNodeFactory.instance.objectNode();

    private JsonPathFunctions() {}

    static void define(Library library) {
        library.strict("@?(jsonb, jsonpath) bool", a -> query(a).exists(input(a, true)));
        library.strict("@@(jsonb, jsonpath) bool", a -> query(a).match(input(a, true)));
        define(library, "jsonb_path_exists(#) bool", PathQuery::exists);
        define(library, "jsonb_path_match(#) bool", PathQuery::match);
        define(
                library,
                "jsonb_path_query_array(#) jsonb",
                (query, input) ->
                        Jsonb.toDatum(JsonNodeFactory.instance.arrayNode().addAll(query.items(input))));
        define(
                library,
                "jsonb_path_query_first(#) jsonb",
                (query, input) -> query.items(input).stream()
                        .findFirst()
                        .map(Jsonb::toDatum)
                        .orElse(Datum.NULL));
        define(library, "$jsonb_path_query(#) jsonb[]", (query, input) -> {
            RowBuilder values = new RowBuilder();
            query.items(input)
                    .forEach(item -> Errors.checkGrowth(
                            values.length(), Jsonb.toDatum(item).addTo(values).length()));
            return Datum.of(values.toBytes());
        });
    }

    private static void define(Library library, String template, BiFunction<PathQuery, PathQuery.Input, Datum> body) {
        library.strict(
                template.replace("#", "jsonb, jsonpath#"),
                OPTIONS,
                a -> body.apply(query(a), input(a, a.count() > 3 && a.bool(3))));
    }

    private static PathQuery query(Arguments a) {
        return a.remembered(a.text(1), text -> new PathQuery(text, a.type(0).databaseCollation()));
    }

    private static PathQuery.Input input(Arguments a, boolean silent) {
        return new PathQuery.Input(a.json(0), a.count() > 2 ? a.json(2) : NO_VARIABLES, silent, a.effort());
    }
}
