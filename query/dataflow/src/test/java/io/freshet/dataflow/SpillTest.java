package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.state.TestOverflow;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views whose state is several times the limit on their memory. */
class SpillTest {
    private static final int ROWS = 40_000;
    private static final long LIMIT_BYTES = 1 << 20;

    private final Schema schema =
            new Schema("s").define("CREATE TABLE s.t (id integer PRIMARY KEY, k integer, v integer)");
    private final TableDef table = schema.table("t");
    private final TestOverflow disk = new TestOverflow(1);
    private final Limits cramped =
            new Limits(LIMIT_BYTES, _ -> {}, Long.MAX_VALUE, disk.overflow(Long.MAX_VALUE, LIMIT_BYTES / 8));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, count(*), sum(v), avg(v::float8), variance(v), min(v), max(v::text) FROM s.t GROUP BY k",
                "SELECT DISTINCT k, v FROM s.t",
                "SELECT count(DISTINCT v) FROM s.t",
                "SELECT id % 3, percentile_cont(0.3) WITHIN GROUP (ORDER BY v), mode() WITHIN GROUP (ORDER BY k) FROM s.t GROUP BY 1",
                "SELECT DISTINCT ON (k) k, id FROM s.t ORDER BY k, v",
                "SELECT id, sum(v) OVER (PARTITION BY k ORDER BY id) FROM s.t",
                "SELECT id FROM s.t x WHERE v > (SELECT avg(v) FROM s.t y WHERE y.k = x.k)",
                "SELECT x.id, y.id AS other FROM s.t x LEFT JOIN s.t y ON y.id = x.v % 50000",
                "SELECT x.id FROM s.t x JOIN s.t y ON y.k = x.k AND y.v BETWEEN x.v AND x.v + 200000",
                "WITH RECURSIVE r (id) AS (SELECT 0 UNION SELECT t.id FROM s.t JOIN r ON t.id / 8 = r.id) TABLE r"
            })
    void answersAsItDoesInMemory(String query) {
        ViewDef view = schema.view("v", query);
        Ranges roomy = start(List.of(view), Limits.NONE);
        Ranges spilling = start(List.of(view), cramped);
        Contents expected = new Contents();
        Contents actual = new Contents();
        for (RowBatch changes : List.of(rows(1, _ -> true), rows(-1, id -> id % 7 == 6), rows(1, id -> id % 14 == 6))) {
            roomy.feed(table, changes);
            roomy.completeStep(expected);
            spilling.feed(table, changes);
            spilling.completeStep(actual);
            spilling.restart(disk);
            assertThat(actual.counts(view).equals(expected.counts(view))).isTrue();
        }
        assertThat(expected.counts(view)).isNotEmpty();
        assertThat(roomy.stateBytes()).isGreaterThan(LIMIT_BYTES);
    }

    @Test
    void aViewThatIsDroppedFromItsGroupLeavesNoFiles() {
        ViewDef big = schema.view("big", "SELECT k, min(v) FROM s.t x WHERE id IN (SELECT v FROM s.t) GROUP BY k");
        ViewDef total = schema.view("total", "SELECT count(*) FROM s.t");
        Ranges ranges = start(List.of(big, total), cramped);
        Contents contents = new Contents();
        ranges.feed(table, rows(1, _ -> true));
        ranges.completeStep(contents);
        assertThat(disk.filesOpen()).isPositive();

        ranges.evict(0, List.of(big.id()));
        ranges.completeStep(contents);
        assertThat(disk.filesOpen()).isZero();
        ranges.restart(disk);
        ranges.feed(table, rows(-1, id -> id >= 100));
        ranges.completeStep(contents);
        assertThat(contents.lines(total)).containsExactly("100");
        assertThat(disk.filesOpen()).isZero();
    }

    private Ranges start(List<ViewDef> views, Limits limits) {
        return new Ranges(Dataflow.compile(views, schema.views(), 1, Map.of(table.id(), (long) ROWS)), 1, limits);
    }

    private static RowBatch rows(long diff, IntPredicate wanted) {
        RowBatch.Builder rows = RowBatch.builder();
        for (int id = 0; id < ROWS; id++) {
            if (wanted.test(id)) {
                rows.add(
                        diff,
                        new RowBuilder()
                                .addWord(id)
                                .addWord(id * 7919L % (ROWS / 2))
                                .addWord(id * 104_729L % 1_000_003));
            }
        }
        return rows.build();
    }
}
