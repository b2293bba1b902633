package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.function.Builtins;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Arrays of followed types for which PostgreSQL puts something else than a comma between the elements. */
final class DelimitedArrays {
    /** No value of these types needs quotes: a box has only numbers, commas and parentheses, and PostGIS writes in hexadecimal. */
    private static final Map<String, String> DELIMITERS = Map.of("box", ";", "geometry", ":", "geography", ":");

    private static final Set<String> WRITING =
            Set.of("concat", "concat_ws", "format", "quote_literal", "quote_nullable");

    private DelimitedArrays() {}

    static boolean include(SqlType type) {
        return type.isArray()
                && type.scalar().detail() instanceof TypeDetail.Opaque element
                && element.hasOwnDelimiter() != null;
    }

    /** A function's arguments, with the text of each such array that it would write out. */
    static List<Expr> asWrittenBy(String function, List<Expr> arguments, Coercion coercion) {
        if (!WRITING.contains(function)) {
            return arguments;
        }
        return arguments.stream()
                .map(each -> include(each.type()) ? coercion.cast(each, SqlType.TEXT, CastContext.EXPLICIT) : each)
                .toList();
    }

    static Expr textOf(Expr array) {
        String delimiter = array.type().scalar().detail() instanceof TypeDetail.Opaque element
                ? DELIMITERS.get(element.name())
                : null;
        if (delimiter == null) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the text of an array of " + array.type().scalar() + " is not supported: use array_to_string");
        }
        Expr elements = call("array_to_string", array, Exprs.text(delimiter), Exprs.text("NULL"));
        return call("||", call("||", Exprs.text("{"), elements), Exprs.text("}"));
    }

    private static Expr call(String function, Expr... arguments) {
        return new Expr.Call(Builtins.nameInPlans(function, List.of(arguments)), List.of(arguments), SqlType.TEXT);
    }
}
