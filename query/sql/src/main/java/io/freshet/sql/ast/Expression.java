package io.freshet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value expression. Forms that PostgreSQL defines in terms of others, such as LIKE, EXTRACT and AT TIME ZONE, appear
 * as the operators and calls that they stand for.
 */
public sealed interface Expression {
    record ColumnName(List<String> qualifier, String name) implements Expression {}

    /** {@code *} or {@code t.*}. */
    record Star(List<String> qualifier) implements Expression {}

    /** A number in decimal digits, with its sign. */
    record Numeral(String digits) implements Expression {}

    record Text(String value) implements Expression {}

    record Truth(boolean value) implements Expression {}

    record Null() implements Expression {}

    /** The keyword DEFAULT in place of a value. */
    record Default() implements Expression {}

    /** {@code $number}, from 1. */
    record Parameter(int number) implements Expression {}

    /** A prefix operator with one operand or an infix operator with two. */
    record Operator(String symbol, List<Expression> operands) implements Expression {}

    record And(List<Expression> terms) implements Expression {}

    record Or(List<Expression> terms) implements Expression {}

    /** It is {@code fused} if it stands within the test, as in {@code NOT IN} and {@code IS NOT TRUE}. */
    record Not(Expression operand, boolean fused) implements Expression {}

    record IsNull(Expression operand, boolean negated) implements Expression {}

    /** IS TRUE, IS FALSE, or with a null {@code value} IS UNKNOWN. */
    record IsTruth(Expression operand, @Nullable Boolean value) implements Expression {}

    record IsDistinct(Expression left, Expression right) implements Expression {}

    record Between(Expression operand, Expression low, Expression high, boolean symmetric) implements Expression {}

    record InList(Expression operand, List<Expression> items) implements Expression {}

    /** {@code left symbol ANY (query)} or ALL. IN is {@code = ANY}. */
    record QuantifiedQuery(Expression left, String symbol, boolean all, Query query) implements Expression {}

    record QuantifiedArray(Expression left, String symbol, boolean all, Expression array) implements Expression {}

    record Exists(Query query) implements Expression {}

    record Subquery(Query query) implements Expression {}

    record Case(
            @Nullable Expression operand,
            List<When> branches,
            @Nullable Expression otherwise) implements Expression {}

    record When(Expression condition, Expression result) {}

    record Cast(Expression operand, TypeName type) implements Expression {}

    record Collate(Expression operand, String collation) implements Expression {}

    record Row(List<Expression> fields) implements Expression {}

    /** {@code (row).name}, or with a null name {@code (row).*}. */
    record FieldOf(Expression row, @Nullable String name) implements Expression {}

    record Array(List<Expression> elements) implements Expression {}

    record ArrayOf(Query query) implements Expression {}

    record Subscript(Expression array, List<Expression> indexes) implements Expression {}

    record Slice(Expression array, Expression first, Expression last) implements Expression {}

    /** A call of a function, aggregate or window function. */
    record Call(Name function, List<Expression> arguments, CallOptions options) implements Expression {
        public static Call of(String name, List<Expression> arguments) {
            return new Call(new Name(null, name), arguments, CallOptions.NONE);
        }
    }

    /**
     * The clauses that only an aggregate or window function may have.
     *
     * @param withinGroup whether {@code order} was written as WITHIN GROUP
     */
    record CallOptions(
            boolean star,
            boolean distinct,
            List<OrderItem> order,
            boolean withinGroup,
            @Nullable Expression filter,
            @Nullable WindowSpec over) {
        public static final CallOptions NONE = new CallOptions(false, false, List.of(), false, null, null);
    }
}
