package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class OneShotTest {
    private final Schema schema = new Schema("s")
            .define("CREATE TABLE s.t (id integer PRIMARY KEY, name text, v integer);"
                    + "CREATE MATERIALIZED VIEW names AS SELECT name FROM s.t");
    private final RowBatch table = RowBatch.builder()
            .add(1, new RowBuilder().addWord(1).addText("a").addWord(0))
            .add(1, new RowBuilder().addWord(2).addText("b").addWord(5))
            .build();
    private final RowBatch view =
            RowBatch.builder().add(3, new RowBuilder().addText("b")).build();

    @Test
    void readsAViewFromItsRowsRatherThanItsDefinition() {
        assertThat(evaluate("SELECT v FROM s.t JOIN names USING (name)", Limits.NONE))
                .isEqualTo(Map.of(List.of(Datum.of(5)), 3L));
    }

    @Test
    void aggregatesNoRowsIntoOne() {
        assertThat(evaluate("SELECT count(*), max(v) FROM s.t WHERE id > 2", Limits.NONE))
                .isEqualTo(Map.of(List.of(Datum.of(0), Datum.NULL), 1L));
    }

    @Test
    void throwsTheErrorOfARow() {
        assertThatThrownBy(() -> evaluate("SELECT 1 / v FROM s.t", Limits.NONE))
                .isInstanceOf(SqlException.class)
                .hasMessage("division by zero");
    }

    @Test
    void canBeCancelled() {
        Limits cancelled = new Limits(Long.MAX_VALUE, _ -> {
            throw new CancellationException();
        });
        assertThatThrownBy(() -> evaluate("SELECT * FROM s.t", cancelled)).isInstanceOf(CancellationException.class);
    }

    private Map<List<Datum>, Long> evaluate(String query, Limits limits) {
        Map<List<Datum>, Long> counts = new HashMap<>();
        Contents.add(
                OneShot.evaluate(
                        schema.query(query), scan -> List.of(scan instanceof Plan.ViewScan ? view : table), limits),
                counts);
        return counts;
    }
}
