package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.position;
import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A long job holds up only those that use its tables. */
class SideBySideTest {
    private static final int ROWS = 20_000;

    /** Computing takes no simulated time, so it has long rows to log. */
    private static final String WIDE = "UPDATE s.accounts SET balance = balance + 1, body = repeat('x', 4000)";

    private final SimulatedSource source = new SimulatedSource(1, """
            CREATE TABLE s.accounts (id bigint PRIMARY KEY, balance bigint, body text);
            CREATE TABLE s.loans (id bigint PRIMARY KEY, owner bigint, balance bigint);
            CREATE TABLE s.cards (id bigint PRIMARY KEY, owner bigint, balance bigint)""");

    /** Another link, so that no request waits behind the other's on its way. */
    private final SourceWriter other = SourceWriter.connect(source.sim.tool("other"), SimulatedSource.NAME);

    @BeforeEach
    void load() {
        String rows = IntStream.range(0, ROWS).mapToObj("(%d, 0)"::formatted).collect(Collectors.joining(", "));
        assertThat(count(source.commit("INSERT INTO s.accounts VALUES " + rows)))
                .isEqualTo(ROWS);
        assertThat(state(source.commit(other.begin(), "INSERT INTO s.cards VALUES (1, 0, 0)")))
                .isEqualTo("ok");
    }

    @Test
    void longTransactionsOnOtherTablesCommitThroughoutABigOne() {
        List<TransactionResult> big = source.startCommit(WIDE);
        int passed = 0;
        for (; big.isEmpty(); passed++) {
            commitTenStatements();
            long first = passed * 3000L;
            Operation load = source.sql.load("loans", first, first + 2999, id -> new long[] {id, 0, 0});
            assertThat(state(source.sim.await(done -> other.begin().commit(List.of(load), done))))
                    .isEqualTo("ok");
        }

        assertThat(passed).isGreaterThan(2);
        assertThat(count(source.commit("UPDATE s.accounts SET balance = balance WHERE balance = 1")))
                .isEqualTo(ROWS);
        assertThat(count(source.commit("SELECT * FROM s.loans"))).isEqualTo(passed * 3000L);
    }

    @Test
    void oneThatWaitsForTheBigOneHoldsUpNoneOnItsOtherTables() {
        List<TransactionResult> big = source.startCommit(WIDE);
        source.sim.runFor(Duration.ofMillis(5));
        List<TransactionResult> both = source.startCommit("UPDATE s.cards SET owner = 1", WIDE);

        long passing = commitTenStatements();
        source.sim.runUntil(() -> !both.isEmpty());

        assertThat(List.of(passing, position(big.getFirst()), position(both.getFirst())))
                .isSorted();
    }

    @Test
    void twoBigOnesAreLoggedInTurnThoughOneIsGivenUp() {
        source.load("loans", 1, ROWS, id -> new long[] {id, 0, 0});
        for (int millis = 1; millis < 100; millis *= 4) {
            Transaction dropped = other.begin();
            dropped.commit(source.sql.operations("UPDATE s.loans SET owner = " + millis), _ -> {});
            List<TransactionResult> big = source.startCommit(WIDE);
            source.sim.runFor(Duration.ofMillis(millis));
            var _ = dropped.abandon();
            source.sim.runUntil(() -> !big.isEmpty());

            assertThat(count(big.getFirst())).isEqualTo(ROWS);
            assertThat(count(source.commit("SELECT * FROM s.loans WHERE owner = " + millis)))
                    .isIn(0L, (long) ROWS);
        }
        assertThat(count(source.commit("UPDATE s.accounts SET balance = balance WHERE balance = 4")))
                .isEqualTo(ROWS);
    }

    private long commitTenStatements() {
        Transaction transaction = other.begin();
        for (int i = 0; i < 10; i++) {
            assertThat(count(source.execute(transaction, "UPDATE s.cards SET balance = balance + 1 WHERE id = 1")))
                    .isEqualTo(1);
        }
        return position(source.commit(transaction));
    }
}
