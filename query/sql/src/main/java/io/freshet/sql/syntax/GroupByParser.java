package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** GROUP BY, with ROLLUP, CUBE and GROUPING SETS multiplied out into a list of sets. */
final class GroupByParser {
    private static final int MAX_SETS = 4096;

    private final Tokens in;
    private final ExpressionParser expressions;

    GroupByParser(Tokens in, ExpressionParser expressions) {
        this.in = in;
        this.expressions = expressions;
    }

    Query.GroupBy groupBy() {
        boolean distinct = !in.accept("all") && in.accept("distinct");
        List<List<Expression>> sets = List.of(List.of());
        do {
            sets = product(sets, element());
        } while (in.accept(","));
        return new Query.GroupBy(sets, distinct);
    }

    private List<List<Expression>> element() {
        int outer = in.enter(1);
        List<List<Expression>> sets = new ArrayList<>();
        if (in.accept("(", ")")) {
            sets.add(List.of());
        } else if (in.accept("grouping", "sets")) {
            in.parenthesizedList(this::element).forEach(sets::addAll);
        } else if (in.sees("rollup", "(") && in.accept("rollup")) {
            sets.add(List.of());
            for (List<Expression> unit : in.parenthesizedList(this::unit)) {
                checkCount(sets.size() + 1L);
                sets.addFirst(concat(sets.getFirst(), unit));
            }
        } else if (in.sees("cube", "(") && in.accept("cube")) {
            sets.add(List.of());
            for (List<Expression> unit : in.parenthesizedList(this::unit)) {
                sets = product(sets, List.of(unit, List.of()));
            }
        } else {
            sets.add(unit());
        }
        in.leave(outer);
        return sets;
    }

    private List<Expression> unit() {
        Expression value = expressions.expression();
        return value instanceof Expression.Row(List<Expression> fields) ? fields : List.of(value);
    }

    private static List<List<Expression>> product(List<List<Expression>> left, List<List<Expression>> right) {
        checkCount((long) left.size() * right.size());
        List<List<Expression>> sets = new ArrayList<>();
        left.forEach(first -> right.forEach(second -> sets.add(concat(first, second))));
        return sets;
    }

    private static List<Expression> concat(List<Expression> first, List<Expression> second) {
        if (first.size() + second.size() > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("GROUP BY");
        }
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static void checkCount(long sets) {
        if (sets > MAX_SETS) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum " + MAX_SETS + ")");
        }
    }
}
