package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import java.util.List;

/** What {@code container[index]} means for each type. */
final class Subscripts {
    private Subscripts() {}

    static Expr of(Resolver resolver, Expr container, Expr index) {
        TypeKind shape = container.type().computedAs().kind();
        if (shape == TypeKind.POINT || shape == TypeKind.BOX) {
            return Evaluator.foldNode(new Expr.Call(
                    Builtins.SUBSCRIPT,
                    List.of(Coercion.computable(container), resolver.cast(index, SqlType.INT4, CastContext.ASSIGNMENT)),
                    shape == TypeKind.POINT ? SqlType.FLOAT8 : SqlType.of(TypeKind.POINT)));
        }
        if (container.type().kind() == TypeKind.OPAQUE) {
            throw container.type().refusal("subscripting");
        }
        if (container.type().kind() == TypeKind.JSONB) {
            boolean number = Resolver.canCast(index.type(), SqlType.INT4, CastContext.IMPLICIT);
            if (!number && !Resolver.canCast(index.type(), SqlType.TEXT, CastContext.IMPLICIT)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH, "subscript type " + index.type() + " is not supported");
            }
            return resolver.operator(
                    "#>", container, resolver.array(List.of(resolver.cast(index, SqlType.TEXT, CastContext.EXPLICIT))));
        }
        if (container.type().kind() == TypeKind.NAME) {
            return Evaluator.foldNode(new Expr.Call(
                    Builtins.SUBSCRIPT,
                    List.of(container, resolver.assign(index, SqlType.INT4, "subscript")),
                    SqlType.CHAR));
        }
        if (!container.type().isArray() || !Resolver.canCast(index.type(), SqlType.INT4, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH, "cannot subscript type " + container.type() + " with " + index.type());
        }
        List<Expr> arguments = List.of(
                resolver.withDefaultCollation(container), resolver.cast(index, SqlType.INT4, CastContext.ASSIGNMENT));
        return Evaluator.foldNode(new Expr.Call(
                Builtins.SUBSCRIPT, arguments, arguments.getFirst().type().elementType()));
    }
}
