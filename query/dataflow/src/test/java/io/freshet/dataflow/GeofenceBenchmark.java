package io.freshet.dataflow;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.expr.geometry.Point;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times a truck's move among so many depots, for each number that is given as an argument, in steps of 1,000 moves and eight ranges on one thread. */
final class GeofenceBenchmark {
    private static final int TRUCKS = 20_000;
    private static final int STEP = 1000;
    private static final int STEPS = 40;
    private static final int ROUNDS = 9;
    private static final int RANGES = 8;

    private static final List<String> CONDITIONS = List.of(
            "d.fence @> point(t.lon, t.lat)",
            "d.written::polygon @> point(t.lon, t.lat)",
            "d.centre <-> point(t.lon, t.lat) < 0.02");

    private final Random random = new Random(1);
    private final Schema schema = new Schema("s").define("""
            CREATE TABLE s.trucks (id integer PRIMARY KEY, lon float8, lat float8);
            CREATE TABLE s.depots (id integer PRIMARY KEY, fence polygon, written text, centre point)""");
    private final TableDef trucks = schema.table("trucks");
    private final TableDef depots = schema.table("depots");
    private final byte[][] places = new byte[TRUCKS][];

    public static void main(String[] args) {
        for (String condition : CONDITIONS) {
            for (String count : args) {
                System.out.printf(
                        "%s, %s depots: %s%n",
                        condition, count, new GeofenceBenchmark().run(condition, Integer.parseInt(count)));
            }
        }
    }

    private String run(String condition, int count) {
        ViewDef view = schema.view("v", "SELECT t.id, d.id AS depot FROM s.trucks t JOIN s.depots d ON " + condition);
        Map<Long, Long> sizes = Map.of(trucks.id(), (long) TRUCKS, depots.id(), (long) count);
        Ranges ranges = new Ranges(Dataflow.compile(List.of(view), List.of(), RANGES, sizes), RANGES, Limits.NONE);
        Contents contents = new Contents();
        ranges.feed(depots, depots(count));
        ranges.feed(trucks, moves(IntStream.range(0, TRUCKS)));
        ranges.completeStep(contents);
        double[] micros = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            for (int step = 0; step < STEPS; step++) {
                List<Runnable> feeds = ranges.slice(
                        trucks, moves(random.ints(0, TRUCKS).distinct().limit(STEP)));
                long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                feeds.forEach(Runnable::run);
                ranges.completeStep(contents);
                micros[round] +=
                        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e3 / STEP / STEPS;
            }
        }
        Arrays.sort(micros);
        return "%.1f us a move, %d trucks inside"
                .formatted(micros[ROUNDS / 2], contents.counts(view).size());
    }

    /** Octagons, crowded toward one corner as the trucks are. */
    private RowBatch depots(int count) {
        RowBatch.Builder rows = RowBatch.builder();
        for (int id = 0; id < count; id++) {
            Point centre = anywhere();
            String corners = IntStream.range(0, 8)
                    .mapToObj(k -> "(" + (centre.x() + Math.cos(k * Math.PI / 4) / 50) + ","
                            + (centre.y() + Math.sin(k * Math.PI / 4) / 50) + ")")
                    .collect(Collectors.joining(",", "(", ")"));
            Datum fence = ValueType.of(depots.types().get(1)).parse(corners);
            rows.add(1, Datum.toRow(List.of(Datum.of(id), fence, Datum.of(corners), centre.toDatum())));
        }
        return rows.build();
    }

    private RowBatch moves(IntStream ids) {
        RowBatch.Builder rows = RowBatch.builder();
        ids.forEach(id -> {
            if (places[id] != null) {
                rows.add(-1, places[id]);
            }
            Point place = anywhere();
            places[id] = Datum.toRow(List.of(Datum.of(id), Datum.ofDouble(place.x()), Datum.ofDouble(place.y())));
            rows.add(1, places[id]);
        });
        return rows.build();
    }

    private Point anywhere() {
        return new Point(6 + 8 * Math.pow(random.nextDouble(), 1.5), 48 + 5 * Math.pow(random.nextDouble(), 1.5));
    }
}
