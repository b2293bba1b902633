package io.freshet.expr.function;

import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.geometry.Box;
import io.freshet.expr.geometry.Circle;
import io.freshet.expr.geometry.Grid;
import io.freshet.expr.geometry.Point;
import io.freshet.expr.geometry.Polygon;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Floats;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Operators, functions and casts of points, boxes, polygons and circles. */
final class ShapeFunctions {
    private record Shape<T>(String name, Function<byte[], T> reader) {
        T at(Arguments a, int index) {
            return reader.apply(a.bytes(index));
        }
    }

    private static final Shape<Point> POINT = new Shape<>("point", Point::of);
    private static final Shape<Box> BOX = new Shape<>("box", Box::of);
    private static final Shape<Polygon> POLYGON = new Shape<>("polygon", Polygon::of);
    private static final Shape<Circle> CIRCLE = new Shape<>("circle", Circle::of);

    private final Library library;

    private ShapeFunctions(Library library) {
        this.library = library;
    }

    static void define(Library library) {
        ShapeFunctions functions = new ShapeFunctions(library);
        functions.defineParts();
        functions.defineTests();
        functions.defineDistances();
        functions.defineGrid();
    }

    private void defineGrid() {
        cellsAround(POINT, (point, distance) -> Grid.around(new Box(point, point), distance));
        cellsAround(BOX, Grid::around);
        cellsAround(POLYGON, (polygon, distance) -> Grid.around(polygon.bounds(), distance));
        cellsAround(
                CIRCLE,
                (circle, distance) -> Grid.around(
                        new Box(circle.center(), circle.center()), circle.radius() + Math.max(distance, 0)));
        library.strict(Builtins.GRID_CELL + "(point, int8) int8", a -> {
            OptionalLong cell = Grid.cellOf(POINT.at(a, 0), a.word(1));
            return cell.isPresent() ? Datum.of(cell.getAsLong()) : Datum.NULL;
        });
    }

    private <T> void cellsAround(Shape<T> shape, BiFunction<T, Double, List<Grid.Cell>> cells) {
        BiConsumer<String, ToLongFunction<Grid.Cell>> define = (name, part) -> library.strict(
                name + "(" + shape.name + ", float8) int8[]",
                a -> ArrayValues.of(cells.apply(shape.at(a, 0), a.real(1)).stream()
                        .<Datum>map(cell -> Datum.of(part.applyAsLong(cell)))
                        .toList()));
        define.accept(Builtins.GRID_LEVELS, Grid.Cell::level);
        define.accept(Builtins.GRID_CELLS, Grid.Cell::number);
    }

    private void defineParts() {
        library.strict("point(float8, float8) point", a -> new Point(a.real(0), a.real(1)).toDatum());
        library.strict("circle(point, float8) circle", a -> new Circle(POINT.at(a, 0), a.real(1)).toDatum());
        binary(
                "box",
                POINT,
                POINT,
                "box",
                (one, other) -> Box.between(one, other).toDatum());
        shift("+", Point::add);
        shift("-", Point::subtract);
        library.define("@@ center(box) point", cast(TypeKind.BOX, TypeKind.POINT));
        library.define("@@ center(circle) point", cast(TypeKind.CIRCLE, TypeKind.POINT));
        library.define("@@(polygon) point", cast(TypeKind.POLYGON, TypeKind.POINT));
        library.strict(
                "# npoints(polygon) int4",
                a -> Datum.of(POLYGON.at(a, 0).corners().size()));
        measure("width", BOX, Box::width);
        measure("height", BOX, Box::height);
        measure("area", BOX, Box::area);
        measure("area", CIRCLE, Circle::area);
        measure("radius", CIRCLE, Circle::radius);
        measure("diameter", CIRCLE, circle -> Floats.times(circle.radius(), 2));
        library.strict(Builtins.SUBSCRIPT + "(point, int4) float8", a -> switch (a.integer(1)) {
            case 0 -> Datum.ofDouble(POINT.at(a, 0).x());
            case 1 -> Datum.ofDouble(POINT.at(a, 0).y());
            default -> Datum.NULL;
        });
        library.strict(Builtins.SUBSCRIPT + "(box, int4) point", a -> switch (a.integer(1)) {
            case 0 -> BOX.at(a, 0).high().toDatum();
            case 1 -> BOX.at(a, 0).low().toDatum();
            default -> Datum.NULL;
        });
    }

    private void shift(String symbol, BinaryOperator<Point> shift) {
        binary(
                symbol,
                POINT,
                POINT,
                "point",
                (point, by) -> shift.apply(point, by).toDatum());
        binary(
                symbol,
                BOX,
                POINT,
                "box",
                (box, by) -> new Box(shift.apply(box.high(), by), shift.apply(box.low(), by)).toDatum());
        binary(
                symbol,
                CIRCLE,
                POINT,
                "circle",
                (circle, by) -> new Circle(shift.apply(circle.center(), by), circle.radius()).toDatum());
    }

    private void defineTests() {
        containment(BOX, POINT, Box::contains);
        containment(BOX, BOX, Box::contains);
        containment(POLYGON, POINT, Polygon::contains);
        containment(POLYGON, POLYGON, Polygon::contains);
        containment(CIRCLE, POINT, Circle::contains);
        containment(CIRCLE, CIRCLE, Circle::contains);
        test("&&", BOX, BOX, Box::overlaps);
        test("&&", POLYGON, POLYGON, Polygon::overlaps);
        test("&&", CIRCLE, CIRCLE, Circle::overlaps);
        test("~=", POINT, POINT, Point::isSame);
        test("~=", BOX, BOX, Box::isSame);
        test("~=", POLYGON, POLYGON, Polygon::isSame);
        test("~=", CIRCLE, CIRCLE, Circle::isSame);
    }

    private void defineDistances() {
        distance(POINT, POINT, Point::distance);
        distance(BOX, POINT, Box::distance);
        distance(BOX, BOX, (one, other) -> one.center().distance(other.center()));
        distance(POLYGON, POINT, Polygon::distance);
        distance(POLYGON, POLYGON, Polygon::distance);
        distance(CIRCLE, POINT, Circle::distance);
        distance(CIRCLE, CIRCLE, Circle::distance);
        distance(CIRCLE, POLYGON, Circle::distance);
    }

    /** Between two different shapes. A point becomes only a box. */
    static Body cast(TypeKind from, TypeKind to) {
        return Body.of(a -> switch (from) {
            case POINT -> new Box(POINT.at(a, 0), POINT.at(a, 0)).toDatum();
            case BOX -> convert(BOX.at(a, 0), to);
            case POLYGON -> convert(POLYGON.at(a, 0), to);
            default -> convert(CIRCLE.at(a, 0), to);
        });
    }

    private static Datum convert(Box box, TypeKind to) {
        return switch (to) {
            case POINT -> box.center().toDatum();
            case POLYGON -> box.outline().toDatum();
            default -> box.circumscribed().toDatum();
        };
    }

    private static Datum convert(Polygon polygon, TypeKind to) {
        return switch (to) {
            case POINT -> polygon.averageCircle().center().toDatum();
            case BOX -> polygon.bounds().toDatum();
            default -> polygon.averageCircle().toDatum();
        };
    }

    private static Datum convert(Circle circle, TypeKind to) {
        return switch (to) {
            case POINT -> circle.center().toDatum();
            case BOX -> circle.inscribed().toDatum();
            default -> circle.outline().toDatum();
        };
    }

    private <T> void measure(String name, Shape<T> shape, ToDoubleFunction<T> measure) {
        library.strict(
                name + "(" + shape.name + ") float8", a -> Datum.ofDouble(measure.applyAsDouble(shape.at(a, 0))));
    }

    private <A, B> void containment(Shape<A> outer, Shape<B> inner, BiPredicate<A, B> contains) {
        test("@>", outer, inner, contains);
        test("<@", inner, outer, (small, big) -> contains.test(big, small));
    }

    private <A, B> void distance(Shape<A> left, Shape<B> right, ToDoubleBiFunction<A, B> distance) {
        binary("<->", left, right, "float8", (one, other) -> Datum.ofDouble(distance.applyAsDouble(one, other)));
        if (!left.equals(right)) {
            binary("<->", right, left, "float8", (other, one) -> Datum.ofDouble(distance.applyAsDouble(one, other)));
        }
    }

    private <A, B> void test(String symbol, Shape<A> left, Shape<B> right, BiPredicate<A, B> test) {
        binary(symbol, left, right, "bool", (one, other) -> Datum.of(test.test(one, other)));
    }

    private <A, B> void binary(
            String name, Shape<A> left, Shape<B> right, String result, BiFunction<A, B, Datum> body) {
        library.strict(
                "%s(%s, %s) %s".formatted(name, left.name, right.name, result),
                a -> body.apply(left.at(a, 0), right.at(a, 1)));
    }
}
