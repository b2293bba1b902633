package io.freshet.expr.function;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Range;
import io.freshet.expr.value.RangeType;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Constructors, operators and functions of one type of range. */
final class RangeFunctions {
    private final Library library;
    private final String name;
    private final String boundName;
    private final RangeType type;

    private RangeFunctions(Library library, TypeKind kind, TypeKind bound) {
        this.library = library;
        this.name = kind.catalogName();
        this.boundName = bound.catalogName();
        this.type = new RangeType(SqlType.of(kind));
    }

    static void define(Library library) {
        for (TypeKind kind : TypeKind.values()) {
            TypeKind bound = kind.boundKind();
            if (bound != null) {
                RangeFunctions functions = new RangeFunctions(library, kind, bound);
                functions.defineParts();
                functions.defineTests();
                functions.defineCombinations();
            }
        }
    }

    private void defineParts() {
        library.takingNulls(declare(name + "(B, B) R"), a -> construct(a, "[)"));
        library.takingNulls(declare(name + "(B, B, text) R"), a -> {
            if (a.isNull(2)) {
                throw new SqlException(SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
            }
            return construct(a, a.text(2));
        });
        library.strict(declare("isempty(R) bool"), a -> Datum.of(isEmpty(a, 0)));
        defineEnd("lower", Range::lower);
        defineEnd("upper", Range::upper);
    }

    private void defineEnd(String end, Function<Range, Range.Bound> bound) {
        library.strict(
                declare(end + "(R) B"),
                a -> isEmpty(a, 0) ? Datum.NULL : bound.apply(range(a, 0)).value());
        library.strict(
                declare(end + "_inc(R) bool"),
                a -> Datum.of(!isEmpty(a, 0) && bound.apply(range(a, 0)).inclusive()));
        library.strict(
                declare(end + "_inf(R) bool"),
                a -> Datum.of(!isEmpty(a, 0) && bound.apply(range(a, 0)).value().isNull()));
    }

    private void defineTests() {
        library.strict(declare("@>(R, R) bool"), a -> Datum.of(contains(a, 0, 1)));
        library.strict(declare("<@(R, R) bool"), a -> Datum.of(contains(a, 1, 0)));
        library.strict(
                declare("@>(R, B) bool"), a -> Datum.of(!isEmpty(a, 0) && contains(range(a, 0), point(a.get(1)))));
        library.strict(
                declare("<@(B, R) bool"), a -> Datum.of(!isEmpty(a, 1) && contains(range(a, 1), point(a.get(0)))));
        test("&&", this::overlap);
        test("<<", this::precedes);
        test(">>", (a, b) -> precedes(b, a));
        test("&<", (a, b) -> type.compare(a.upper(), b.upper()) <= 0);
        test("&>", (a, b) -> type.compare(a.lower(), b.lower()) >= 0);
        test("-|-", this::adjacent);
    }

    private void defineCombinations() {
        library.strict(declare("range_merge(R, R) R"), this::merge);
        library.strict(declare("+(R, R) R"), a -> {
            if (!isEmpty(a, 0)
                    && !isEmpty(a, 1)
                    && !overlap(range(a, 0), range(a, 1))
                    && !adjacent(range(a, 0), range(a, 1))) {
                throw notContiguous("union");
            }
            return merge(a);
        });
        library.strict(
                declare("*(R, R) R"),
                a -> isEmpty(a, 0) || isEmpty(a, 1) ? Range.EMPTY : intersection(range(a, 0), range(a, 1)));
        library.strict(
                declare("-(R, R) R"),
                a -> isEmpty(a, 0) || isEmpty(a, 1) || !overlap(range(a, 0), range(a, 1))
                        ? a.get(0)
                        : difference(range(a, 0), range(a, 1)));
    }

    /** A declaration in which R is the range's type, and B that of its bounds. */
    private String declare(String template) {
        return template.replace("R", name).replace("B", boundName);
    }

    /** An operator that is false of any empty range. */
    private void test(String symbol, BiPredicate<Range, Range> test) {
        library.strict(
                declare(symbol + "(R, R) bool"),
                a -> Datum.of(!isEmpty(a, 0) && !isEmpty(a, 1) && test.test(range(a, 0), range(a, 1))));
    }

    private static boolean isEmpty(Arguments a, int index) {
        return a.get(index).equals(Range.EMPTY);
    }

    private static Range range(Arguments a, int index) {
        return Check.notNull(Range.of(a.get(index)), "a range that isn't empty");
    }

    private static Range point(Datum value) {
        return new Range(new Range.Bound(value, true, true), new Range.Bound(value, true, false));
    }

    private Datum construct(Arguments a, String ends) {
        if (!ends.matches("[\\[(][\\])]")) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid range bound flags");
        }
        return type.between(
                new Range.Bound(a.get(0), ends.startsWith("["), true),
                new Range.Bound(a.get(1), ends.endsWith("]"), false));
    }

    private boolean contains(Arguments a, int outer, int inner) {
        return isEmpty(a, inner) || (!isEmpty(a, outer) && contains(range(a, outer), range(a, inner)));
    }

    private boolean contains(Range outer, Range inner) {
        return type.compare(outer.lower(), inner.lower()) <= 0 && type.compare(outer.upper(), inner.upper()) >= 0;
    }

    private boolean precedes(Range left, Range right) {
        return type.compare(left.upper(), right.lower()) < 0;
    }

    private boolean overlap(Range left, Range right) {
        return !precedes(left, right) && !precedes(right, left);
    }

    private boolean adjacent(Range left, Range right) {
        return touch(left.upper(), right.lower()) || touch(right.upper(), left.lower());
    }

    private boolean touch(Range.Bound upper, Range.Bound lower) {
        return !upper.value().isNull() && type.compare(upper.opposite(), lower) == 0;
    }

    private Datum merge(Arguments a) {
        if (isEmpty(a, 0) || isEmpty(a, 1)) {
            return a.get(isEmpty(a, 0) ? 1 : 0);
        }
        Range left = range(a, 0);
        Range right = range(a, 1);
        return type.between(
                (type.compare(left.lower(), right.lower()) < 0 ? left : right).lower(),
                (type.compare(left.upper(), right.upper()) > 0 ? left : right).upper());
    }

    private Datum intersection(Range left, Range right) {
        return !overlap(left, right)
                ? Range.EMPTY
                : type.between(
                        (type.compare(left.lower(), right.lower()) >= 0 ? left : right).lower(),
                        (type.compare(left.upper(), right.upper()) <= 0 ? left : right).upper());
    }

    /** Of two that overlap. */
    private Datum difference(Range whole, Range taken) {
        boolean below = type.compare(whole.lower(), taken.lower()) < 0;
        boolean above = type.compare(whole.upper(), taken.upper()) > 0;
        if (below && above) {
            throw notContiguous("difference");
        }
        if (below) {
            return type.between(whole.lower(), taken.lower().opposite());
        }
        return above ? type.between(taken.upper().opposite(), whole.upper()) : Range.EMPTY;
    }

    private static SqlException notContiguous(String operation) {
        return new SqlException(SqlState.DATA_EXCEPTION, "result of range " + operation + " would not be contiguous");
    }
}
