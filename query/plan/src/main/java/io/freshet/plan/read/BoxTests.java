package io.freshet.plan.read;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.geometry.Box;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns tests of whether a point lies in a constant box into ranges of its coordinates. The x and y of each column count as two more
 * columns, after the row's own.
 */
record BoxTests(List<SqlType> types) {
    private static final int COORDINATES = 2;

    /** Those of the row's own columns, and then of the coordinates. */
    List<SqlType> allTypes() {
        return Stream.concat(types.stream(), Collections.nCopies(COORDINATES * types.size(), SqlType.FLOAT8).stream())
                .toList();
    }

    /** An axis over {@link #allTypes}, in terms of the row. */
    Region.Axis ofRow(Region.Axis axis) {
        int beyond = axis.column() - types.size();
        return beyond < 0 ? axis : new Region.Axis(beyond / COORDINATES, axis.type(), beyond % COORDINATES);
    }

    /** Tests that can't fail, and are all true of every row that passes the condition or makes it fail. */
    List<Expr> implied(Expr condition) {
        Expr whole = asRanges(condition, false);
        if (!Conditions.canFail(whole)) {
            return List.of(whole);
        }
        // A read takes a test of shapes for one that can fail, so being NULL doesn't keep a row from the other
        // conjuncts.
        return Exprs.conjuncts(condition).stream()
                .map(test -> test instanceof Expr.Call ? asRanges(test, true) : test)
                .filter(test -> !Conditions.canFail(test))
                .toList();
    }

    private Expr asRanges(Expr test, boolean orNull) {
        return switch (test) {
            case Expr.And _, Expr.Or _ -> test.mapChildren(operand -> asRanges(operand, orNull));
            case Expr.Call(String name, List<Expr> operands, var _)
            when name.equals("<@") -> within(operands.getFirst(), operands.getLast(), orNull, test);
            case Expr.Call(String name, List<Expr> operands, var _)
            when name.equals("@>") -> within(operands.getLast(), operands.getFirst(), orNull, test);
            default -> test;
        };
    }

    private Expr within(Expr point, Expr shape, boolean orNull, Expr otherwise) {
        List<Expr> coordinates = coordinatesOf(point);
        if (coordinates.isEmpty()
                || shape.type().kind() != TypeKind.BOX
                || !(shape instanceof Expr.Literal(Datum.Bytes corners, var _))) {
            return otherwise;
        }
        Box box = Box.of(corners.bytes());
        Expr x = coordinates.getFirst();
        Expr y = coordinates.getLast();
        Expr inside = Exprs.and(
                between(x, box.low().x(), box.high().x()),
                between(y, box.low().y(), box.high().y()));
        return orNull ? Exprs.or(inside, new Expr.IsNull(x), new Expr.IsNull(y)) : inside;
    }

    private List<Expr> coordinatesOf(Expr point) {
        if (point instanceof Expr.Column(int index, SqlType type) && type.kind() == TypeKind.POINT) {
            int x = types.size() + COORDINATES * index;
            return List.of(new Expr.Column(x, SqlType.FLOAT8), new Expr.Column(x + 1, SqlType.FLOAT8));
        }
        return point instanceof Expr.Call(String name, List<Expr> operands, var _)
                        && name.equals("point")
                        && operands.size() == COORDINATES
                ? operands
                : List.of();
    }

    private static Expr between(Expr value, double least, double most) {
        return Exprs.and(
                new Expr.Compare(
                        Comparison.GREATER_OR_EQUAL, value, new Expr.Literal(Datum.ofDouble(least), SqlType.FLOAT8)),
                new Expr.Compare(
                        Comparison.LESS_OR_EQUAL, value, new Expr.Literal(Datum.ofDouble(most), SqlType.FLOAT8)));
    }
}
