package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Signature;
import java.util.List;
import java.util.stream.Stream;

/** The pairs of types that can be compared, and the types in which they are. */
final class Comparisons {
    private static final List<List<String>> FAMILIES = List.of(
            List.of("int2", "int4", "int8"),
            List.of("float4", "float8"),
            List.of("date", "timestamp", "timestamptz"),
            List.of("name", "text"));
    private static final List<String> LONERS = List.of(
            "bool",
            "numeric",
            "oid",
            "bpchar",
            "\"char\"",
            "time",
            "interval",
            "uuid",
            "bytea",
            "jsonb",
            "anyarray",
            "anyenum",
            "xid8",
            "money",
            "inet",
            "citext",
            "int4range",
            "int8range",
            "numrange",
            "daterange",
            "tsrange",
            "tstzrange");
    private static final List<Signature> SIGNATURES = Stream.concat(
                    FAMILIES.stream(), LONERS.stream().map(List::of))
            .flatMap(family ->
                    family.stream().flatMap(left -> family.stream().map(right -> "(" + left + ", " + right + ") bool")))
            .map(Signature::parse)
            .toList();

    private Comparisons() {}

    /** The types to cast the two operands to, which share a representation. */
    static List<SqlType> operandTypes(String symbol, SqlType left, SqlType right) {
        if (left.kind() == right.kind()
                && (left.kind().isPlainWord() || left.kind() == TypeKind.TEXT || left.kind() == TypeKind.ACLITEM)) {
            // By far the commonest case, and a long IN list asks for each item.
            return List.of(left.withoutModifier(), right.withoutModifier());
        }
        for (SqlType type : List.of(left, right)) {
            if (type.scalar().kind() == TypeKind.OPAQUE) {
                if (!type.isComparable() || !left.isSameType(right)) {
                    throw type.refusal("comparing");
                }
                return List.of(left, right);
            }
        }
        if (left.kind() == TypeKind.TEXT && right.kind() == TypeKind.UNKNOWN) {
            return List.of(SqlType.TEXT, SqlType.TEXT);
        }
        if (left.isArray() && right.isArray() && !(left.isComparable() && right.isComparable())) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "could not identify an equality operator for type "
                            + (left.isComparable() ? right : left).scalar());
        }
        boolean comparable = left.isComparable() && right.isComparable();
        return Overloads.choose(symbol, comparable ? SIGNATURES : List.of(), List.of(left, right))
                .parameters();
    }

    /** The type in which a value of {@code own} is compared with one of {@code other}, once both are resolved. */
    static SqlType meetingType(SqlType own, SqlType other) {
        if (own.kind().isInteger() || own.kind().isString()) {
            return own;
        }
        return CastRules.isImplicit(own, other) ? other : own;
    }
}
