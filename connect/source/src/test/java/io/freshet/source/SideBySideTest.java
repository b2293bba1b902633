package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.position;
import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A big transaction holds up only the commits that conflict with it, while it runs, is logged, and waits for its seal. */
class SideBySideTest {
    private static final int ROWS = 120_000;
    private static final int BIG_ROWS = 60_000;
    private static final String BIG = "UPDATE s.t SET n = n + 1 WHERE id < " + BIG_ROWS;
    private static final Duration PROMPT = Duration.ofMillis(150);

    private final SimulatedSource source = new SimulatedSource(1, "CREATE TABLE s.t (id bigint PRIMARY KEY, n bigint)");
    private final SourceWriter other = SourceWriter.connect(source.sim.tool("other"), SimulatedSource.NAME);
    private List<BigTransaction> open = List.of();
    private boolean holds = true;
    private long nextId = ROWS;

    @BeforeEach
    void load() {
        source.load("t", 0, ROWS - 1, id -> new long[] {id, 0});
        commitTenStatements(ROWS - 10);
        source.probe.watchBigTransactions(now -> {
            open = now;
            now.stream().filter(_ -> holds).forEach(big -> source.probe.deferSeal(big.id()));
        });
        // Each turn of the loop takes time, so the big statement runs for most of a second.
        source.sim.setEventSpacing(Duration.ofNanos(200_000));
    }

    @Test
    void commitsOfEveryKindToTheSameTableGoOnThroughout() {
        List<TransactionResult> big = source.startCommit(BIG);
        int rounds = 0;
        for (; open.isEmpty() || !open.getFirst().isLogged() || rounds < 6; rounds++) {
            promptly(() -> source.commit(other.begin(), "UPDATE s.t SET n = n + 1 WHERE id = " + BIG_ROWS));
            promptly(() -> commitTenStatements(BIG_ROWS + 1));
            promptly(() -> source.sim.await(done -> other.begin().commit(List.of(newRows(3000)), done)));
        }
        assertThat(big).isEmpty();

        source.probe.releaseSeal(open.getFirst().id());
        source.sim.runUntil(() -> !big.isEmpty(), PROMPT);
        assertThat(count(big.getFirst())).isEqualTo(BIG_ROWS);
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = " + rounds)))
                .isEqualTo(11);
        assertThat(count(source.commit("SELECT * FROM s.t WHERE id >= " + ROWS)))
                .isEqualTo(3000L * rounds);
    }

    @Test
    void aCommitThatWaitsForTheBigOneHoldsUpNobodyElse() {
        List<TransactionResult> big = startAndLog(BIG);
        Transaction conflicting = other.begin();
        for (int id = BIG_ROWS - 1; id < BIG_ROWS + 9; id++) {
            source.execute(conflicting, "UPDATE s.t SET n = n + 100 WHERE id = " + id);
        }
        List<TransactionResult> waiting = new ArrayList<>();
        conflicting.commit(List.of(), waiting::add);
        source.sim.runFor(PROMPT);

        promptly(() -> commitTenStatements(BIG_ROWS));
        assertThat(waiting).isEmpty();
        source.probe.releaseSeal(open.getFirst().id());
        source.sim.runUntil(() -> !waiting.isEmpty());

        assertThat(position(waiting.getFirst())).isGreaterThan(position(big.getFirst()));
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = 101"))).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 7", "n = 0 AND id < 9"})
    void whatIsReadBetweenAPieceAndTheSealDoesNotOutliveTheSeal(String condition) {
        List<TransactionResult> big = startAndLog(BIG);
        Transaction reader = other.begin();
        for (int i = 0; i < 9; i++) {
            source.execute(reader, "SELECT * FROM s.t WHERE id = " + (BIG_ROWS + i));
        }
        source.execute(reader, "SELECT * FROM s.t WHERE " + condition);
        source.probe.releaseSeal(open.getFirst().id());
        source.sim.runUntil(() -> !big.isEmpty());

        assertThat(state(source.commit(reader, "DELETE FROM s.t WHERE id = " + BIG_ROWS)))
                .isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void twoBigOnesAreLoggedSideBySideAndSealInEitherOrder(int first) {
        List<List<TransactionResult>> both =
                List.of(startAndLog(BIG), startAndLog("UPDATE s.t SET n = n + 5 WHERE id >= " + BIG_ROWS));
        List<BigTransaction.Id> ids = open.stream().map(BigTransaction::id).toList();

        source.probe.releaseSeal(ids.get(first));
        source.sim.runUntil(() -> !both.get(first).isEmpty());
        source.sim.runFor(PROMPT);
        assertThat(open).extracting(BigTransaction::id).containsExactly(ids.get(1 - first));
        source.probe.releaseSeal(ids.get(1 - first));
        source.sim.runUntil(() -> !both.get(1 - first).isEmpty());

        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = 1"))).isEqualTo(BIG_ROWS);
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n >= 5"))).isEqualTo(ROWS - BIG_ROWS);
    }

    @Test
    void bigStatementsOnTheSameRowsAllCommit() {
        holds = false;
        List<List<TransactionResult>> all =
                List.of(source.startCommit(BIG), source.startCommit(BIG), source.startCommit(BIG));
        source.sim.runUntil(() -> all.stream().noneMatch(List::isEmpty));

        assertThat(all.stream().map(results -> position(results.getFirst()))).isSorted();
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = 3"))).isEqualTo(BIG_ROWS);
    }

    @Test
    void aSealWaitsOnlyWhileItsHoldIsRenewed() {
        List<TransactionResult> big = startAndLog(BIG);
        source.sim.runFor(Duration.ofSeconds(10));
        assertThat(big).isEmpty();

        holds = false;
        source.sim.runUntil(() -> !big.isEmpty(), SourceProbe.SEAL_DELAY.plusMillis(300));
    }

    @Test
    void noHoldKeepsASealForGood() {
        List<TransactionResult> big = startAndLog(BIG);
        source.sim.runUntil(() -> !big.isEmpty(), Duration.ofSeconds(80));
        assertThat(count(big.getFirst())).isEqualTo(BIG_ROWS);
    }

    @Test
    void aCancelEndsTheWaitAndCommitsNothing() {
        Transaction big = source.writer.begin();
        List<TransactionResult> results = new ArrayList<>();
        big.commit(source.sql.operations(BIG), results::add);
        source.sim.runUntil(() -> !open.isEmpty() && open.getFirst().isLogged());
        List<TransactionResult> waiting = source.startCommit("UPDATE s.t SET n = n + 7 WHERE id = 1");

        big.cancel(new SqlError(SqlState.QUERY_CANCELED, "canceled"));
        source.sim.runUntil(() -> !results.isEmpty() && !waiting.isEmpty() && open.isEmpty(), PROMPT);

        assertThat(state(results.getFirst())).isEqualTo("57014");
        assertThat(source.select("SELECT * FROM s.t WHERE n > 0 AND id < " + BIG_ROWS))
                .containsExactly("1,7");
    }

    @Test
    void anOpenTransactionIsListedEarlyButNotForLong() {
        Transaction prompt = source.writer.begin();
        source.execute(prompt, BIG);
        source.sim.runUntil(() -> !open.isEmpty(), PROMPT);
        BigTransaction.Id early = open.getFirst().id();
        prompt.commit(List.of(newRows(10)), _ -> {});
        source.sim.runUntil(() -> open.getFirst().isLogged());
        assertThat(open).extracting(BigTransaction::id).containsExactly(early);
        assertThat(open.getFirst().rows()).isEqualTo(BIG_ROWS + 10);
        source.probe.releaseSeal(early);
        source.sim.runUntil(() -> open.isEmpty());

        Transaction idle = source.writer.begin();
        source.execute(idle, BIG);
        source.sim.runUntil(() -> !open.isEmpty(), PROMPT);
        source.sim.runUntil(() -> open.isEmpty(), Duration.ofSeconds(7));
        holds = false;
        assertThat(state(source.commit(idle))).isEqualTo("ok");
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = 2"))).isEqualTo(BIG_ROWS);
    }

    @Test
    void anOpenTransactionStaysListedWhileItGrows() {
        Transaction load = source.writer.begin();
        source.execute(load, BIG);
        source.sim.runUntil(() -> !open.isEmpty(), PROMPT);
        BigTransaction.Id early = open.getFirst().id();
        for (int round = 0; round < 3; round++) {
            source.execute(load, BIG);
            source.sim.runFor(Duration.ofSeconds(4));
            assertThat(open).extracting(BigTransaction::id).containsExactly(early);
        }
        source.sim.runUntil(() -> open.isEmpty(), Duration.ofSeconds(13));
    }

    @Test
    void aTransactionMayAskToBePreparedOrNot() {
        Transaction off = source.writer.begin();
        off.prepare(Prepare.OFF);
        assertThat(count(source.commit(off, BIG))).isEqualTo(BIG_ROWS);

        Transaction on = source.writer.begin();
        on.prepare(Prepare.ON);
        on.commit(source.sql.operations("DELETE FROM s.t WHERE id = 1"), _ -> {});
        source.sim.runUntil(() -> !open.isEmpty() && open.getFirst().isLogged(), PROMPT);
        assertThat(open.getFirst().rows()).isEqualTo(1);
        assertThat(open.getFirst().tables())
                .containsExactly(source.sql.table("t").id());
    }

    private List<TransactionResult> startAndLog(String statement) {
        int before = open.size();
        List<TransactionResult> results = source.startCommit(statement);
        source.sim.runUntil(() -> open.size() > before && open.getLast().isLogged());
        return results;
    }

    private void promptly(Supplier<TransactionResult> commit) {
        Duration began = source.sim.elapsed();
        assertThat(state(commit.get())).isEqualTo("ok");
        assertThat(source.sim.elapsed().minus(began)).isLessThan(PROMPT);
    }

    private Operation newRows(int count) {
        nextId += count;
        return source.sql.load("t", nextId - count, nextId - 1, id -> new long[] {id, 0});
    }

    private TransactionResult commitTenStatements(int firstId) {
        Transaction transaction = other.begin();
        for (int id = firstId; id < firstId + 10; id++) {
            assertThat(count(source.execute(transaction, "UPDATE s.t SET n = n + 1 WHERE id = " + id)))
                    .isEqualTo(1);
        }
        return source.commit(transaction);
    }
}
