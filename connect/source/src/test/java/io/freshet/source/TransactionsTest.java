package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.position;
import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions against each other and against failovers, one race at a time. */
class TransactionsTest {
    private static final int ROWS = 30_000;
    private static final String CREDIT = "UPDATE s.accounts SET balance = balance + 1 WHERE id = ";
    private static final String READ = "SELECT * FROM s.accounts WHERE id = ";

    private final SimulatedSource source = new SimulatedSource(2, Ledger.SCHEMA);
    private final Simulation sim = source.sim;

    @BeforeEach
    void load() {
        source.load("accounts", 1, ROWS, id -> new long[] {id, id, 0});
    }

    /** A transaction that is short, or else long enough for the primary to keep its workspace. */
    private Transaction begin(boolean kept) {
        Transaction transaction = source.writer.begin();
        for (int i = 0; kept && i < 10; i++) {
            source.execute(transaction, CREDIT + (100 + i));
        }
        return transaction;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seesItsOwnWritesAndNobodyElseDoes(boolean kept) {
        Transaction transaction = begin(kept);
        source.execute(transaction, CREDIT + 1);
        assertThat(count(source.execute(transaction, READ + "1 AND balance = 1")))
                .isEqualTo(1);
        assertThat(source.select(READ + 1)).containsExactly("1,1,0");
        assertThat(transaction.abandon()).isTrue();
        assertThat(source.select("SELECT * FROM s.accounts WHERE balance > 0")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeSkewIsAConflict(boolean kept) {
        Transaction first = begin(kept);
        Transaction second = source.writer.begin();
        source.execute(first, READ + 1, CREDIT + 2);
        source.execute(second, READ + 2, CREDIT + 1);
        assertThat(state(source.commit(second))).isEqualTo("ok");
        assertThat(state(source.commit(first))).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackToAMarkUndoesOnlyWhatFollowedIt(boolean kept) {
        Transaction transaction = begin(kept);
        source.execute(transaction, CREDIT + 1);
        long mark = transaction.mark();
        source.execute(transaction, CREDIT + 1, "UPDATE s.accounts SET balance = 7");
        assertThat(state(source.execute(transaction, "INSERT INTO s.accounts VALUES (2, 0, 0)")))
                .isEqualTo("23505");
        assertThat(transaction.rollBackTo(mark)).isTrue();
        source.execute(transaction, CREDIT + 2);
        assertThat(state(source.commit(transaction))).isEqualTo("ok");
        assertThat(source.select("SELECT * FROM s.accounts WHERE balance > 0 AND id < 100"))
                .containsExactlyInAnyOrder("1,1,1", "2,2,1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        INSERT INTO s.accounts VALUES (2, 0, 0) | DELETE FROM s.accounts WHERE id = 2
        INSERT INTO s.accounts VALUES (0, 0, 0) | INSERT INTO s.accounts VALUES (0, 1, 1)
        DELETE FROM s.accounts                  | INSERT INTO s.accounts VALUES (0, 1, 1)
        SELECT * FROM s.accounts WHERE id = 2   | DELETE FROM s.accounts WHERE id = 2
        """)
    void whatARolledBackStatementWasToldMustStillHold(String undone, String other) {
        Transaction transaction = begin(true);
        long mark = transaction.mark();
        source.execute(transaction, undone);
        transaction.rollBackTo(mark);
        source.execute(transaction, CREDIT + 1);
        source.commit(other);
        assertThat(state(source.commit(transaction))).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPhantomIsAConflict(boolean kept) {
        Transaction transaction = begin(kept);
        source.execute(transaction, "SELECT * FROM s.accounts WHERE balance < 0", CREDIT + 1);
        source.commit("INSERT INTO s.accounts VALUES (0, 0, -5)");
        assertThat(state(source.commit(transaction))).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeThatAltersNoAnswerIsNoConflict(boolean kept) {
        Transaction transaction = begin(kept);
        source.execute(transaction, READ + 2, CREDIT + 1);
        source.commit(CREDIT + 1, CREDIT + 3);
        assertThat(state(source.commit(transaction))).isEqualTo("ok");
        assertThat(source.select(READ + 1)).containsExactly("1,1,2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenTransactionOutlivesItsPrimary(boolean kept) {
        Transaction transaction = begin(kept);
        source.execute(transaction, CREDIT + 1);
        sim.node(source.primary()).kill();
        assertThat(position(source.commit(transaction, CREDIT + 1))).isEqualTo(2);
        assertThat(source.select(READ + 1)).containsExactly("1,1,2");
    }

    @Test
    void aWideUpdateDelaysOnlyTheCommitsThatItOverlaps() {
        List<TransactionResult> wide =
                source.startCommit("UPDATE s.accounts SET balance = balance * 10 + 5 WHERE id > 1");
        List<TransactionResult> overlapping = source.startCommit(CREDIT + 2);
        List<TransactionResult> apart = source.startCommit(CREDIT + 1);
        sim.runUntil(() -> wide.size() + overlapping.size() + apart.size() == 3);
        assertThat(count(wide.getFirst())).isEqualTo(ROWS - 1);
        assertThat(position(apart.getFirst())).isLessThan(position(wide.getFirst()));
        boolean wideFirst = position(wide.getFirst()) < position(overlapping.getFirst());
        assertThat(source.select(READ + 2)).containsExactly(wideFirst ? "2,2,6" : "2,2,15");
    }

    @Test
    void aCopyThatLosesAKeyIsADuplicateNotAConflict() {
        Transaction copy = source.writer.begin();
        Operation rows = source.sql.load("accounts", ROWS + 1, ROWS + 9000, id -> new long[] {id, 0, 0});
        assertThat(count(sim.await(done -> copy.execute(List.of(rows), done)))).isEqualTo(9000);
        source.commit("INSERT INTO s.accounts VALUES (" + (ROWS + 5) + ", 0, 0)");
        assertThat(state(source.commit(copy))).isEqualTo("23505");
    }

    @ParameterizedTest
    @ValueSource(strings = {CREDIT + 1, "UPDATE s.accounts SET balance = balance + 1"})
    void aCommitWhoseAnswerIsLostTakesEffectOnce(String statement) {
        String primary = source.primary();
        sim.network().cutOneWay(primary, "client");
        List<TransactionResult> results = source.startCommit(statement);
        sim.runUntil(() -> source.status(primary).position() == 2);
        sim.node(primary).kill();
        sim.runUntil(() -> !results.isEmpty());
        assertThat(position(results.getFirst())).isEqualTo(2);
        assertThat(source.select(READ + 1)).containsExactly("1,1,1");
    }

    @Test
    void aRepeatThatOvertakesItsOwnCommitTakesEffectOnce() {
        SimulatedSource.VOTERS.forEach(voter -> sim.node(voter).setOffloadTime(Duration.ofMillis(300)));
        for (int round = 1; round <= 5; round++) {
            List<TransactionResult> results = source.startCommit(CREDIT + 1);
            sim.runFor(Duration.ofMillis(5));
            sim.network().breakLinks("client", 1);
            sim.runUntil(() -> !results.isEmpty());
            assertThat(source.select(READ + 1)).containsExactly("1,1," + round);
        }
    }

    @Test
    void aPrimarysCheckpointHoldsOnlyWhatIsCommitted() {
        SimulatedSource busy = new SimulatedSource(2, Ledger.SCHEMA, "consensus.checkpoint_bytes", 1000);
        busy.load("accounts", 1, 1, id -> new long[] {id, id, 0});
        for (int i = 0; i < 500; i++) {
            busy.startCommit(CREDIT + 1);
            busy.sim.runFor(Duration.ofNanos(200_000));
        }
        busy.sim.runFor(Duration.ofMillis(50));
        String primary = busy.primary();
        // It would stop while replaying if a change did not start from the row in its checkpoint.
        busy.sim.node(primary).restart();
        assertThat(position(busy.commit(CREDIT + 1))).isEqualTo(502);
        busy.sim.runUntil(() -> busy.status(primary).position() == 502);
    }

    @Test
    void aDeposedPrimaryUndoesWhatItDidNotCommit() {
        String deposed = source.primary();
        sim.network().isolate(deposed, "client");
        Transaction doomed = source.writer.begin();
        doomed.commit(source.sql.operations(CREDIT + 1), _ -> {});
        sim.runFor(Duration.ofMillis(20));
        assertThat(doomed.abandon()).as("the outcome is unknown").isFalse();
        sim.runFor(Duration.ofSeconds(3));
        sim.network().heal();
        // The deposed voter would stop here if its row were not as the log has it.
        source.commit(CREDIT + 1);
        sim.runUntil(() -> source.status(deposed).position() == 2);
        assertThat(source.select(READ + 1)).containsExactly("1,1,1");
    }

    @Test
    void withoutAQuorumTheErrorSaysWhetherTheOutcomeIsKnown() {
        String primary = source.primary();
        sim.network().isolate(primary, "client");
        List<TransactionResult> sent = source.startCommit(CREDIT + 1);
        sim.runFor(Duration.ofSeconds(3));
        assertThat(state(source.commit(CREDIT + 2))).isEqualTo("57P03");
        assertThat(state(sent.getFirst())).isEqualTo("40003");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesResumeWithinASecond(boolean paused) {
        SimNode primary = sim.node(source.primary());
        if (paused) {
            primary.pause();
        } else {
            primary.kill();
        }
        Duration start = sim.elapsed();
        assertThat(position(source.commit(CREDIT + 1))).isEqualTo(2);
        assertThat(sim.elapsed().minus(start)).isLessThan(Duration.ofSeconds(1));
    }
}
