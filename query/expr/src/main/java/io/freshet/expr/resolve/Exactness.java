package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collation;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.AggregateParts;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.FollowedTypeFunctions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses the calls whose answers would depend on a type or a collation that Freshet doesn't reproduce. */
final class Exactness {
    /** These only move values about or write them out, whatever their type. */
    private static final Set<String> CARRYING = Set.of(
            Builtins.ARRAY,
            Builtins.SUBSCRIPT,
            Builtins.SLICE,
            AggregateParts.ROW_BYTES,
            FollowedTypeFunctions.NULL_FIELDS,
            "$unnest",
            "$generate_subscripts",
            "cardinality",
            "array_length",
            "array_lower",
            "array_upper",
            "array_ndims",
            "array_dims",
            "array_cat",
            "array_append",
            "array_prepend",
            "array_reverse",
            "array_to_string",
            "concat",
            "concat_ws",
            "format",
            "quote_literal",
            "quote_nullable",
            "num_nulls",
            "num_nonnulls",
            "count",
            "array_agg",
            "any_value");

    private static final Set<String> EQUATING = Set.of(
            "@>",
            "<@",
            "&&",
            "array_position",
            "array_positions",
            "array_remove",
            "array_replace",
            "~~",
            "!~~",
            "position",
            "strpos",
            "replace",
            "split_part",
            "string_to_array");
    private static final Set<String> ORDERING =
            Set.of("<", "<=", ">", ">=", "greatest", "least", "min", "max", "array_sort", "width_bucket");
    private static final Set<String> SEARCHING =
            Set.of("~~", "!~~", "strpos", "position", "replace", "split_part", "string_to_array", "string_to_table");
    private static final Set<String> CASING = Set.of("lower", "upper", "initcap", "casefold");
    private static final Set<TypeKind> CAST_FROM_XML = Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BPCHAR);
    private static final Pattern REGULAR_EXPRESSION = Pattern.compile("!?~\\*?|\\$?regexp_.*");

    private Exactness() {}

    /** Before an overload is chosen, since PostgreSQL may have one for a type of which we know nothing. */
    static void checkTypes(String name, List<Expr> arguments) {
        if (name.equals("quote_literal") || name.equals("quote_nullable")) {
            arguments.forEach(argument -> checkCast(argument.type(), SqlType.TEXT));
        }
        if (onlyCarries(name, arguments)) {
            return;
        }
        for (Expr argument : arguments) {
            if (argument.type().scalar().kind() == TypeKind.OPAQUE) {
                throw argument.type().refusal(ORDERING.contains(name) ? "ordering" : "computing on");
            }
        }
    }

    static boolean onlyCarries(String name, List<Expr> arguments) {
        boolean ofArrays =
                arguments.stream().anyMatch(argument -> argument.type().isArray());
        return CARRYING.contains(name) || (ofArrays && (name.equals("||") || EQUATING.contains(name)));
    }

    /** PostgreSQL's cast of {@code xml} gives the stored text, with a declaration that the server never sends. */
    static void checkCast(SqlType from, SqlType to) {
        if (from.isArray() == to.isArray()
                && from.scalar().detail() instanceof TypeDetail.Opaque type
                && type.schema().equals("pg_catalog")
                && type.name().equals("xml")
                && CAST_FROM_XML.contains(to.scalar().kind())) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "casting xml to " + to.scalar().withoutModifier()
                            + " is not supported, since PostgreSQL does not send"
                            + " a document's declaration: concat(value) gives its text without that");
        }
    }

    /**
     * Checks an operator, a function or an aggregate.
     *
     * @param arguments as the overload takes them, with one collation
     * @return the arguments to give it
     */
    static List<Expr> checked(String name, List<Expr> arguments) {
        if (arguments.isEmpty()) {
            return arguments;
        }
        SqlType type = arguments.getFirst().type();
        Collation collation = type.collation();
        if (ORDERING.contains(name)) {
            type.requireOrder();
            return arguments.stream().map(Exprs::ordered).toList();
        }
        if (SEARCHING.contains(name)) {
            collation.requireSearch();
        }
        if (EQUATING.contains(name) || Comparison.ofSymbol(name) != null) {
            type.requireEquality();
        } else if (CASING.contains(name)) {
            collation.requireLetters();
        } else if (name.equals("^@") || name.equals("starts_with")) {
            collation.requireDeterministic("substring searches");
        } else if (name.endsWith("~~*") || isRegularExpression(name, arguments)) {
            collation.requireDeterministic(name.endsWith("~~*") ? "ILIKE" : "regular expressions");
            collation.requireLetters();
        }
        return arguments;
    }

    private static boolean isRegularExpression(String name, List<Expr> arguments) {
        return REGULAR_EXPRESSION.matcher(name).matches()
                || (name.equals("substring") && arguments.getLast().type().isCollatable());
    }
}
