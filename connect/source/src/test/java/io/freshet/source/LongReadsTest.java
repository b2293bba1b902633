package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.effect;
import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.source.wire.WriterProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Others commit beside a long read, but not beside one that a commit of writes runs again as its last step. */
class LongReadsTest {
    private static final String LONG_READ = "SELECT * FROM s.orders WHERE n < 0";

    private final SimulatedSource source = new SimulatedSource(1, """
            CREATE TABLE s.queue (id bigint PRIMARY KEY, n bigint);
            CREATE TABLE s.orders (id bigint PRIMARY KEY, n bigint)""");

    @BeforeEach
    void load() {
        source.load("orders", 1, 100_000, id -> new long[] {id, id});
    }

    /** From before the read starts until after it has ended. */
    static IntStream delaysInMillis() {
        return IntStream.of(0, 1, 2, 3, 4, 6, 9, 14);
    }

    @ParameterizedTest
    @MethodSource("delaysInMillis")
    void aDeleteOfNoRowsDoesNotDeleteALaterOne(int delay) {
        Transaction consumer = source.writer.begin();
        assertThat(count(source.execute(consumer, "DELETE FROM s.queue"))).isZero();
        source.execute(consumer, LONG_READ);
        // This spoils the workspace that was kept, and leaves the answers as they were.
        source.commit("INSERT INTO s.orders VALUES (0, -1)");
        source.commit("DELETE FROM s.orders WHERE id = 0");

        assertThat(commitBeside(consumer, delay, "INSERT INTO s.queue VALUES (1, 1)"))
                .isIn(List.of("ok", "ok"), List.of("40001", "ok"));
        assertThat(source.select("SELECT * FROM s.queue")).containsExactly("1,1");
    }

    @ParameterizedTest
    @MethodSource("delaysInMillis")
    void writesThatARolledBackTruncateHidAreStillGuarded(int delay) {
        Transaction first = source.writer.begin();
        source.execute(first, "INSERT INTO s.queue VALUES (1, 1)");
        long mark = first.mark();
        source.execute(first, "TRUNCATE s.queue", LONG_READ);
        assertThat(first.rollBackTo(mark)).isTrue();

        List<String> states = commitBeside(first, delay, "INSERT INTO s.queue VALUES (1, 2)");
        assertThat(states).isIn(List.of("ok", "23505"), List.of("40001", "ok"));
        assertThat(source.select("SELECT * FROM s.queue")).containsExactly("1," + (states.indexOf("ok") + 1));
    }

    @Test
    void aDigestedReadGivesTheDigestOfItsRows() {
        String query = "SELECT * FROM s.orders WHERE n > 10";
        Operation digested = new Operation.Read(source.sql.scan(query), new byte[0], 0, true);
        Transaction transaction = source.writer.begin();
        TransactionResult result = source.sim.await(done -> transaction.execute(List.of(digested), done));

        assertThat(effect(result))
                .isEqualTo(
                        new TransactionResult.Effect(WriterProtocol.digest(effect(source.commit(query))), List.of()));
        source.commit("DELETE FROM s.orders WHERE id = 11");
        assertThat(state(source.commit(transaction, "DELETE FROM s.queue"))).isEqualTo("40001");
    }

    /** Makes the transaction's commit run its steps again, and sends the statement soon after. Gives both their states. */
    private List<String> commitBeside(Transaction transaction, int delayMillis, String statement) {
        List<TransactionResult> own = new ArrayList<>();
        // The read takes hundreds of turns.
        source.sim.setEventSpacing(Duration.ofNanos(50_000));
        transaction.commit(List.of(), own::add);
        source.sim.runFor(Duration.ofMillis(delayMillis));
        TransactionResult other = source.commit(statement);
        source.sim.runUntil(() -> !own.isEmpty());
        return List.of(state(own.getFirst()), state(other));
    }
}
