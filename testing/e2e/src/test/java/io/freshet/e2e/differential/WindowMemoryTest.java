package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ViewDef;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.expr.Datum;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a window builds for one partition counts toward a query's memory while it is built. */
class WindowMemoryTest {
    private static final long LIMIT = 16 << 20;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT first_value(note) OVER (ORDER BY id) FROM (SELECT id, repeat('x', 15000 / id / id) AS note FROM generate_series(1, 20000) id) t",
                "SELECT string_agg('xxxxxxxxxx', '') OVER (ORDER BY id) FROM generate_series(1, 6000) id",
                "SELECT lag(a) OVER () FROM (SELECT 1 AS a FROM generate_series(1, 2000), generate_series(1, 2000) b) t"
            })
    void aPartitionIsStoppedSoonAfterItPassesTheLimit(String query) {
        Plan plan = new Database()
                .bindView("CREATE MATERIALIZED VIEW v AS " + query, 1)
                .plan();
        LongSummaryStatistics used = new LongSummaryStatistics();

        assertThatThrownBy(() -> OneShot.evaluate(plan, _ -> List.of(), new Limits(LIMIT, used)))
                .hasMessageContaining("its limit of 16 MB");
        assertThat(used.getMax()).isLessThan(2 * LIMIT);
    }

    @Test
    void theRowsThatATopKRenumbersCountWhileItDoes() {
        Database database = new Database();
        database.define("CREATE TABLE s.t (id int PRIMARY KEY, note text)");
        TableDef table = database.catalog().table("s", "t").orElseThrow();
        ViewDef view = database.bindView(
                "CREATE MATERIALIZED VIEW v AS SELECT sum(n + length(note)) FROM (SELECT note, row_number() OVER (ORDER BY id) AS n FROM s.t) q",
                100);
        AtomicLong peak = new AtomicLong();
        Engine engine = new Engine(
                List.of(view),
                database.catalog(),
                1,
                Map.of(),
                new Limits(Long.MAX_VALUE, used -> peak.accumulateAndGet(used, Math::max)));
        Datum note = Datum.of("x".repeat(1000));
        ToLongFunction<IntStream> peakOfAdding = ids -> {
            peak.set(0);
            engine.feed(ids.mapToObj(id -> new Engine.Change(table, 1, List.of(Datum.of(id), note)))
                    .toList());
            engine.finishStep();
            return peak.get();
        };
        int rows = 8000;
        var _ = peakOfAdding.applyAsLong(IntStream.rangeClosed(1, rows));

        long atTheEnd = peakOfAdding.applyAsLong(IntStream.of(rows + 1));
        long atTheStart = peakOfAdding.applyAsLong(IntStream.of(0));

        assertThat(atTheEnd).isGreaterThan(1000L * rows);
        assertThat(atTheStart - atTheEnd).as("the rows before and after").isGreaterThan(2 * 1000L * rows);
    }
}
