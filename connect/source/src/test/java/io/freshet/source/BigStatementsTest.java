package io.freshet.source;

import static io.freshet.source.SimulatedSource.VOTERS;
import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.state;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimDisk;
import io.freshet.source.voter.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No statement may take more of a voter's memory, log or disk than it has. */
class BigStatementsTest {
    private static final String SCHEMA = """
            CREATE TABLE s.t (id bigint PRIMARY KEY, n bigint, body text);
            CREATE TABLE s.slow (id bigint PRIMARY KEY)""";

    private static SimulatedSource withRows(int rows, int bytesEach, Object... settings) {
        SimulatedSource source = new SimulatedSource(1, SCHEMA, settings);
        String values = String.join(
                ", ",
                IntStream.range(0, rows)
                        .mapToObj(id -> "(%d, 0, repeat('x', %d))".formatted(id, bytesEach))
                        .toList());
        assertThat(count(source.commit("INSERT INTO s.t VALUES " + values))).isEqualTo(rows);
        return source;
    }

    /** The most that the primary's storage has had in its care from now on, in memory or on disk. */
    private static long[] watchSpillableBytes(SimulatedSource source) {
        Voter primary = source.voter(source.primary());
        long[] most = {0};
        source.sim.afterEachEvent(() -> {
            long[] bytes = {0};
            primary.forEachMap(map -> bytes[0] += map.byteSize());
            most[0] = Math.max(most[0], bytes[0]);
        });
        return most;
    }

    /** Starts a commit that stays unanswered. */
    private static List<TransactionResult> startSlowCommit(SimulatedSource source) {
        Operation fence = new Operation.Fence(source.sql.table("slow"), null);
        source.sim.<TransactionResult>await(done -> source.writer.begin().commit(List.of(fence), done));
        return source.startCommit("INSERT INTO s.slow VALUES (1)");
    }

    @Test
    void rowsThatWaitForTheirNewKeysSpill() {
        SimulatedSource source = withRows(3000, 1000, "storage.memory_bytes", 100_000);
        long[] most = watchSpillableBytes(source);
        Transaction transaction = source.writer.begin();
        assertThat(state(source.execute(transaction, "UPDATE s.t SET id = id + 1, n = 1 / (id + 1)")))
                .isEqualTo("ok");

        assertThat(most[0])
                .as("the table, the waiting rows and the written ones")
                .isGreaterThan(8_000_000);
        assertThat(state(source.commit(transaction))).isEqualTo("ok");
        assertThat(count(source.commit("SELECT * FROM s.t WHERE id > 0"))).isEqualTo(3000);
        assertThat(state(source.commit("UPDATE s.t SET id = id / 2"))).isEqualTo("23505");
    }

    @Test
    void whatNestedRollbacksNeedSpills() {
        SimulatedSource source = withRows(1000, 1000, "storage.memory_bytes", 100_000);
        Transaction transaction = source.writer.begin();
        source.execute(transaction, "UPDATE s.t SET n = 7 WHERE id < 500", "DELETE FROM s.t WHERE id >= 900");
        List<Long> marks = new ArrayList<>();
        for (int level = 0; level < 8; level++) {
            marks.add(transaction.mark());
            source.execute(transaction, "UPDATE s.t SET n = n + 1", "INSERT INTO s.t VALUES (" + (950 + level) + ")");
        }
        source.execute(transaction, "TRUNCATE s.t", "INSERT INTO s.t VALUES (1)");
        marks.reversed()
                .forEach(mark -> assertThat(transaction.rollBackTo(mark)).isTrue());
        long[] most = watchSpillableBytes(source);

        assertThat(state(source.commit(transaction))).isEqualTo("ok");
        assertThat(most[0]).isGreaterThan(7_000_000);
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = 7"))).isEqualTo(500);
        assertThat(count(source.commit("SELECT * FROM s.t WHERE n = 0"))).isEqualTo(400);
        assertThat(count(source.commit("DELETE FROM s.t"))).isEqualTo(900);
    }

    @Test
    void theReadsOfOneRequestShareItsLimit() {
        SimulatedSource source = withRows(300, 1000, "source.transaction_bytes", 1 << 20);
        String[] reads = Collections.nCopies(4, "SELECT * FROM s.t").toArray(String[]::new);
        assertThat(state(source.commit(reads))).isEqualTo("54000");

        Transaction oneByOne = source.writer.begin();
        for (String read : reads) {
            assertThat(count(source.execute(oneByOne, read))).isEqualTo(300);
        }
    }

    @Test
    void literalsCountTowardAHistoryOnceForEachStatement() {
        SimulatedSource source = new SimulatedSource(1, SCHEMA);
        Operation insert = source.sql.operation(
                "INSERT INTO s.t VALUES (1, 1, '" + "x".repeat(1 << 20) + "') ON CONFLICT DO NOTHING");
        Transaction transaction = source.writer.begin();

        assertThat(state(source.sim.await(done -> transaction.execute(Collections.nCopies(200, insert), done))))
                .isEqualTo("ok");
        assertThat(transaction.historyBytes()).isBetween(1L << 20, 2L << 20);
        assertThat(state(source.commit(transaction))).isEqualTo("ok");
    }

    @Test
    void commitsThatReturnMuchAreNotGatheredIntoOneEntry() {
        SimulatedSource source = withRows(300, 10);
        String primary = source.primary();
        List<String> followers =
                VOTERS.stream().filter(name -> !name.equals(primary)).toList();
        followers.forEach(name -> source.sim.node(name).pause());
        List<List<TransactionResult>> results = IntStream.range(0, 300)
                .mapToObj(id ->
                        source.startCommit("UPDATE s.t SET n = 1 WHERE id = " + id + " RETURNING repeat(body, 24000)"))
                .toList();
        source.sim.runFor(ofMillis(50));
        followers.forEach(name -> source.sim.node(name).resume());

        source.sim.runUntil(() -> results.stream().noneMatch(List::isEmpty));
        assertThat(results).allMatch(result -> state(result.getFirst()).equals("ok"));
    }

    @Test
    void receiptsGoThoughAnOlderRequestIsOpen() {
        SimulatedSource source = withRows(1, 50_000);
        List<TransactionResult> slow = startSlowCommit(source);
        for (int i = 0; i < 200; i++) {
            source.commit("UPDATE s.t SET n = n + 1 RETURNING *");
        }

        assertThat(slow).isEmpty();
        for (String voter : VOTERS) {
            assertThat(source.voter(voter).checkpoint().nextPiece().length).isLessThan(2 << 20);
        }
    }

    @Test
    void aRequestIsNotTakenToAThirdPrimary() {
        SimulatedSource source = new SimulatedSource(1, SCHEMA);
        startSlowCommit(source);
        List<TransactionResult> results = new ArrayList<>();
        source.writer.begin().execute(source.sql.operations("SELECT * FROM s.slow"), results::add);
        for (int death = 0; death < 2; death++) {
            source.sim.runFor(ofSeconds(2));
            assertThat(results).isEmpty();
            String primary = source.primary();
            source.sim.node(primary).kill();
            source.primary();
            source.sim.node(primary).restart();
        }
        source.sim.runFor(ofSeconds(2));

        assertThat(results).singleElement().asString().contains("CANNOT_CONNECT_NOW", "lost twice");
    }

    @Test
    void aTransactionThatOutgrowsTheDisksIsRefused() {
        SimulatedSource source =
                withRows(1000, 1, "storage.memory_bytes", 8 << 20, "consensus.disk_reserve_bytes", 16 << 20);
        for (String voter : VOTERS) {
            SimDisk disk = source.sim.node(voter).disk();
            disk.setCapacity(disk.usedBytes() + (32 << 20));
        }

        assertThat(state(source.commit("UPDATE s.t SET body = repeat(md5(id::text), 1250)")))
                .isEqualTo("53100");
        assertThat(VOTERS).allMatch(voter -> source.sim.node(voter).isRunning());
        assertThat(count(source.commit("SELECT * FROM s.t WHERE body = 'x'"))).isEqualTo(1000);

        VOTERS.forEach(voter -> source.sim.node(voter).disk().setCapacity(1L << 30));
        source.sim.runFor(ofSeconds(1));
        assertThat(count(source.commit("UPDATE s.t SET body = repeat(md5(id::text), 1250)")))
                .as("once there is room")
                .isEqualTo(1000);
    }

    @Test
    void theCheckpointAfterSuchARefusalDoesNotFillTheDisks() {
        SimulatedSource source =
                withRows(1000, 1, "storage.memory_bytes", 8 << 20, "consensus.disk_reserve_bytes", 16 << 20);
        for (String voter : VOTERS) {
            SimDisk disk = source.sim.node(voter).disk();
            disk.setCapacity(disk.usedBytes() + (32 << 20));
        }
        source.commit("UPDATE s.t SET body = repeat(md5(id::text), 1250)");
        source.sim.runFor(ofSeconds(70));

        assertThat(VOTERS).allMatch(voter -> source.sim.node(voter).isRunning());
        assertThat(state(source.commit("UPDATE s.t SET n = 1"))).isEqualTo("ok");
    }

    @ParameterizedTest
    @CsvSource({"false, 1000000000, ok", "true, 1000000000, ok", "false, 0, 40001"})
    void aTransactionThatIsTooBigForMemoryOutlastsFailoversAndRivalsIfItsWriterHasADisk(
            boolean hasRival, long freeBytes, String state) {
        SimulatedSource source = withRows(1, 1);
        source.sim.node("client").disk().setCapacity(freeBytes);
        Transaction transaction = source.writer.begin();
        source.execute(transaction, "UPDATE s.t SET n = n + 1 WHERE id = 0");
        long mark = transaction.mark();
        source.execute(transaction, "DELETE FROM s.t");
        transaction.rollBackTo(mark);
        transaction.forgetHistory();
        for (int id = 1; id <= 12; id++) {
            source.execute(transaction, "INSERT INTO s.t VALUES (" + id + ", 0, '" + "x".repeat(900_000) + "')");
            if (hasRival) {
                source.startCommit("UPDATE s.t SET n = n + 1 WHERE id = 0");
                source.sim.runFor(ofMillis(20));
            } else if (id % 6 == 0) {
                source.sim.node(source.primary()).restart();
            }
        }
        assertThat(transaction.historyBytes()).isLessThan(100_000);

        assertThat(state(source.commit(transaction))).isEqualTo(state);
        source.sim.runFor(ofSeconds(1));
        assertThat(count(source.commit("SELECT * FROM s.t WHERE id > 0"))).isEqualTo(freeBytes == 0 ? 0 : 12);
        assertThat(source.select("SELECT * FROM s.t WHERE id = 0"))
                .containsExactly("0," + (freeBytes == 0 ? 0 : hasRival ? 13 : 1) + ",x");
    }

    @Test
    void aLongLoadOfASerialTableEndsThoughOthersKeepInserting() {
        SimulatedSource source = new SimulatedSource(1, "CREATE TABLE s.t (id serial PRIMARY KEY, body text)");
        keepInserting(source);
        Transaction transaction = source.writer.begin();
        for (int i = 0; i < 12; i++) {
            source.execute(transaction, "INSERT INTO s.t (body) VALUES ('" + "x".repeat(900_000) + "')");
        }

        assertThat(state(source.commit(transaction))).isEqualTo("ok");
        assertThat(count(source.commit("SELECT * FROM s.t WHERE body <> ''"))).isEqualTo(12);
    }

    private static void keepInserting(SimulatedSource source) {
        source.startCommit("INSERT INTO s.t (body) VALUES ('')");
        source.sim.after(ofMillis(1), () -> keepInserting(source));
    }

    @Test
    void aFewRowsCanBeDeletedFromNearlyFullDisksHoweverLongTheyAre() {
        SimulatedSource source = withRows(1000, 1000);
        for (String voter : VOTERS) {
            SimDisk disk = source.sim.node(voter).disk();
            disk.setCapacity(disk.usedBytes() + (100 << 20));
        }
        source.sim.runFor(ofSeconds(1));

        assertThat(state(source.commit("UPDATE s.t SET n = 1 WHERE id = 1"))).isEqualTo("53100");
        assertThat(count(source.commit("DELETE FROM s.t WHERE id > 0"))).isEqualTo(999);
    }

    @Test
    void othersWaitForATransactionThatLocksButNotForLong() {
        SimulatedSource source = withRows(10, 1);
        Transaction first = source.writer.begin();
        first.lockFor(ofSeconds(1));
        source.execute(first, "SELECT * FROM s.t WHERE id < 5");
        List<TransactionResult> other =
                source.startCommit("UPDATE s.t SET n = n * 2 WHERE id = 1", "DELETE FROM s.t WHERE id = 2");
        assertThat(state(source.commit("DELETE FROM s.t WHERE id = 7"))).isEqualTo("ok");
        source.sim.runFor(ofMillis(500));
        assertThat(other).isEmpty();
        assertThat(state(source.commit(first, "UPDATE s.t SET n = 3 WHERE id = 1")))
                .isEqualTo("ok");
        source.sim.runUntil(() -> !other.isEmpty(), ofMillis(100));
        assertThat(source.select("SELECT * FROM s.t WHERE id = 1")).containsExactly("1,6,x");

        Transaction idle = source.writer.begin();
        idle.lockFor(ofSeconds(1));
        source.execute(idle, "SELECT * FROM s.t");
        assertThat(state(source.commit("DELETE FROM s.t WHERE id = 1"))).isEqualTo("ok");
        assertThat(state(source.commit(idle, "DELETE FROM s.t WHERE id = 3"))).isEqualTo("40001");
    }

    @Test
    void twoThatLockTakeTurns() {
        SimulatedSource source = withRows(10, 1);
        String bump = "UPDATE s.t SET n = n + 1 WHERE id = 1 RETURNING n";
        Transaction first = source.writer.begin();
        Transaction second = source.writer.begin();
        first.lockFor(ofSeconds(1));
        second.lockFor(ofSeconds(1));
        second.takeTurns(true);
        source.execute(first, bump);
        source.client.schedule(ofMillis(300), () -> first.commit(List.of(), _ -> {}));

        source.execute(second, bump);
        source.sim.runFor(ofMillis(400));

        assertThat(state(source.commit(second))).isEqualTo("ok");
    }

    @Test
    void nobodyWaitsLongForATransactionWhoseWriterIsSilent() {
        SimulatedSource source = withRows(10, 1);
        Transaction silent = SourceWriter.connect(source.sim.tool("silent"), SimulatedSource.NAME)
                .begin();
        silent.lockFor(ofSeconds(60));
        source.execute(silent, "SELECT * FROM s.t");
        List<TransactionResult> other = source.startCommit("DELETE FROM s.t WHERE id = 1");
        source.sim.runFor(ofSeconds(3));
        assertThat(other).isEmpty();

        source.sim.network().isolate("silent");
        source.sim.runUntil(() -> !other.isEmpty(), ofMillis(600));
    }

    @Test
    void nobodyWaitsForATransactionThatHasStoppedLocking() {
        SimulatedSource source = withRows(10, 1);
        Transaction first = source.writer.begin();
        first.lockFor(ofSeconds(60));
        source.execute(first, "SELECT * FROM s.t");
        List<TransactionResult> other = source.startCommit("DELETE FROM s.t WHERE id = 1");

        first.lockFor(ofSeconds(0));
        source.sim.runUntil(() -> !other.isEmpty(), ofMillis(100));
    }
}
