package io.freshet.source;

import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 8, one race at a time. */
class LateWritesTest {
    private static final SqlError CANCELED = new SqlError(SqlState.QUERY_CANCELED, "canceled");
    private static final TransactionId ID = TransactionId.of(3, 7);
    private static final String SMALL = "UPDATE s.t SET v = 1 WHERE id = 1";
    private static final String WIDE = "UPDATE s.t SET v = 1";
    private static final String READ = "SELECT * FROM s.t WHERE id = 1";
    private static final int ROWS = 60_000;

    private final SimulatedSource source = new SimulatedSource(1, "CREATE TABLE s.t (id bigint PRIMARY KEY, v bigint)");
    private final Simulation sim = source.sim;
    private final SourceWriter troubled = SourceWriter.connect(sim.tool("troubled"), SimulatedSource.NAME);
    private final Transaction transaction = troubled.begin();
    private final List<TransactionResult> results = new ArrayList<>();

    @BeforeEach
    void load() {
        source.load("t", 1, ROWS, id -> new long[] {id, 0});
        sim.runFor(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @ValueSource(strings = {SMALL, WIDE})
    void aCancelledWriteThatIsHeldUpIsAnsweredInTwoSecondsAndNeverLands(String sql) {
        sim.network().isolate("troubled");
        send(sql);
        transaction.cancel(CANCELED);
        sim.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(2));
        assertThat(state(results.getFirst())).isEqualTo("40003");
        overwriteAndHeal();
    }

    /** The writer can't know whether its client has left meanwhile. */
    @ParameterizedTest
    @ValueSource(strings = {SMALL, WIDE})
    void aWriteIsNotSentAgainAfterTwoSecondsOutOfTouch(String sql) {
        sim.network().isolate("troubled");
        send(sql);
        sim.runFor(Duration.ofSeconds(2));
        overwriteAndHeal();
        assertThat(state(results.getFirst())).isEqualTo("57P03");
    }

    @Test
    void aLongCommitGoesOnForAsLongAsItsWriterIsInTouch() {
        SimulatedSource.VOTERS.forEach(voter -> sim.node(voter).setOffloadTime(Duration.ofMillis(300)));
        sim.network().setDelay(Duration.ofMillis(90), Duration.ofMillis(100));
        Duration start = sim.elapsed();
        List<Operation> rows = List.of(source.sql.load("t", ROWS + 1, 10 * ROWS, id -> new long[] {id, 0}));
        assertThat(state(sim.await(done -> transaction.commit(rows, done)))).isEqualTo("ok");
        assertThat(sim.elapsed().minus(start)).isGreaterThan(Duration.ofSeconds(2));
    }

    @Test
    void aCancelThatComesTooLateGetsTheAnswer() {
        send(SMALL);
        transaction.cancel(CANCELED);
        sim.runUntil(() -> !results.isEmpty());
        assertThat(state(results.getFirst())).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(strings = {SMALL, WIDE, "UPDATE s.t SET v = 0 WHERE id = 1"})
    void aCommittedFateSurvivesThePrimary(String sql) {
        transaction.identify(ID);
        assertThat(state(source.commit(transaction, sql))).isEqualTo("ok");
        sim.node(source.primary()).kill();
        assertThat(decide()).isEqualTo(Fate.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {SMALL, WIDE})
    void aTransactionThatWasCalledAbortedCannotCommitAtTheNextPrimary(String sql) {
        assertThat(decide()).isEqualTo(Fate.ABORTED);
        sim.node(source.primary()).kill();
        transaction.identify(ID);
        assertThat(state(source.commit(transaction, sql))).isEqualTo("40001");
        assertThat(source.select(READ)).containsExactly("1,0");
    }

    private void send(String sql) {
        transaction.commit(source.sql.operations(sql), results::add);
        sim.runFor(Duration.ofNanos(20_000));
    }

    private Fate decide() {
        return sim.<Optional<Fate>>await(done -> source.writer.decide(ID, true, Duration.ofSeconds(5), done))
                .orElse(Fate.UNDECIDED);
    }

    private void overwriteAndHeal() {
        assertThat(state(source.commit("UPDATE s.t SET v = 2 WHERE id = 1"))).isEqualTo("ok");
        sim.network().heal();
        sim.runFor(Duration.ofSeconds(5));
        assertThat(source.select(READ)).containsExactly("1,2");
    }
}
