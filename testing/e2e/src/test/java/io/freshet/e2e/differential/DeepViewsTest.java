package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.Dataflow;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view that CREATE accepts must never overflow a worker's stack, so the deepest of each kind is run on a small one. */
class DeepViewsTest {
    private static final int STACK_BYTES = 1 << 20;

    private final Database database = new Database();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            % | WITH c AS (%) SELECT c.id FROM c JOIN c d ON c.id = d.id | SELECT id FROM s.t
            % | SELECT id + id - id AS id FROM (%) z WHERE id > 0 | SELECT id FROM s.t
            SELECT t.id FROM s.t % | % JOIN s.t t# ON t#.a = t.id + # - # | JOIN s.t u USING (id)
            SELECT t.id FROM s.t % | % LEFT JOIN s.t t# ON t#.a = t.id AND t#.id < # | JOIN s.t u USING (id)
            SELECT id FROM s.t WHERE % | % AND EXISTS (SELECT FROM s.t u WHERE u.a = t.id AND u.id <= t.a + #) | true
            SELECT % FROM s.t | CASE WHEN a = 1 THEN (%)::text::int END | id
            """)
    void theDeepestViewThatIsAcceptedRuns(String statement, String level, String core) throws Exception {
        database.define("CREATE TABLE s.t (id integer PRIMARY KEY, a integer)");
        int accepted = 0;
        for (int step = 256; step > 0; step /= 2) {
            accepted += bind(statement, level, core, accepted + step).isPresent() ? step : 0;
        }
        ViewDef view = bind(statement, level, core, accepted).orElseThrow();
        TableDef table = database.catalog().table("s", "t").orElseThrow();
        FutureTask<Answer> run = new FutureTask<>(() -> {
            Engine engine = new Engine(List.of(view), database.catalog(), 2, Map.of());
            engine.feed(database.replace(table, List.of(List.of("1", "1"))));
            engine.finishStep();
            return engine.read(view, List.of());
        });
        Thread.ofPlatform().stackSize(STACK_BYTES).start(run);
        assertThat(run.get().rows()).containsExactly("(1)");
        assertThat(accepted).isGreaterThan(5);
    }

    private Optional<ViewDef> bind(String statement, String level, String core, int depth) {
        String nested = core;
        for (int i = 0; i < depth; i++) {
            nested = level.replace("#", String.valueOf(i)).replace("%", nested);
        }
        try {
            ViewDef view = database.bindView("CREATE MATERIALIZED VIEW deep AS " + statement.replace("%", nested), 100);
            Dataflow.check(view);
            return Optional.of(view);
        } catch (SqlException refusal) {
            assertThat(refusal.state()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
            return Optional.empty();
        }
    }
}
