package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long chain of operators is cut, so the stack that a step needs doesn't grow with the view. */
class LongChainsTest {
    private static final int JOINS = 140;

    private final Database database = new Database();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT x.id FROM s.t x %                                                                                     | 1
        SELECT x.id FROM s.t x %                                                                                     | 2
        WITH RECURSIVE r (id) AS (VALUES (1) UNION ALL SELECT x.id + 1 FROM r x % WHERE u.a > x.id) SELECT id FROM r | 1
        WITH RECURSIVE r (id) AS (VALUES (1) UNION SELECT x.id + 1 FROM r x % WHERE u.a > x.id) SELECT id FROM r     | 2
        """)
    void aChainThatIsCutGivesTheSameRows(String query, int ranges) {
        ViewDef view = view(query);
        Engine engine = new Engine(List.of(view), database.catalog(), ranges, Map.of());

        assertThat(step(engine, view, 4)).containsExactlyInAnyOrder("(1)", "(2)", "(3)", "(4)");
        assertThat(step(engine, view, 2)).containsExactlyInAnyOrder("(1)", "(2)");
    }

    /** Frames are counted, since their size depends on what has been compiled. Uncut, a join adds ten. */
    @Test
    void theStackHoldsOnlyAPartOfTheChain() {
        database.define("CREATE TABLE s.u (id integer PRIMARY KEY, a integer)");
        ViewDef view = view("SELECT x.id FROM s.u x %");
        var _ = database.replace(table(), rows(4));
        LongSummaryStatistics depths = new LongSummaryStatistics();
        Limits counting = new Limits(
                Long.MAX_VALUE, _ -> depths.accept(StackWalker.getInstance().<Long>walk(Stream::count)));

        OneShot query = new OneShot(new OneShot.Compiled(view.plan(), Set.of()), counting, false);
        // Every join has its other side by the time that the rows of s.u come, so they pass through them all at once.
        for (String name : List.of("t", "u")) {
            query.feed(
                    new Plan.TableScan(database.catalog().table("s", name).orElseThrow()), database.contents(table()));
        }
        query.finish();
        RowBatch result = query.take(Integer.MAX_VALUE);

        assertThat(result.size()).isEqualTo(4);
        assertThat(depths.getMax() - depths.getMin()).isBetween(100L, 4L * JOINS);
    }

    private ViewDef view(String query) {
        database.define("CREATE TABLE s.t (id integer PRIMARY KEY, a integer)");
        String joins = IntStream.range(0, JOINS)
                .mapToObj(i -> " LEFT JOIN s.t t# ON t#.id = x.id + # - # AND t#.a > 0".replace("#", String.valueOf(i)))
                .collect(Collectors.joining("", "JOIN s.t u ON u.id = x.id", ""));
        return database.bindView("CREATE MATERIALIZED VIEW deep AS " + query.replace("%", joins), 100);
    }

    private TableDef table() {
        return database.catalog().table("s", "t").orElseThrow();
    }

    /** They count up to a number, which each also holds. */
    private static List<List<String>> rows(int last) {
        return IntStream.rangeClosed(1, last)
                .mapToObj(id -> List.of(String.valueOf(id), String.valueOf(last)))
                .toList();
    }

    private List<String> step(Engine engine, ViewDef view, int last) {
        engine.feed(database.replace(table(), rows(last)));
        engine.finishStep();
        return engine.read(view, List.of()).rows();
    }
}
