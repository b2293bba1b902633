package io.freshet.dataflow;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.value.Times;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Times a step with one change through each operator, for each table size that is given as an argument. Two rows in five
 * share one key. {@code -Doperators=REGEX} chooses the cases.
 */
final class OperatorBenchmark {
    private static final int STEPS = 10_000;

    /** The median round counts, so that neither the compiler's warm-up nor a collection does. */
    private static final int ROUNDS = 9;

    private static final long MOST_NANOS = 1_000_000_000;
    private static final int KEYS = 1000;
    private static final long DAY = 86_400_000_000L;

    private enum Change {
        /** A new v and time for any row of the big table. */
        ANY_ROW,
        /** The same for one of its last ten rows by id. */
        LAST_ROW,
        /** The same for a row of the small table. */
        SMALL_ROW,
        /** No write, but time passes, by which about one row comes due. */
        TICK,
        /** The same, with a day between the ticks and between the rows' times. */
        DAY
    }

    private record Case(String name, Change change, String query) {}

    private OperatorBenchmark() {}

    public static void main(String[] args) throws IOException {
        for (Case each : cases()) {
            micros(each, 10 * KEYS);
            StringBuilder line = new StringBuilder("| " + each.name);
            for (String rows : args) {
                line.append(" | %.1f".formatted(micros(each, Integer.parseInt(rows))));
            }
            System.out.println(line + " |");
        }
    }

    private static List<Case> cases() throws IOException {
        try (InputStream file = OperatorBenchmark.class.getResourceAsStream("/operators.txt")) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" \\| ", 3))
                    .map(parts -> new Case(parts[0], Change.valueOf(parts[1]), parts[2]))
                    .filter(each -> each.name.matches(System.getProperty("operators", ".*")))
                    .toList();
        }
    }

    private static double micros(Case each, int rows) {
        String columns = " (id integer PRIMARY KEY, k integer, v integer, at timestamptz);";
        Schema schema = new Schema("s").define("CREATE TABLE s.t" + columns + "CREATE TABLE s.d" + columns);
        ViewDef view = schema.view("v", each.query);
        Ranges ranges = new Ranges(Dataflow.compile(List.of(view), List.of(), 1, Map.of()), 1, Limits.NONE);
        Random random = new Random();
        long tick = each.change == Change.DAY ? DAY : 1;
        Table small = new Table(schema.table("d"), random.ints(KEYS, 0, rows).toArray(), tick);
        Table big = new Table(schema.table("t"), random.ints(rows, 0, rows).toArray(), tick);
        ranges.setTime(0);
        ranges.feed(small.table, small.rows());
        ranges.feed(big.table, big.rows());
        ranges.completeStep(_ -> {});

        IntConsumer step = number -> {
            switch (each.change) {
                case ANY_ROW -> ranges.feed(big.table, big.update(random.nextInt(rows), random.nextInt(rows)));
                case LAST_ROW ->
                    ranges.feed(big.table, big.update(rows - 1 - random.nextInt(10), random.nextInt(rows)));
                case SMALL_ROW -> ranges.feed(small.table, small.update(random.nextInt(KEYS), random.nextInt(rows)));
                case TICK, DAY -> ranges.setTime(number * tick);
            }
            ranges.completeStep(_ -> {});
        };
        return IntStream.range(0, ROUNDS)
                .mapToDouble(round -> micros(step, 1 + round * STEPS))
                .sorted()
                .toArray()[ROUNDS / 2];
    }

    private static double micros(IntConsumer step, int first) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long deadline = System.nanoTime() + MOST_NANOS;
        int steps = 0;
        while (steps < STEPS && System.nanoTime() < deadline) {
            step.accept(first + steps++);
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e3 / steps;
    }

    /** A row's time is its v in ticks. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Table(TableDef table, int[] values, long tick) {
        RowBatch rows() {
            RowBatch.Builder batch = RowBatch.builder();
            for (int id = 0; id < values.length; id++) {
                batch.add(1, row(id));
            }
            return batch.build();
        }

        RowBatch update(int id, int value) {
            RowBatch.Builder update = RowBatch.builder().add(-1, row(id));
            values[id] = value;
            return update.add(1, row(id)).build();
        }

        private RowBuilder row(int id) {
            return new RowBuilder()
                    .addWord(id)
                    .addWord(id % 5 < 2 ? 0 : id % KEYS)
                    .addWord(values[id])
                    .addWord(Times.UNIX_EPOCH + values[id] * tick);
        }
    }
}
