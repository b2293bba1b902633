package io.freshet.plan.read;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A box in the space of some columns' sort keys: one stretch on each axis. Ranges, lists of values and prefixes are all such boxes.
 *
 * @param axes in the order of their columns
 */
public record Region(List<Axis> axes, List<Stretch> stretches) {
    private static final int MOST_AXES = 3;

    /** Lists of values that multiply each other beyond this are left to the filter. */
    private static final int MOST_PRODUCTS = 256;

    private static final List<Map<Axis, List<Stretch>>> ANYWHERE = List.of(Map.of());

    /**
     * A column, in the ascending order of a type. Text is ordered by its bytes where only equality and prefixes matter.
     *
     * @param coordinate 0 for a point's x, 1 for its y, or {@link #WHOLE}
     */
    public record Axis(int column, SqlType type, int coordinate) {
        public static final int WHOLE = -1;

        Axis(int column, SqlType type) {
            this(column, type, WHOLE);
        }
    }

    /**
     * Regions outside which no row passes the condition or makes it fail, or null if such a row may be anywhere.
     *
     * @param condition with literals for its constants, and tested {@linkplain Conditions#asTested as a read does}
     */
    public static @Nullable List<Region> covering(Expr condition, List<SqlType> types) {
        BoxTests shapes = new BoxTests(types);
        List<Map<Axis, List<Stretch>>> alternatives =
                alternativesOf(Exprs.and(shapes.implied(condition)), shapes.allTypes());
        return alternatives.contains(Map.<Axis, List<Stretch>>of())
                ? null
                : alternatives.stream()
                        .flatMap(each -> boxesOf(each).stream())
                        .map(box ->
                                new Region(box.axes.stream().map(shapes::ofRow).toList(), box.stretches))
                        .toList();
    }

    /** The test as an OR of ANDs of "this column is in one of these stretches", with everything else left out. */
    private static List<Map<Axis, List<Stretch>>> alternativesOf(Expr test, List<SqlType> types) {
        return switch (Conditions.spelledOut(test)) {
            case Expr.And and -> {
                List<Map<Axis, List<Stretch>>> all = ANYWHERE;
                for (Expr operand : and.operands()) {
                    all = both(all, alternativesOf(operand, types));
                }
                yield all;
            }
            case Expr.Or or ->
                either(or.operands().stream()
                        .flatMap(operand -> alternativesOf(operand, types).stream())
                        .toList());
            case Expr.Literal literal -> literal.equals(Exprs.TRUE) ? ANYWHERE : List.of();
            case Expr.Compare(Comparison operator, Expr tested, Expr truth)
            when operator == Comparison.NOT_DISTINCT && truth.equals(Exprs.TRUE) -> alternativesOf(tested, types);
            case Expr.Call call -> ofPrefix(call);
            case Expr other -> ofComparison(other, types);
        };
    }

    private static List<Map<Axis, List<Stretch>>> both(
            List<Map<Axis, List<Stretch>>> left, List<Map<Axis, List<Stretch>>> right) {
        if (left.size() > 1 && right.size() > 1 && (long) left.size() * right.size() > MOST_PRODUCTS) {
            return left;
        }
        List<Map<Axis, List<Stretch>>> products = new ArrayList<>();
        for (Map<Axis, List<Stretch>> first : left) {
            for (Map<Axis, List<Stretch>> second : right) {
                Map<Axis, List<Stretch>> product = new LinkedHashMap<>(first);
                second.forEach((axis, stretches) -> product.merge(axis, stretches, Stretch::intersection));
                if (product.values().stream().noneMatch(List::isEmpty)) {
                    products.add(product);
                }
            }
        }
        return products;
    }

    /** Those that bound only one and the same axis become one. */
    private static List<Map<Axis, List<Stretch>>> either(List<Map<Axis, List<Stretch>>> alternatives) {
        Map<Axis, List<Stretch>> single = new LinkedHashMap<>();
        List<Map<Axis, List<Stretch>>> any = new ArrayList<>();
        for (Map<Axis, List<Stretch>> alternative : alternatives) {
            if (alternative.isEmpty()) {
                return ANYWHERE;
            } else if (alternative.size() > 1) {
                any.add(alternative);
            } else {
                alternative.forEach((axis, stretches) ->
                        single.computeIfAbsent(axis, _ -> new ArrayList<>()).addAll(stretches));
            }
        }
        single.forEach((axis, stretches) -> any.add(Map.of(axis, Stretch.union(stretches))));
        return any;
    }

    private static List<Map<Axis, List<Stretch>>> ofComparison(Expr test, List<SqlType> types) {
        BitSet columns = Exprs.columns(test);
        if (columns.cardinality() != 1 || test instanceof Expr.Case) {
            return ANYWHERE;
        }
        int column = columns.nextSetBit(0);
        SqlType own = types.get(column);
        boolean needsOrder =
                test instanceof Expr.Compare compare && compare.operator().isInequality();
        SqlType type = !needsOrder && isPlainText(own) ? SqlType.TEXT : own;
        Expr value = new Expr.Column(column, type);
        if (!type.isComparable() || !Exprs.ordered(value).equals(value)) {
            return ANYWHERE;
        }
        List<SqlType> asOrdered = new ArrayList<>(types);
        asOrdered.set(column, type);
        KeyStretches found = new KeyStretches(List.of(SortKey.ascending(column)), asOrdered, test);
        if (found.stretches().isEmpty()) {
            return List.of();
        }
        return found.isBounded() ? List.of(Map.of(new Axis(column, type), found.stretches())) : ANYWHERE;
    }

    private static List<Map<Axis, List<Stretch>>> ofPrefix(Expr.Call call) {
        boolean isLike = call.name().equals("~~");
        if (!(isLike || Conditions.isPrefixTest(call))
                || !(call.arguments().getLast() instanceof Expr.Literal(Datum.Bytes pattern, var _))) {
            return ANYWHERE;
        }
        Expr subject = call.arguments().getFirst();
        if (!((subject instanceof Expr.Cast cast && Conditions.keepsBytes(cast) ? cast.operand() : subject)
                        instanceof Expr.Column column)
                || !isPlainText(column.type())) {
            return ANYWHERE;
        }
        String prefix = isLike ? pattern.text().split("[%_\\\\]", 2)[0] : pattern.text();
        ByteArrayList key = new ByteArrayList();
        ValueOrder.of(SqlType.TEXT).appendSortKey(Datum.toRow(List.of(Datum.of(prefix))), 0, key);
        // Without the byte that ends it, a text's key begins those of all longer ones.
        Stretch stretch = Stretch.startingWith(Arrays.copyOf(key.elements(), key.size() - 1));
        return prefix.isEmpty() ? ANYWHERE : List.of(Map.of(new Axis(column.index(), SqlType.TEXT), List.of(stretch)));
    }

    private static boolean isPlainText(SqlType type) {
        return (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR) && type.hasUniqueEncoding();
    }

    /** Axes on which both ends are bounded say the most, so they are kept first. */
    private static List<Region> boxesOf(Map<Axis, List<Stretch>> alternative) {
        List<Axis> axes = new ArrayList<>();
        long boxes = 1;
        for (Map.Entry<Axis, List<Stretch>> entry : alternative.entrySet().stream()
                .sorted(Comparator.comparing(each -> each.getValue().stream().anyMatch(Region::isOpen)))
                .toList()) {
            int ways = entry.getValue().size();
            if (axes.size() < MOST_AXES && (boxes == 1 || ways == 1 || boxes * ways <= MOST_PRODUCTS)) {
                axes.add(entry.getKey());
                boxes *= ways;
            }
        }
        axes.sort(Comparator.comparingInt(Axis::column));
        List<List<Stretch>> products = List.of(List.of());
        for (Axis axis : axes) {
            products = products.stream()
                    .flatMap(first -> alternative.getOrDefault(axis, List.of()).stream()
                            .map(last -> Stream.concat(first.stream(), Stream.of(last))
                                    .toList()))
                    .toList();
        }
        List<Axis> kept = List.copyOf(axes);
        return products.stream().map(stretches -> new Region(kept, stretches)).toList();
    }

    private static boolean isOpen(Stretch stretch) {
        return Arrays.equals(stretch.from(), Stretch.NOT_NULL.from())
                || Arrays.equals(stretch.to(), Stretch.NOT_NULL.to());
    }
}
