package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code json_to_record} and its like, written as a query over the fields of each object. */
final class JsonRecords {
    private static final Pattern FUNCTION = Pattern.compile("(jsonb?)_to_record(set)?");

    private JsonRecords() {}

    /** Binds a function that has a column definition list. */
    static Input bind(From.TableFunction call, Context context, Scope scope) {
        Matcher function = FUNCTION.matcher(call.name().name());
        From.Alias alias = call.alias();
        if (!function.matches() || call.withOrdinality() || call.arguments().size() != 1 || alias == null) {
            throw SqlException.unsupported("a column definition list for " + call.name() + "()");
        }
        Relations.requireDistinct(alias.columns());
        Resolver resolver = context.resolver;
        String json = function.group(1);
        Input objects = new TableFunctions(context, scope)
                .bind(
                        function.group(2) != null
                                ? rowsOf(json + "_array_elements", call.arguments())
                                : rowsOf(json, call.arguments()));
        Expr object = objects.names().fields().getFirst().value();
        Expr notObject =
                resolver.operator("<>", resolver.function(json + "_typeof", List.of(object)), Exprs.text("object"));
        Expr failure =
                Resolver.raise(SqlState.INVALID_PARAMETER_VALUE, call.name() + " needs objects", SqlType.BOOLEAN);
        List<Expr> values = new ArrayList<>();
        for (String column : alias.columns()) {
            TypeName written = call.types().get(values.size());
            SqlType type = context.databases.type(written);
            context.transcript.type(written, type);
            values.add(field(object, column, type, resolver));
        }
        Rel rows = objects.rel().filter(Conditions.choose(notObject, failure, Exprs.TRUE, SqlType.BOOLEAN));
        return Selection.ordered(rows, Field.zip(alias.columns(), values), objects.order())
                .toInput(context, alias.name());
    }

    private static From.TableFunction rowsOf(String function, List<Expression> arguments) {
        return new From.TableFunction(new Name(null, function), arguments, false, null, List.of());
    }

    /** A field is read from its text, as a value that is stored is. */
    private static Expr field(Expr object, String name, SqlType type, Resolver resolver) {
        Expr text = resolver.operator("->>", object, Exprs.text(name));
        if (!isJson(type.scalar())) {
            Expr value =
                    type.isArray() ? texts(resolver.operator("->", object, Exprs.text(name)), text, resolver) : text;
            return resolver.cast(value, type, type.isCollatable() ? CastContext.ASSIGNMENT : CastContext.EXPLICIT);
        }
        if (type.isArray()) {
            throw SqlException.unsupported("an array of JSON in a column definition list");
        }
        Expr document = resolver.cast(resolver.operator("->", object, Exprs.text(name)), type, CastContext.EXPLICIT);
        return Conditions.choose(Conditions.isNotNull(text), document, Exprs.nullOf(document.type()), document.type());
    }

    private static boolean isJson(SqlType type) {
        return type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
    }

    /** A JSON array's elements, or those of a string that spells an array. */
    private static Expr texts(Expr field, Expr text, Resolver resolver) {
        String json = field.type().kind().catalogName();
        Expr spelled = resolver.cast(text, SqlType.TEXT.array(), CastContext.EXPLICIT);
        Expr kind = resolver.function(json + "_typeof", List.of(field));
        Expr nests = resolver.operator(
                "@?",
                resolver.cast(field, SqlType.JSONB, CastContext.EXPLICIT),
                Exprs.unknown("strict $[*] ? (@.type() == \"array\")"));
        return resolver.caseWhen(
                List.of(
                        new Expr.When(
                                resolver.operator("=", kind, Exprs.text("object")),
                                Resolver.raise(
                                        SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array", spelled.type())),
                        new Expr.When(resolver.operator("<>", kind, Exprs.text("array")), spelled),
                        new Expr.When(
                                nests,
                                Resolver.raise(
                                        SqlState.FEATURE_NOT_SUPPORTED,
                                        "arrays with several dimensions are not supported",
                                        spelled.type()))),
                resolver.function("$" + json + "_array_elements_text", List.of(field)));
    }
}
