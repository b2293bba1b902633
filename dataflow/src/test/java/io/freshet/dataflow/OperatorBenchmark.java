package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.value.Times;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Times a step of one updated row through each operator, for each table size that is given as an argument. Two rows in five
 * share one key.
 */
final class OperatorBenchmark {
    private static final int STEPS = 50_000;
    private static final int KEYS = 1000;

    /** @param atEnd whether the updated rows are the last ten by id, rather than any */
    private record Case(String name, boolean atEnd, String query) {}

    private static final List<Case> CASES = List.of(
            new Case("filter", false, "SELECT id FROM s.t WHERE v % 1000 = 0"),
            new Case("inner join", false, "SELECT t.v, d.v AS w FROM s.t JOIN s.d ON d.id = t.k"),
            new Case("full join", false, "SELECT t.v, d.v AS w FROM s.t FULL JOIN s.d ON d.id = t.k"),
            new Case("anti join", false, "SELECT id FROM s.t WHERE NOT EXISTS (SELECT 1 FROM s.t u WHERE u.id = t.v)"),
            new Case("sum", false, "SELECT k, sum(v) FROM s.t GROUP BY k"),
            new Case("min and max", false, "SELECT k, min(v), max(v) FROM s.t GROUP BY k"),
            new Case("count distinct", false, "SELECT k, count(DISTINCT v) FROM s.t GROUP BY k"),
            new Case("variance", false, "SELECT k, variance(v) FROM s.t GROUP BY k"),
            new Case("top 10", false, "SELECT id FROM s.t ORDER BY v LIMIT 10"),
            new Case("lag", false, "SELECT v - lag(v) OVER (PARTITION BY k ORDER BY id) FROM s.t"),
            new Case("running sum", true, "SELECT sum(v) OVER (ORDER BY id) FROM s.t"),
            new Case("above the average", false, "SELECT count(*) FROM s.t WHERE v > (SELECT avg(v) FROM s.t)"),
            new Case("now()", false, "SELECT count(*) FROM s.t WHERE at < now()"),
            new Case(
                    "recursion",
                    true,
                    "WITH RECURSIVE r (id, v) AS (SELECT 1, 0 UNION SELECT t.id, t.v FROM r JOIN s.t ON t.id / 8 = r.id) SELECT sum(v) FROM r"));

    private OperatorBenchmark() {}

    public static void main(String[] args) {
        for (Case each : CASES) {
            micros(each, 10 * KEYS);
            StringBuilder line = new StringBuilder(each.name);
            for (String rows : args) {
                line.append(" | %.1f us".formatted(micros(each, Integer.parseInt(rows))));
            }
            System.out.println(line);
        }
    }

    private static double micros(Case each, int rows) {
        Schema schema = new Schema("s")
                .define("CREATE TABLE s.t (id integer PRIMARY KEY, k integer, v integer, at timestamptz);"
                        + "CREATE TABLE s.d (id integer PRIMARY KEY, k integer, v integer, at timestamptz)");
        ViewDef view = schema.view("v", each.query);
        Ranges ranges = new Ranges(Dataflow.compile(List.of(view), List.of(), 1, Map.of()), 1, Limits.NONE);
        Random random = new Random();
        int[] values = random.ints(rows, 0, rows).toArray();
        TableDef table = schema.table("t");
        ranges.setTime(0);
        load(ranges, schema.table("d"), new int[KEYS]);
        load(ranges, table, values);
        ranges.completeStep(_ -> {});
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int step = 1; step <= STEPS; step++) {
            int id = each.atEnd ? rows - 1 - random.nextInt(10) : random.nextInt(rows);
            RowBatch.Builder update = RowBatch.builder().add(-1, row(id, values[id]));
            values[id] = random.nextInt(rows);
            ranges.setTime(step);
            ranges.feed(table, update.add(1, row(id, values[id])).build());
            ranges.completeStep(_ -> {});
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e3 / STEPS;
    }

    private static void load(Ranges ranges, TableDef table, int[] values) {
        RowBatch.Builder batch = RowBatch.builder();
        for (int id = 0; id < values.length; id++) {
            batch.add(1, row(id, values[id]));
        }
        ranges.feed(table, batch.build());
    }

    private static RowBuilder row(int id, int value) {
        return new RowBuilder()
                .addWord(id)
                .addWord(id % 5 < 2 ? 0 : id % KEYS)
                .addWord(value)
                .addWord(Times.UNIX_EPOCH + value);
    }
}
