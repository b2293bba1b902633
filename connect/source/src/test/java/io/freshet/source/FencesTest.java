package io.freshet.source;

import static io.freshet.source.SimulatedSource.state;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's part in DDL that can void a plan. Statements are bound to the table as it was before the DDL. */
class FencesTest {
    private static final SqlError NOT_EMPTY = new SqlError(SqlState.NOT_NULL_VIOLATION, "not empty");

    private final SimulatedSource source = new SimulatedSource(1, """
            CREATE TABLE s.t (id bigint PRIMARY KEY, x bigint, y bigint);
            CREATE TABLE s.other (id bigint PRIMARY KEY)""");
    private final TableDef table = source.sql.table("t");
    private final TableDef withoutX = table.withoutColumn(1).atGeneration(2);

    private String commit(Operation operation) {
        return state(source.sim.await(done -> source.writer.begin().commit(List.of(operation), done)));
    }

    private void fence() {
        assertThat(commit(new Operation.Fence(table, null))).isEqualTo("ok");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        UPDATE s.t SET y = 7 WHERE id = 1                                                | ok
        INSERT INTO s.t (id, y) VALUES (2, 7)                                            | ok
        INSERT INTO s.t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET y = excluded.y    | ok
        DELETE FROM s.t WHERE y = 1                                                      | ok
        UPDATE s.t SET x = 7 WHERE id = 1                                                | 42703
        UPDATE s.t SET y = x                                                             | 42703
        INSERT INTO s.t VALUES (2, NULL)                                                 | 42703
        INSERT INTO s.t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET y = excluded.x    | 42703
        DELETE FROM s.t WHERE x = 1                                                      | 42703
        DELETE FROM s.t RETURNING x                                                      | 42703
        SELECT * FROM s.t                                                                | 42703
        """)
    void aStatementWaitsAtAFenceThroughAFailoverAndThenRunsUnlessItsColumnIsGone(String statement, String outcome) {
        source.commit("INSERT INTO s.t VALUES (1, 1, 1)");
        fence();
        List<TransactionResult> results = source.startCommit(statement);
        source.sim.node(source.primary()).kill();
        assertThat(state(source.commit("INSERT INTO s.other VALUES (1)"))).isEqualTo("ok");
        source.sim.runFor(ofSeconds(1));
        assertThat(results).isEmpty();

        commit(new Operation.Alter(withoutX));
        source.sim.runUntil(() -> !results.isEmpty());
        assertThat(state(results.getFirst())).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({
        "1, x, false, 40001", "20, x, false, 42703",
        "1, y, false, ok", "20, y, false, ok",
        "1, y, true, 42P01", "20, y, true, 42P01"
    })
    void anOpenTransactionCommitsOnlyIfWhatItUsedIsStillThere(int rows, String column, boolean drops, String outcome) {
        Transaction open = source.writer.begin();
        for (int id = 0; id < rows; id++) {
            source.execute(open, "INSERT INTO s.t (id, " + column + ") VALUES (" + id + ", 7)");
        }
        fence();
        List<TransactionResult> results = new ArrayList<>();
        open.commit(List.of(), results::add);
        source.sim.runFor(ofSeconds(1));
        assertThat(results).isEmpty();

        commit(drops ? new Operation.Drop(table) : new Operation.Alter(withoutX));
        source.sim.runUntil(() -> !results.isEmpty());
        assertThat(state(results.getFirst())).isEqualTo(outcome);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aFenceChecksWhatItsTransactionRead(int reads) {
        Transaction migration = source.writer.begin();
        for (int i = 0; i < reads; i++) {
            source.execute(migration, "SELECT * FROM s.t");
        }
        source.commit("INSERT INTO s.t VALUES (1, 1, 1)");

        assertThat(state(source.sim.await(done -> migration.commit(List.of(new Operation.Fence(table, null)), done))))
                .isEqualTo("40001");
        assertThat(state(source.commit("INSERT INTO s.t VALUES (2, 2, 2)"))).isEqualTo("ok");
    }

    @Test
    void aBigCommitThatIsUnderWayGoesAheadOfAFence() {
        Transaction loading = source.writer.begin();
        Operation load = source.sql.load("t", 1, 100_000, id -> new long[] {id, id, id});
        source.sim.<TransactionResult>await(done -> loading.execute(List.of(load), done));
        List<TransactionResult> results = new ArrayList<>();
        loading.commit(List.of(), results::add);
        source.sim.runFor(ofMillis(1));

        assertThat(results).isEmpty();
        assertThat(commit(new Operation.Fence(table, NOT_EMPTY))).isEqualTo("23502");
        source.sim.runUntil(() -> !results.isEmpty());
        assertThat(state(results.getFirst())).isEqualTo("ok");
    }

    @Test
    void aFenceThatNobodyLiftsIsReportedAndThenRefusesWrites() {
        List<TableDef> overdue = new ArrayList<>();
        source.probe.onOverdueFence(overdue::add);
        fence();
        assertThat(state(source.commit("INSERT INTO s.t VALUES (1, 1, 1)"))).isEqualTo("57P03");
        assertThat(overdue).containsOnly(table.fenced());

        source.probe.announce(table.atGeneration(2));
        source.sim.runFor(ofSeconds(1));
        // The same DDL's fence comes too late now.
        fence();
        assertThat(state(source.commit("INSERT INTO s.t VALUES (1, 1, 1)"))).isEqualTo("ok");
    }
}
