package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.LongSummaryStatistics;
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
                "SELECT row_number() OVER (ORDER BY id), note FROM (SELECT id, repeat('x', 500) AS note FROM generate_series(1, 20000) id) t",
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
}
