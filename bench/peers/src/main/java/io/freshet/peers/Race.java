package io.freshet.peers;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Arguments: an engine (freshet, hand, or Deephaven's plan: a, b or none), a view, the changes in a step, the items,
 * and the changes to time. As many changes again come first, untimed. Prints one line.
 */
public final class Race {
    private Race() {}

    public static void main(String[] args) {
        View view = View.valueOf(args[1].toUpperCase());
        int stepSize = Integer.parseInt(args[2]);
        int items = Integer.parseInt(args[3]);
        int changes = Integer.parseInt(args[4]);

        long empty = Meter.liveBytes();
        Shop shop = new Shop(items);
        long rows = rowsRead(view, shop);
        Engine engine = engine(args[0], view, shop);
        long coldFill = timeFill(engine, shop);
        Phase timed = null;
        for (int phase = 0; phase < 2; phase++) {
            timed = run(engine, view, shop, stepSize, changes);
        }
        long rowsAtEnd = rowsRead(view, shop);
        shop.tables.forEach(table -> {
            table.rows.clear();
            table.rows.trimToSize();
        });
        long heap = Meter.liveBytes() - empty;
        long warmFill = 0;
        for (int again = 0; again < Integer.getInteger("fills", 0); again++) {
            Shop same = new Shop(items);
            warmFill = timeFill(engine(args[0], view, same), same);
        }
        System.out.printf(
                "engine=%s view=%s step=%d ns=%.0f thread_ns=%.0f table_ns=%.0f worst_ms=%.0f heap_bytes_a_row=%.1f"
                        + " cold_fill_ns=%.0f warm_fill_ns=%.0f rows=%s %s%n",
                args[0],
                args[1],
                stepSize,
                timed.process,
                timed.thread,
                timed.table,
                timed.worstMillis,
                (double) heap / rowsAtEnd,
                (double) coldFill / rows,
                (double) warmFill / rows,
                engine.tally(),
                engine.notes());
        System.exit(0);
    }

    /** Nanoseconds for each change to a table that the view reads. */
    private record Phase(double process, double thread, double table, double worstMillis) {}

    private static Phase run(Engine engine, View view, Shop shop, int stepSize, int changes) {
        Queue<Runnable> steps = new ArrayDeque<>();
        double read = 0;
        for (int made = 0; made < changes; made += stepSize) {
            List<List<Shop.Change>> step = shop.step(stepSize);
            for (int table = 0; table < step.size(); table++) {
                read += view.reads(shop.tables.get(table)) ? step.get(table).size() : 0;
            }
            steps.add(engine.step(step));
        }
        System.gc();
        long table = engine.tableNanos();
        long process = Meter.processNanos();
        long thread = Meter.threadNanos();
        long worst = 0;
        while (!steps.isEmpty()) {
            long start = Meter.threadNanos();
            steps.remove().run();
            worst = Math.max(worst, Meter.threadNanos() - start);
        }
        table = engine.tableNanos() - table;
        return new Phase(
                (Meter.processNanos() - process - table) / read,
                (Meter.threadNanos() - thread - table) / read,
                table / read,
                worst / 1e6);
    }

    private static long timeFill(Engine engine, Shop shop) {
        Runnable fill = engine.fill(shop);
        System.gc();
        long start = Meter.processNanos();
        fill.run();
        return Meter.processNanos() - start;
    }

    static long rowsRead(View view, Shop shop) {
        return shop.tables.stream()
                .filter(view::reads)
                .flatMap(table -> table.rows.stream())
                .filter(row -> row != null)
                .count();
    }

    private static Engine engine(String name, View view, Shop shop) {
        return switch (name) {
            case "freshet" -> new FreshetEngine(view, shop);
            case "hand" -> new HandEngine(view);
            default -> new DeephavenEngine(view, name);
        };
    }
}
