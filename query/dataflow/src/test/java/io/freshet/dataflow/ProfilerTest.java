package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who is to blame for a group's work. Row {@code i} of the table is due at second {@code i}. */
class ProfilerTest {
    private static final int ROWS = 20_000;
    private static final long SECOND = 1_000_000;

    private final Schema schema = new Schema("s").define("CREATE TABLE s.t (id integer PRIMARY KEY, k integer)");
    private final TableDef table = schema.table("t");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                SELECT id, now() - to_timestamp(id) AS age FROM s.t                | 1     | 10    | true
                SELECT max(md5(concat(now(), id))) FROM s.t                        | 1     | 10    | true
                SELECT id FROM s.t WHERE to_timestamp(id) > now()                  | 10000 | 10    | true
                SELECT id FROM s.t WHERE to_timestamp(id) > now()                  | 1000  | 1000  | false
                SELECT id, now() - to_timestamp(id) AS age FROM s.t                | 1     | 20000 | false
                SELECT count(*) FROM s.t x JOIN s.t y ON x.id % 7 = y.id % 7 AND x.id + y.id > 0 WHERE x.id > 20000 | 1 | 10 | false
                """)
    void workIsTheClocksIfTimeChangesFarMoreRowsThanWritesDo(String query, int seconds, int writes, boolean isClocks) {
        Dataflow dataflow = compile(List.of(schema.view("v", query)));

        assertThat(dataflow.newProfiler().isDrivenByClock(usageOfAStep(dataflow, seconds, writes)))
                .isEqualTo(isClocks);
    }

    @Test
    void eachViewIsToldItsOwnCostliestOperator() {
        Dataflow dataflow = compile(List.of(
                schema.view(
                        "running", "SELECT max(s) FROM (SELECT sum(id) OVER (ORDER BY id DESC) AS s FROM s.t) totals"),
                schema.view("few", "SELECT id FROM s.t WHERE k = 2")));
        Profiler profiler = dataflow.newProfiler();
        List<Optional<String>> descriptions = profiler.descriptions();
        Usage usage = usageOfAStep(dataflow, 0, 10);
        int window = placeOf("Window", descriptions);
        usage.nanos()[window] = 1000;
        int filter = placeOf("Filter", descriptions);
        usage.nanos()[filter] = 10;
        // Half of this is each view's.
        usage.nanos()[0] = 18;

        assertThat(profiler.costliest(usage, descriptions)).containsExactly(window, filter);
        assertThat(profiler.costliest(Usage.none(descriptions.size()), descriptions))
                .containsExactly(-1, -1);
    }

    @Test
    void aViewOverAnotherOfItsGroupPaysOnlyForWhatItAdds() {
        ViewDef latest = schema.view("latest", "SELECT DISTINCT ON (k) k, id FROM s.t ORDER BY k, id DESC");
        ViewDef total = schema.view("total", "SELECT sum(id) FROM latest");
        Dataflow both = compile(List.of(latest, total));
        Dataflow alone = Dataflow.compile(List.of(total), List.of(latest), 2, Map.of());

        assertThat(both.newProfiler().shares(usageOfAStep(both, 0, 1)).state()[1])
                .isStrictlyBetween(0.0, 0.01);
        assertThat(alone.newProfiler().shares(usageOfAStep(alone, 0, 1)).state())
                .containsExactly(1);
    }

    private static int placeOf(String start, List<Optional<String>> descriptions) {
        return IntStream.range(0, descriptions.size())
                .filter(step -> descriptions.get(step).orElse("").startsWith(start))
                .findFirst()
                .orElseThrow();
    }

    private Dataflow compile(List<ViewDef> views) {
        return Dataflow.compile(views, views, 2, Map.of(table.id(), (long) ROWS));
    }

    private Usage usageOfAStep(Dataflow dataflow, int seconds, int writes) {
        Ranges ranges = new Ranges(dataflow, 2, Limits.NONE);
        ranges.setTime(0);
        ranges.feed(table, rows(0, ROWS));
        ranges.completeStep(_ -> {});
        Usage filled = ranges.usage();
        ranges.setTime(seconds * SECOND);
        ranges.feed(table, rows(ROWS, ROWS + writes));
        ranges.completeStep(_ -> {});
        return ranges.usage().perSecondSince(filled, 1000 * SECOND);
    }

    private static RowBatch rows(int from, int to) {
        RowBatch.Builder rows = RowBatch.builder();
        IntStream.range(from, to)
                .forEach(id -> rows.add(1, new RowBuilder().addWord(id).addWord(1)));
        return rows.build();
    }
}
