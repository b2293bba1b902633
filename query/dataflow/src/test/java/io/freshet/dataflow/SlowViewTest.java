package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that take too long, by a clock that moves each time it is read, and so in step with the work. */
@Timeout(60)
class SlowViewTest {
    private final Schema schema = new Schema("s").define("CREATE TABLE s.t (id integer PRIMARY KEY, k integer)");
    private final TableDef table = schema.table("t");
    private final ViewDef cheap = schema.view("cheap", "SELECT count(*) FROM s.t");
    private final Contents contents = new Contents();
    private long nanosAReading = 200_000;
    private long cpuNanos;
    private long pausedNanos;
    private long pauseAReading;

    /** Each would take many seconds, or hours. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                """
                WITH RECURSIVE r (id, n) AS (SELECT id, k FROM s.t UNION ALL SELECT id, n + 1 FROM r WHERE n > 0)
                SELECT id, count(*) FROM r GROUP BY id""",
                "SELECT max(x.id * y.id + z.id) FROM s.t x JOIN s.t y USING (k) JOIN s.t z USING (k)",
                "SELECT count(*) FROM s.t WHERE repeat('ab', 20000 + id) ~ '(a|b)*c(a|b)*$'"
            })
    void aRunawayIsEvictedFromAFillAndFromAStep(String query) {
        ViewDef slow = schema.view("slow", query);
        for (int emptySteps = 0; emptySteps < 2; emptySteps++) {
            Contents seen = new Contents();
            RangeDataflow range = open(cheap, slow);
            IntStream.range(0, emptySteps).forEach(_ -> step(range, RowBatch.EMPTY, seen));
            step(range, rows(1, 0, 5000), seen);

            assertThat(range.evicted()).containsExactly(slow.id());
            assertThat(seen.lines(cheap)).containsExactly("5000");
            step(range, rows(-1, 0, 1000), seen);
            assertThat(seen.lines(cheap)).containsExactly("4000");
        }
    }

    @Test
    void aViewThatIsRatherSlowIsEvictedOnlyOnceThatIsItsHabit() {
        ViewDef slow = runningTotal();
        RangeDataflow range = open(cheap, slow);
        nanosAReading = 1;
        step(range, rows(1, 2, 100_000), contents);
        long before = cpuNanos;
        step(range, rows(1, 1, 2), contents);
        nanosAReading = 800_000_000 / (cpuNanos - before);

        int steps = 0;
        for (; range.evicted().isEmpty() && steps < 20; steps++) {
            step(range, rows(steps % 2 == 0 ? 1 : -1, 0, 1), contents);
        }
        assertThat(steps).isBetween(4, 6);
        assertThat(range.evicted()).containsExactly(slow.id());
    }

    @Test
    void neitherABigStepNorAPausedProcessEvictsAnything() {
        RangeDataflow range = open(cheap, schema.view("sums", "SELECT k, sum(id) FROM s.t GROUP BY k"));
        step(range, RowBatch.EMPTY, contents);
        step(range, rows(1, 0, 2_000_000), contents);
        pauseAReading = 5_000_000_000L;
        step(range, rows(-1, 0, 10), contents);
        assertThat(range.evicted()).isEmpty();
    }

    private ViewDef runningTotal() {
        return schema.view("slow", "SELECT max(s) FROM (SELECT sum(k) OVER (ORDER BY id) AS s FROM s.t) totals");
    }

    private RangeDataflow open(ViewDef... views) {
        Timesheet.Clocks clocks = new Timesheet.Clocks(
                () -> {
                    cpuNanos += nanosAReading;
                    pausedNanos += pauseAReading;
                    return cpuNanos + pausedNanos;
                },
                () -> cpuNanos);
        return Dataflow.compile(List.of(views), schema.views(), 1, Map.of(table.id(), 1000L))
                .open(0, new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, null, Integer.MAX_VALUE, clocks));
    }

    private static void step(RangeDataflow range, RowBatch changes, Contents output) {
        range.feed(0, changes);
        do {
            List<byte[]> sent = range.beginPass(false);
            while (!sent.isEmpty()) {
                sent = range.nextStage(sent);
            }
        } while (!range.stepComplete());
        while (range.hasOutput()) {
            range.takeOutput(1 << 20).forEach(output);
        }
    }

    private static RowBatch rows(long diff, int from, int to) {
        RowBatch.Builder rows = RowBatch.builder();
        IntStream.range(from, to)
                .forEach(id -> rows.add(diff, new RowBuilder().addWord(id).addWord(1)));
        return rows.build();
    }
}
