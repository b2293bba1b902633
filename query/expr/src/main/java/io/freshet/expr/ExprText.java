package io.freshet.expr;

import io.freshet.core.SqlError;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.value.ValueType;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes an expression for people to read. Only its bound form is kept, so it may not be spelled as it was written. */
public final class ExprText {
    private static final Set<String> UNSEEN =
            Set.of(Exprs.KEY, Exprs.ORDERED, Builtins.COMPARED_TIMESTAMP, Builtins.COMPARED_INSTANT);

    private final List<String> columns;

    private final boolean isExact;

    private ExprText(List<String> columns, boolean isExact) {
        this.isExact = isExact;
        this.columns = columns;
    }

    /** The text of an expression over columns with these names. */
    public static String of(Expr expr, List<String> columns) {
        return new ExprText(columns, false).text(expr);
    }

    /** An expression that reads no column, with every cast and call, so that SQL reads it as the same. */
    public static String exact(Expr expr) {
        return new ExprText(List.of(), true).text(expr);
    }

    private String text(Expr expr) {
        return switch (expr) {
            case Expr.Column column -> columns.get(column.index());
            case Expr.Literal literal
            when isExact
                    && literal.type().kind() != TypeKind.INT4
                    && !literal(literal).contains("::") ->
                literal(literal) + "::" + literal.type().withoutModifier().toSql();
            // Only an explicit cast may cut a value short.
            case Expr.Cast(Expr operand, SqlType type, boolean cuts)
            when isExact -> "CAST(" + text(operand) + " AS " + (cuts ? type : type.withoutModifier()).toSql() + ")";
            case Expr.Call call
            when isExact && Character.isJavaIdentifierStart(call.name().charAt(0)) && !UNSEEN.contains(call.name()) ->
                Identifiers.quote(call.name()) + list(call, ", ");
            case Expr.Literal literal -> literal(literal);
            case Expr.Param param -> "$" + (param.index() + 1);
            case Expr.Now _ -> "now()";
            case Expr.Cast cast -> text(cast.operand());
            case Expr.Call call
            when UNSEEN.contains(call.name()) -> text(call.arguments().getFirst());
            case Expr.Call call
            when call.arguments().size() == 2
                    && !Character.isJavaIdentifierStart(call.name().charAt(0)) -> infix(call, call.name());
            case Expr.Call call -> call.name() + list(call, ", ");
            case Expr.Compare compare -> infix(compare, compare.operator().symbol());
            case Expr.And and -> infix(and, "AND");
            case Expr.Or or -> infix(or, "OR");
            case Expr.Not not -> "NOT " + text(not.operand());
            case Expr.IsNull test -> "(" + text(test.operand()) + " IS NULL)";
            case Expr.Coalesce coalesce -> "COALESCE" + list(coalesce, ", ");
            case Expr.Case choice ->
                choice.branches().stream()
                        .map(branch -> "WHEN " + text(branch.condition()) + " THEN " + text(branch.result()))
                        .collect(Collectors.joining(" ", "CASE ", " ELSE " + text(choice.otherwise()) + " END"));
        };
    }

    private String infix(Expr expr, String operator) {
        return list(expr, " " + operator + " ");
    }

    private String list(Expr expr, String separator) {
        return expr.children().stream().map(this::text).collect(Collectors.joining(separator, "(", ")"));
    }

    private static String literal(Expr.Literal literal) {
        if (literal.value().isNull()) {
            return "NULL";
        }
        if (literal.value() instanceof Datum.Failure(SqlError error)) {
            return Serial.isNext(literal.value())
                    ? "nextval('" + String.valueOf(error.detail()).replace("'", "''") + "'::regclass)"
                    : "error('" + error.message() + "')";
        }
        if (literal.type().kind() == TypeKind.BOOLEAN) {
            return Boolean.toString(literal.value().word() != 0);
        }
        String text = ValueType.of(literal.type()).format(literal.value());
        return literal.type().kind().category() == 'N' && text.matches("[\\d.]+")
                ? text
                : Identifiers.literal(text) + "::"
                        + literal.type().withoutModifier().toSql();
    }
}
