package io.freshet.e2e.scale;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.dataflow.Dataflow;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Copies of Lumen with a thousandth of the rows. Each has Lumen's six groups, with as many views and stages, because
 * those decide the messages. What depends on the rows is added from measurements.
 */
final class Miniature {
    static final int SHRINK = 1000;

    /** One of Lumen's sources. */
    enum Source {
        CARRIERS(325),
        ORDERS(4400),
        SHIPMENTS(5400);

        final int rows;

        Source(int rows) {
            this.rows = rows;
        }

        String of(int copy) {
            return name().toLowerCase(Locale.ROOT) + copy;
        }
    }

    /** @param microsACommit what the real group's dataflow takes for each of Lumen's commits, over 8 ranges */
    record Shape(List<Source> sources, int views, int stages, double microsACommit) {}

    private static final List<Shape> SHAPES = List.of(
            new Shape(List.of(Source.CARRIERS, Source.SHIPMENTS), 152, 5, 8.2),
            new Shape(List.of(Source.SHIPMENTS), 198, 3, 10.0),
            new Shape(List.of(Source.CARRIERS, Source.ORDERS, Source.SHIPMENTS), 54, 4, 4.4),
            new Shape(List.of(Source.ORDERS), 30, 3, 3.2),
            new Shape(List.of(Source.ORDERS, Source.SHIPMENTS), 94, 4, 5.2),
            new Shape(List.of(Source.CARRIERS), 72, 3, 1.7));

    final List<CatalogChange> tables = new ArrayList<>();
    final List<CatalogChange> views = new ArrayList<>();

    private final Map<Long, Shape> shapeOfView = new HashMap<>();
    private final Map<Long, Long> tableRows = new HashMap<>();
    private Catalog catalog;
    private long lastId;

    Miniature(int copies) {
        catalog = Catalog.empty(sources(copies));
        for (int copy = 0; copy < copies; copy++) {
            for (Source source : Source.values()) {
                tables.addAll(
                        define("CREATE TABLE " + source.of(copy) + ".t (id bigint PRIMARY KEY, k bigint, v bigint)"));
                catalog = catalog.apply(tables.getLast());
                TableDef table = catalog.table(source.of(copy), "t").orElseThrow();
                tableRows.put(table.id(), (long) source.rows);
            }
            for (Shape shape : SHAPES) {
                addGroup(copy, shape);
            }
        }
    }

    static List<String> sources(int copies) {
        return IntStream.range(0, copies)
                .boxed()
                .flatMap(copy -> List.of(Source.values()).stream().map(source -> source.of(copy)))
                .toList();
    }

    Shape shapeOf(long view) {
        return Objects.requireNonNull(shapeOfView.get(view));
    }

    Operation load(Source source, int copy) {
        return change("INSERT INTO " + source.of(copy) + ".t VALUES "
                + IntStream.range(0, source.rows)
                        .mapToObj(id -> "(%d, %d, %d)".formatted(id, id % Source.CARRIERS.rows, id))
                        .collect(Collectors.joining(", ")));
    }

    Operation update(Source source, int copy, int id) {
        return change("UPDATE " + source.of(copy) + ".t SET v = v + 1 WHERE id = " + id);
    }

    /** A join of the sources' tables under as many aggregates as make up the stages, and views that each filter it. */
    private void addGroup(int copy, Shape shape) {
        List<String> names = shape.sources().reversed().stream()
                .map(source -> source.of(copy))
                .toList();
        String query = "SELECT %s.t.k, %s AS v FROM %s.t %s"
                .formatted(
                        names.getFirst(),
                        names.stream().map(name -> name + ".t.v").collect(Collectors.joining(" + ")),
                        names.getFirst(),
                        names.stream()
                                .skip(1)
                                .map(name -> "JOIN %1$s.t ON %1$s.t.id = %2$s.t.k".formatted(name, names.getFirst()))
                                .collect(Collectors.joining(" ")));
        while (Dataflow.compile(List.of(view(query)), List.of(), 2, tableRows).stages() < shape.stages()) {
            query = "SELECT max(v) % 500 AS k, min(v) AS v FROM (" + query + ") q GROUP BY k";
        }
        ViewDef base = add(view(query), shape);
        catalog = catalog.apply(views.getLast());
        for (int k = 1; k < shape.views(); k++) {
            add(view("SELECT * FROM " + base.name() + " WHERE k = " + k), shape);
        }
    }

    private ViewDef add(ViewDef view, Shape shape) {
        views.add(new CatalogChange.CreateView(view));
        shapeOfView.put(view.id(), shape);
        return view;
    }

    private ViewDef view(String query) {
        return ((CatalogChange.CreateView) define("CREATE MATERIALIZED VIEW v" + lastId + " AS " + query)
                        .getFirst())
                .view();
    }

    private Operation change(String sql) {
        return new Operation.Change(((Bound.Modify) bind(sql)).writes().getFirst(), new byte[0], 0);
    }

    private List<CatalogChange> define(String sql) {
        return ((Bound.Define) bind(sql)).changes();
    }

    private Bound bind(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> ++lastId);
        return Sql.bind(Sql.parse(sql).getFirst(), environment, List.of()).statement();
    }
}
