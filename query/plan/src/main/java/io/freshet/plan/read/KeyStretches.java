package io.freshet.plan.read;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where in one index's order the rows lie that can pass a condition. */
final class KeyStretches {
    /** Lists of values that multiply each other beyond this are left to the filter. */
    private static final int MAX_STRETCHES = 10_000;

    private static final List<Stretch> ANYWHERE = List.of(Stretch.ALL);

    private final List<SortKey> keys;
    private final List<SqlType> types;
    private final Expr condition;

    /** The sort keys of the literals, by which a stretch is known to be a single value. */
    private final Set<ByteArrayList> values = new HashSet<>();

    private List<Stretch> stretches = ANYWHERE;
    private int fixedKeys;
    private boolean isBounded;

    /** @param condition which can't fail */
    KeyStretches(List<SortKey> keys, List<SqlType> types, Expr condition) {
        this.keys = keys;
        this.types = types;
        this.condition = condition;
        List<byte[]> prefixes = List.of(new byte[0]);
        for (; fixedKeys < keys.size(); fixedKeys++) {
            values.clear();
            List<Stretch> allowed = allowedBy(condition, fixedKeys);
            if (fixedKeys > 0 && (long) prefixes.size() * allowed.size() > MAX_STRETCHES) {
                return;
            }
            isBounded |= allowed.size() != 1 || !isEverything(allowed.getFirst());
            stretches = new ArrayList<>();
            for (byte[] prefix : prefixes) {
                allowed.forEach(each -> stretches.add(each.behind(prefix)));
            }
            if (!allowed.stream().allMatch(this::isOneValue)) {
                return;
            }
            prefixes = stretches.stream().map(Stretch::from).toList();
        }
    }

    List<Stretch> stretches() {
        return stretches;
    }

    /** How many of the first keys have a single value within each stretch. */
    int fixedKeys() {
        return fixedKeys;
    }

    /** Whether the stretches leave anything out. */
    boolean isBounded() {
        return isBounded;
    }

    /** Whether the first key that is not fixed is NULL in none of the stretches. */
    boolean excludesNulls() {
        byte[] nothing = sortKey(fixedKeys, Datum.NULL);
        return Stretch.intersection(allowedBy(condition, fixedKeys), List.of(Stretch.startingWith(nothing)))
                .isEmpty();
    }

    private static boolean isEverything(Stretch stretch) {
        return stretch.from().length == 0 && Arrays.equals(stretch.to(), Stretch.ALL.to());
    }

    private boolean isOneValue(Stretch stretch) {
        return values.contains(ByteArrayList.wrap(stretch.from()))
                && Arrays.equals(stretch.to(), Stretch.after(stretch.from()));
    }

    /** The stretches, of the keys from this one on, outside which the test isn't true. */
    private List<Stretch> allowedBy(Expr test, int key) {
        return switch (Conditions.spelledOut(test)) {
            case Expr.And and -> {
                List<Stretch> all = ANYWHERE;
                for (Expr operand : and.operands()) {
                    all = Stretch.intersection(all, allowedBy(operand, key));
                }
                yield all;
            }
            case Expr.Or or -> {
                List<Stretch> any = new ArrayList<>();
                or.operands().forEach(operand -> any.addAll(allowedBy(operand, key)));
                yield Stretch.union(any);
            }
            case Expr.IsNull(Expr tested) when isKey(tested, key) -> equalTo(key, Datum.NULL);
            case Expr.Not(Expr.IsNull(Expr tested)) when isKey(tested, key) -> List.of(Stretch.NOT_NULL);
            case Expr.Case rows -> byRowComparison(rows, key);
            case Expr other -> {
                Bound bound = boundOf(other, key);
                yield bound == null ? ANYWHERE : within(bound, key);
            }
        };
    }

    /** {@code key operator value}. */
    private record Bound(Comparison operator, Datum value) {}

    private @Nullable Bound boundOf(Expr test, int key) {
        if (!(test instanceof Expr.Compare(Comparison operator, Expr left, Expr right))) {
            return null;
        }
        boolean isFlipped = !isKey(left, key);
        SqlType type = types.get(keys.get(key).column());
        return isKey(isFlipped ? right : left, key)
                        && (isFlipped ? left : right) instanceof Expr.Literal literal
                        && (!operator.isInequality()
                                || (left.type().collation().equals(type.collation())
                                        && right.type().collation().equals(type.collation())))
                ? new Bound(isFlipped ? operator.flipped() : operator, literal.value())
                : null;
    }

    private boolean isKey(Expr value, int key) {
        return key < keys.size()
                && value instanceof Expr.Column column
                && column.index() == keys.get(key).column();
    }

    private List<Stretch> within(Bound bound, int key) {
        if (bound.operator.isStrict() && bound.value.isNull()) {
            return List.of();
        }
        return switch (bound.operator) {
            case EQUAL, NOT_DISTINCT -> equalTo(key, bound.value);
            case NOT_EQUAL, DISTINCT -> ANYWHERE;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                beyond(sortKey(key, bound.value), isUpward(bound, key), bound.operator.holds(0));
        };
    }

    private List<Stretch> equalTo(int key, Datum value) {
        byte[] bytes = sortKey(key, value);
        values.add(ByteArrayList.wrap(bytes));
        return List.of(Stretch.startingWith(bytes));
    }

    private boolean isUpward(Bound bound, int key) {
        return bound.operator.holds(1) != keys.get(key).descending();
    }

    private static List<Stretch> beyond(byte[] bound, boolean upward, boolean included) {
        return List.of(
                upward
                        ? new Stretch(included ? bound : Stretch.after(bound), Stretch.NOT_NULL.to())
                        : new Stretch(Stretch.NOT_NULL.from(), included ? Stretch.after(bound) : bound));
    }

    /** {@code (a, b) > (x, y)} is bound as {@code CASE WHEN (a = x) IS NOT TRUE THEN a > x ELSE b > y END}. */
    private List<Stretch> byRowComparison(Expr.Case rows, int first) {
        byte[] start = {};
        boolean upward = false;
        for (int i = 0; i <= rows.branches().size() && first + i < keys.size(); i++) {
            boolean isLast = i == rows.branches().size();
            Bound bound =
                    boundOf(isLast ? rows.otherwise() : rows.branches().get(i).result(), first + i);
            if (bound == null
                    || !bound.operator.isInequality()
                    || bound.value.isNull()
                    || (i > 0 && isUpward(bound, first + i) != upward)
                    || (!isLast && !isUnlessEqual(rows.branches().get(i).condition(), bound.value, first + i))) {
                break;
            }
            upward = isUpward(bound, first + i);
            start = Stretch.join(start, sortKey(first + i, bound.value));
        }
        return start.length == 0 ? ANYWHERE : beyond(start, upward, true);
    }

    private boolean isUnlessEqual(Expr test, Datum value, int key) {
        return test instanceof Expr.Compare(Comparison operator, Expr equality, Expr truth)
                && operator == Comparison.DISTINCT
                && truth.equals(Exprs.TRUE)
                && new Bound(Comparison.EQUAL, value).equals(boundOf(equality, key));
    }

    private byte[] sortKey(int key, Datum value) {
        SortKey by = keys.get(key);
        ByteArrayList bytes = new ByteArrayList();
        ValueOrder.of(types.get(by.column()), by.descending(), by.nullsFirst())
                .appendSortKey(Datum.toRow(List.of(value)), 0, bytes);
        return bytes.toByteArray();
    }
}
