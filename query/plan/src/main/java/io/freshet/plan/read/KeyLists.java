package io.freshet.plan.read;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The values that a condition allows some columns to have, when it allows only a list of them. */
public final class KeyLists {
    /** Lists that multiply each other beyond this are cheaper to check row by row. */
    private static final int MAX_COMBINATIONS = 100_000;

    /** What a condition that says nothing about the columns allows. */
    private static final List<Map<Integer, Expr>> ANYTHING = List.of(Map.of());

    private KeyLists() {}

    /** Null unless every row that passes has, in all these columns, the values of one of the lists. They read no column. */
    public static @Nullable List<List<Expr>> of(Expr condition, List<Integer> columns) {
        return of(condition, columns, (_, value) -> Exprs.columns(value).isEmpty());
    }

    /** Like {@link #of}, for a table's key. Where that may hold a NULL, so may the lists, and IS NOT DISTINCT FROM counts too. */
    public static @Nullable List<List<Expr>> ofKey(Expr condition, TableDef table) {
        return of(table.hasNullableKey() ? withEqualForNotDistinct(condition) : condition, table.primaryKey());
    }

    private static Expr withEqualForNotDistinct(Expr condition) {
        return switch (condition) {
            case Expr.Compare(Comparison operator, Expr left, Expr right)
            when operator == Comparison.NOT_DISTINCT -> new Expr.Compare(Comparison.EQUAL, left, right);
            case Expr.And _, Expr.Or _ -> condition.mapChildren(KeyLists::withEqualForNotDistinct);
            default -> condition;
        };
    }

    /** Whether {@link #of} has lists for some column. */
    public static boolean fixesAnyColumn(Expr condition) {
        return !columnsWith(condition, (_, value) -> Exprs.columns(value).isEmpty())
                .isEmpty();
    }

    /** Like {@link #of}, with literals alone. */
    static @Nullable List<List<Expr>> ofLiterals(Expr condition, List<Integer> columns) {
        return of(condition, columns, (_, value) -> value instanceof Expr.Literal);
    }

    /** The columns that {@link #ofLiterals} has lists for, ascending. */
    static List<Integer> columnsWithLiterals(Expr condition) {
        return columnsWith(condition, (_, value) -> value instanceof Expr.Literal);
    }

    private static List<Integer> columnsWith(Expr condition, BiPredicate<Integer, Expr> counts) {
        List<Map<Integer, Expr>> alternatives = alternativesOf(condition, counts);
        List<Integer> columns = new ArrayList<>(
                alternatives.isEmpty() ? List.of() : alternatives.getFirst().keySet());
        for (Map<Integer, Expr> alternative : alternatives) {
            columns.retainAll(alternative.keySet());
        }
        return columns;
    }

    private static @Nullable List<List<Expr>> of(
            Expr condition, List<Integer> columns, BiPredicate<Integer, Expr> counts) {
        List<List<Expr>> lists = new ArrayList<>();
        for (Map<Integer, Expr> alternative :
                alternativesOf(condition, (column, value) -> columns.contains(column) && counts.test(column, value))) {
            if (alternative.size() < columns.size()) {
                return null;
            }
            List<Expr> values = new ArrayList<>(columns.size());
            columns.forEach(column -> values.add(alternative.get(column)));
            lists.add(values);
        }
        return lists;
    }

    /** The condition as an OR of ANDs of {@code column = value}, with everything else left out. */
    private static List<Map<Integer, Expr>> alternativesOf(Expr condition, BiPredicate<Integer, Expr> counts) {
        return switch (Conditions.spelledOut(condition)) {
            case Expr.Compare(Comparison operator, Expr left, Expr right)
            when operator == Comparison.EQUAL ->
                left instanceof Expr.Column ? equality(left, right, counts) : equality(right, left, counts);
            case Expr.And and -> {
                List<Map<Integer, Expr>> all = ANYTHING;
                for (Expr operand : and.operands()) {
                    all = combine(all, alternativesOf(operand, counts));
                }
                yield all;
            }
            case Expr.Or or -> {
                List<Map<Integer, Expr>> any = new ArrayList<>();
                or.operands().forEach(operand -> any.addAll(alternativesOf(operand, counts)));
                yield any.contains(Map.<Integer, Expr>of()) ? ANYTHING : any;
            }
            default -> ANYTHING;
        };
    }

    private static List<Map<Integer, Expr>> equality(Expr side, Expr value, BiPredicate<Integer, Expr> counts) {
        return side instanceof Expr.Column column && counts.test(column.index(), value)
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
