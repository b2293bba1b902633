package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.ArrayValues;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Builds one statement's comparisons, with both operands in one type and under one collation. */
final class Predicates {
    private final Coercion coercion;
    private final Conventions conventions;

    Predicates(Coercion coercion, Conventions conventions) {
        this.coercion = coercion;
        this.conventions = conventions;
    }

    Expr compare(Comparison operator, Expr left, Expr right) {
        String symbol = operator.isStrict() ? operator.symbol() : "=";
        List<SqlType> types = Comparisons.operandTypes(symbol, left.type(), right.type());
        SqlType leftType = conventions.withDetailOf(types.get(0), List.of(left, right));
        SqlType rightType = conventions.withDetailOf(types.get(1), List.of(left, right));
        List<Expr> plain = List.of(comparand(left, leftType, rightType), comparand(right, rightType, leftType));
        List<Expr> aligned = Exactness.checked(symbol, conventions.align(plain));
        // Deterministic collations agree on what is equal, and a bare column is what planners look for.
        boolean bare = !operator.isInequality()
                && Stream.concat(plain.stream(), aligned.stream())
                        .allMatch(operand -> operand.type().collation().deterministic()
                                && operand.type().scalar().detail() == null);
        List<Expr> operands = bare ? plain : aligned;
        return Evaluator.foldNode(new Expr.Compare(operator, operands.get(0), operands.get(1)));
    }

    /** {@code operand IN (items)}. */
    Expr in(Expr operand, List<Expr> items) {
        // As in PostgreSQL, several items that read no column are first given one type, if they have one.
        Predicate<Expr> readsNoColumn = item -> Exprs.columns(item).isEmpty();
        List<Expr> pooled = Stream.concat(Stream.of(operand), items.stream().filter(readsNoColumn))
                .toList();
        SqlType common = pooled.size() > 2
                ? CastRules.commonType(pooled.stream().map(Expr::type).toList())
                : null;
        return Exprs.or(items.stream()
                .map(item -> common != null && readsNoColumn.test(item)
                        ? coercion.argument(item, conventions.withDetailOf(common.withoutModifier(), pooled))
                        : item)
                .map(item -> compare(Comparison.EQUAL, operand, item))
                .toList());
    }

    /** {@code left symbol ANY (array)}, or {@code ALL}. */
    Expr quantified(String symbol, boolean all, Expr left, Expr array) {
        if (!array.type().isArray() && array.type().kind() != TypeKind.UNKNOWN) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        SqlType element = array.type().isArray() ? array.type().elementType() : SqlType.UNKNOWN;
        String test = CitextCalls.operator(symbol, left.type());
        List<SqlType> types = testOperandTypes(test, left.type(), element);
        List<SqlType> wanted = List.of(types.get(0), types.get(1).array());
        List<Expr> given =
                Comparison.ofSymbol(test) != null && types.get(0).kind().category() == 'D'
                        ? List.of(widened(left, wanted.get(0)), widened(array, wanted.get(1)))
                        : List.of(left, array);
        List<Expr> operands = Exactness.checked(test, coercion.arguments(given, wanted));
        List<Expr> arguments = List.of(Exprs.text(test), operands.get(0), operands.get(1));
        return Evaluator.foldNode(new Expr.Call(all ? Builtins.ALL : Builtins.ANY, arguments, SqlType.BOOLEAN));
    }

    Expr nullIf(Expr value, Expr other) {
        List<SqlType> types = Comparisons.operandTypes("=", value.type(), other.type());
        List<Expr> operands = coercion.arguments(List.of(value, other), types);
        Expr result = operands.getFirst();
        Expr.When equal =
                new Expr.When(compare(Comparison.EQUAL, result, operands.getLast()), Exprs.nullOf(result.type()));
        return Evaluator.foldNode(new Expr.Case(List.of(equal), result, result.type()));
    }

    private Expr comparand(Expr operand, SqlType own, SqlType other) {
        // A varchar already has the representation of text, and a bare column is what planners look for.
        boolean isText = operand.type().kind() == TypeKind.VARCHAR && own.kind() == TypeKind.TEXT;
        return isText ? operand : widened(coercion.argument(operand, own), Comparisons.meetingType(own, other));
    }

    /** The operand in the type that it is compared in. A date or timestamp may lie outside the range of that. */
    private Expr widened(Expr operand, SqlType type) {
        TypeKind to = type.scalar().kind();
        Expr value = operand;
        if (value.type().scalar().kind() == TypeKind.DATE && to != TypeKind.DATE) {
            value = conversion(Builtins.COMPARED_TIMESTAMP, value, SqlType.TIMESTAMP);
        }
        if (value.type().scalar().kind() == TypeKind.TIMESTAMP
                && to == TypeKind.TIMESTAMPTZ
                && conventions.zone() != null) {
            value = conversion(Builtins.COMPARED_INSTANT, value, SqlType.TIMESTAMPTZ);
        }
        return coercion.argument(value, type);
    }

    private Expr conversion(String name, Expr operand, SqlType scalar) {
        SqlType type = operand.type().isArray() ? scalar.array() : scalar;
        return coercion.folded(coercion.inZone(new Expr.Call(name, List.of(operand), type)));
    }

    /** The operands' types for an operator under ANY or ALL. */
    private static List<SqlType> testOperandTypes(String symbol, SqlType left, SqlType element) {
        if (left.isArray()) {
            throw ArrayValues.multidimensional();
        }
        if (Comparison.ofSymbol(symbol) != null) {
            List<SqlType> types = Comparisons.operandTypes(symbol, left, element);
            return List.of(
                    Comparisons.meetingType(types.get(0), types.get(1)),
                    Comparisons.meetingType(types.get(1), types.get(0)));
        }
        Overloads.Choice choice = Overloads.choose(symbol, Builtins.signatures(symbol), List.of(left, element));
        if (!choice.result().equals(SqlType.BOOLEAN)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        return choice.parameters();
    }
}
