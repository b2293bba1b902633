package io.freshet.gateway.system;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the catalogs say of types and of columns' defaults. */
final class Types {
    static final List<SqlType> ALL = Stream.of(TypeKind.values())
            .filter(kind -> kind.arrayOid() != 0)
            .map(SqlType::of)
            .flatMap(type -> Stream.of(type, type.array()))
            .toList();

    private Types() {}

    /** {@code typname}. */
    static String name(SqlType type) {
        return type.isArray() ? "_" + name(type.elementType()) : type.kind().catalogName();
    }

    /** {@code typstorage}. */
    static char storage(SqlType type) {
        return type.kind().length() > 0 ? 'p' : type.kind() == TypeKind.NUMERIC ? 'm' : 'x';
    }

    /** A default for people to read. Only its bound form is kept, so it may not be spelled as it was written. */
    static @Nullable String describe(@Nullable Expr expr) {
        return switch (expr) {
            case null -> null;
            case Expr.Now _ -> "now()";
            case Expr.Cast cast -> describe(cast.operand());
            case Expr.Literal literal -> literal(literal);
            case Expr.Call call
            when call.arguments().size() == 2 && !Character.isLetter(call.name().charAt(0)) ->
                call.arguments().stream()
                        .map(Types::describe)
                        .collect(Collectors.joining(" " + call.name() + " ", "(", ")"));
            case Expr.Call call ->
                call.arguments().stream()
                        .map(Types::describe)
                        .collect(Collectors.joining(", ", call.name() + "(", ")"));
            default -> "(an expression)";
        };
    }

    private static String literal(Expr.Literal literal) {
        if (literal.value().isNull()) {
            return "NULL";
        }
        if (literal.type().kind() == TypeKind.BOOLEAN) {
            return Boolean.toString(literal.value().word() != 0);
        }
        String text = ValueType.of(literal.type()).format(literal.value());
        return literal.type().kind().category() == 'N' && text.matches("[\\d.]+")
                ? text
                : "'" + text.replace("'", "''") + "'::" + literal.type().withoutModifier();
    }
}
