package io.freshet.source.execute;

import io.freshet.core.Check;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.source.state.KeyEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values that a WHERE clause allows some columns to have, when it allows only a list of them. */
final class Equalities {
    /** Lists that multiply each other beyond this are cheaper to check in a scan. */
    private static final int MAX_COMBINATIONS = 100_000;

    /** What a condition that says nothing about the columns allows. */
    private static final List<Map<Integer, Expr>> ANYTHING = List.of(Map.of());

    private final KeyEncoder encoder;
    private final List<Scalar[]> alternatives;

    private Equalities(KeyEncoder encoder, List<Scalar[]> alternatives) {
        this.encoder = encoder;
        this.alternatives = alternatives;
    }

    /** Null unless every row that passes has, in all these columns, one of a list of values. */
    static @Nullable Equalities find(Expr where, List<Integer> columns, KeyEncoder encoder) {
        List<Scalar[]> compiled = new ArrayList<>();
        for (Map<Integer, Expr> alternative : alternativesOf(where, columns)) {
            if (alternative.size() < columns.size()) {
                return null;
            }
            compiled.add(columns.stream()
                    .map(column -> Scalar.compile(Check.notNull(alternative.get(column), "a column's value")))
                    .toArray(Scalar[]::new));
        }
        return new Equalities(encoder, compiled);
    }

    /** The different canonical keys that the columns may have. One with a NULL equals nothing, and is left out. */
    List<Slice> keys(Bindings bindings) {
        List<Slice> keys = new ArrayList<>(alternatives.size());
        for (Scalar[] alternative : alternatives) {
            Datum[] values = new Datum[alternative.length];
            boolean hasNull = false;
            for (int part = 0; part < values.length; part++) {
                values[part] = alternative[part].value(bindings);
                hasNull |= values[part].isNull();
            }
            if (!hasNull) {
                keys.add(encoder.ofValues(values).copy());
            }
        }
        return keys.size() > 1 ? keys.stream().distinct().toList() : keys;
    }

    /** The condition as an OR of ANDs of {@code column = value}, with everything else left out. */
    private static List<Map<Integer, Expr>> alternativesOf(Expr condition, List<Integer> columns) {
        return switch (condition) {
            case Expr.Compare compare
            when compare.operator() == Comparison.EQUAL ->
                compare.left() instanceof Expr.Column
                        ? equality(compare.left(), compare.right(), columns)
                        : equality(compare.right(), compare.left(), columns);
            case Expr.And and ->
                and.operands().stream()
                        .map(operand -> alternativesOf(operand, columns))
                        .reduce(ANYTHING, Equalities::combine);
            case Expr.Or or -> {
                List<Map<Integer, Expr>> all = or.operands().stream()
                        .flatMap(operand -> alternativesOf(operand, columns).stream())
                        .toList();
                yield all.contains(Map.<Integer, Expr>of()) ? ANYTHING : all;
            }
            default -> ANYTHING;
        };
    }

    private static List<Map<Integer, Expr>> equality(Expr side, Expr value, List<Integer> columns) {
        return side instanceof Expr.Column column
                        && columns.contains(column.index())
                        && Exprs.columns(value).isEmpty()
                ? List.of(Map.of(column.index(), value))
                : ANYTHING;
    }

    private static List<Map<Integer, Expr>> combine(List<Map<Integer, Expr>> left, List<Map<Integer, Expr>> right) {
        if (left.size() > 1 && right.size() > 1 && (long) left.size() * right.size() > MAX_COMBINATIONS) {
            return left;
        }
        List<Map<Integer, Expr>> both = new ArrayList<>();
        for (Map<Integer, Expr> first : left) {
            for (Map<Integer, Expr> second : right) {
                // Where both fix a column, either value finds every row that passes. The filter checks the other.
                Map<Integer, Expr> merged = new TreeMap<>(second);
                merged.putAll(first);
                both.add(merged);
            }
        }
        return both;
    }
}
