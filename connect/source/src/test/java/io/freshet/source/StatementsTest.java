package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.position;
import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What single statements do. */
class StatementsTest {
    private static final String SCHEMA = """
            CREATE TABLE s.t (id int PRIMARY KEY, name text NOT NULL DEFAULT 'anon', n int);
            CREATE TABLE s.pairs (a text, b numeric, v int, PRIMARY KEY (a, b));
            """ + Ledger.SCHEMA;

    private final SimulatedSource source = new SimulatedSource(1, SCHEMA);

    @Test
    void positionsHaveNoGapsAndOnlyChangesTakeOne() {
        assertThat(position(source.commit("INSERT INTO s.t (id) VALUES (1), (2)")))
                .isEqualTo(1);
        assertThat(position(source.commit("UPDATE s.t SET name = 'anon'"))).isEqualTo(TransactionResult.NO_POSITION);
        assertThat(position(source.commit("INSERT INTO s.t (id) VALUES (3)", "DELETE FROM s.t WHERE id = 3")))
                .isEqualTo(TransactionResult.NO_POSITION);
        assertThat(position(source.commit("TRUNCATE s.pairs"))).isEqualTo(TransactionResult.NO_POSITION);
        assertThat(state(source.commit("INSERT INTO s.t (id) VALUES (1)"))).isEqualTo("23505");
        assertThat(position(source.commit("UPDATE s.t SET n = 5 WHERE id = 2"))).isEqualTo(2);
        assertThat(source.select("SELECT * FROM s.t")).containsExactly("1,anon,null", "2,anon,5");
    }

    @Test
    void aRestoredClusterNumbersFromItsBase() {
        SimulatedSource restored = new SimulatedSource(1, SCHEMA, "history.base", 5000);
        assertThat(restored.head()).isEqualTo(5000);
        assertThat(position(restored.commit("INSERT INTO s.t (id) VALUES (1)"))).isEqualTo(5001);
    }

    @Test
    void aFailureNamesItsCauseAndLeavesNothing() {
        source.commit("INSERT INTO s.t VALUES (1, 'a', 1), (2, 'b', 0)");
        TransactionResult.Failed duplicate = (TransactionResult.Failed)
                source.commit("DELETE FROM s.t WHERE id = 2", "INSERT INTO s.t (id) VALUES (7), (1)");
        assertThat(duplicate.effects()).hasSize(1);
        assertThat(duplicate.error().detail()).isEqualTo("Key (id)=(1) already exists.");
        TransactionResult.Failed missing = (TransactionResult.Failed) source.commit("UPDATE s.t SET name = NULL");
        assertThat(missing.error().message())
                .isEqualTo("null value in column \"name\" of relation \"t\" violates not-null constraint");
        assertThat(state(source.commit("UPDATE s.t SET n = 10 / n"))).isEqualTo("22012");
        assertThat(state(source.commit("DELETE FROM s.t WHERE 10 / n > 0"))).isEqualTo("22012");
        assertThat(source.select("SELECT * FROM s.t")).containsExactly("1,a,1", "2,b,0");
        assertThat(source.head()).isEqualTo(1);
    }

    @Test
    void keysAreEqualAsSqlComparesThem() {
        source.commit("INSERT INTO s.pairs VALUES ('x', 1.50, 1), ('x', 2, 2), ('y', 1.5, 3)");
        assertThat(state(source.commit("INSERT INTO s.pairs VALUES ('x', 1.5, 9)")))
                .isEqualTo("23505");
        assertThat(source.select("SELECT * FROM s.pairs WHERE b = 1.500 AND a = 'x'"))
                .containsExactly("x,1.50,1");
        assertThat(source.select("SELECT * FROM s.pairs WHERE (a = 'x' AND b = 2) OR (a = 'y' AND b IN (1.5, 1.50))"))
                .containsExactly("x,2,2", "y,1.5,3");
        assertThat(source.select("SELECT * FROM s.pairs WHERE a = 'x' AND b = 2 AND b = 1.5"))
                .isEmpty();
        assertThat(source.select("SELECT * FROM s.pairs WHERE a = 'x' AND b = 2 AND v = 1"))
                .isEmpty();
        assertThat(source.select("SELECT * FROM s.pairs WHERE a = 'x' AND b = NULL"))
                .isEmpty();
    }

    @Test
    void everyRowOfAWideChangeOfKeyMovesOnce() {
        source.load("accounts", 1, 10_000, id -> new long[] {id, id, 0});
        assertThat(count(source.commit("UPDATE s.accounts SET id = id + 1, balance = balance + 1")))
                .isEqualTo(10_000);
        assertThat(count(source.commit("SELECT * FROM s.accounts WHERE id = owner + 1 AND balance = 1")))
                .isEqualTo(10_000);
        assertThat(state(source.commit("UPDATE s.accounts SET id = id / 2"))).isEqualTo("23505");
    }

    @Test
    void anIndexFollowsChangesAndSurvivesAFailover() {
        source.load("accounts", 0, 19_999, id -> new long[] {id, id < 500 ? 7 : id / 2, 0});
        for (int owner = 1000; owner < 1006; owner++) {
            assertThat(count(source.commit("DELETE FROM s.accounts WHERE owner = " + owner)))
                    .isEqualTo(2);
        }
        source.sim.node(source.primary()).kill();
        source.commit("UPDATE s.accounts SET owner = 2000 WHERE id % 100 = 0 AND id < 500");
        assertThat(count(source.commit("SELECT * FROM s.accounts WHERE owner = 7")))
                .isEqualTo(495);
        TransactionResult withOwnChanges = source.commit(
                "INSERT INTO s.accounts VALUES (-1, 2000, 0)",
                "UPDATE s.accounts SET owner = 1 WHERE id = 4000",
                "DELETE FROM s.accounts WHERE owner IN (2000, 1000)");
        assertThat(count(withOwnChanges)).isEqualTo(2 + 5 + 1 - 1);
    }

    @Test
    void aBigResultArrivesWholeAndALimitStopsTheScan() {
        source.load("accounts", 1, 60_000, id -> new long[] {id, id, id});
        source.sim.network().setWindow(20_000);
        assertThat(source.select("SELECT * FROM s.accounts")).hasSize(60_000).doesNotHaveDuplicates();
        Operation.Scan all = source.sql.scan("SELECT * FROM s.accounts");
        Operation some =
                new Operation.Read(new Operation.Scan(all.table(), all.where(), all.outputs(), 10), new byte[0], 0);
        assertThat(count(source.sim.await(done -> source.writer.begin().commit(List.of(some), done))))
                .isEqualTo(10);
    }

    @Test
    void aDroppedTableTakesNoMoreWrites() {
        source.commit("INSERT INTO s.t (id) VALUES (1)");
        Operation drop = new Operation.Drop(source.sql.table("t"));
        assertThat(position(source.sim.await(done -> source.writer.begin().commit(List.of(drop), done))))
                .isEqualTo(2);
        source.sim.node(source.primary()).kill();
        assertThat(state(source.commit("INSERT INTO s.t (id) VALUES (2)"))).isEqualTo("42P01");
    }

    @Test
    void writesAreRefusedWhileMostDisksAreNearlyFull() {
        SimulatedSource cramped = new SimulatedSource(1, SCHEMA);
        cramped.load("accounts", 1, 10, id -> new long[] {id, id, id});
        ObjLongConsumer<String> resize = (voter, bytes) -> {
            cramped.sim.node(voter).disk().setCapacity(bytes);
            cramped.sim.runFor(Duration.ofSeconds(1));
        };

        resize.accept("s-1", 100 << 20);
        assertThat(count(cramped.commit("UPDATE s.accounts SET balance = 0 WHERE id = 1")))
                .isEqualTo(1);
        resize.accept("s-2", 100 << 20);
        assertThat(state(cramped.commit("UPDATE s.accounts SET balance = 0 WHERE id = 2")))
                .isEqualTo("53100");
        assertThat(count(cramped.commit("DELETE FROM s.accounts WHERE id = 1"))).isEqualTo(1);
        assertThat(cramped.select("SELECT * FROM s.accounts")).hasSize(9);
        resize.accept("s-1", 1 << 30);
        assertThat(count(cramped.commit("UPDATE s.accounts SET balance = 0 WHERE id = 2")))
                .isEqualTo(1);
    }

    @Test
    void aDropOnAFullDiskFreesItsRowsWithoutLoggingThem() {
        SimulatedSource cramped = new SimulatedSource(1, SCHEMA);
        cramped.load("accounts", 1, 8000, id -> new long[] {id, id, id});
        List<String> full = List.of("s-1", "s-2");
        full.forEach(voter -> cramped.sim.node(voter).disk().setCapacity(100 << 20));
        cramped.sim.runFor(Duration.ofSeconds(1));

        Operation drop = new Operation.Drop(cramped.sql.table("accounts"));
        TransactionResult dropped =
                cramped.sim.await(done -> cramped.writer.begin().commit(List.of(drop), done));
        assertThat(position(dropped)).isEqualTo(TransactionResult.NO_POSITION);
        cramped.sim.node(cramped.primary()).kill();
        assertThat(state(cramped.commit("DELETE FROM s.accounts"))).isEqualTo("42P01");
    }

    @Test
    void limitsRefuseClearlyAndDeletingStillWorks() {
        SimulatedSource small =
                new SimulatedSource(1, SCHEMA, "source.transaction_bytes", 100_000, "source.data_bytes", 200_000);
        Function<Operation, String> outcome =
                load -> state(small.sim.await(done -> small.writer.begin().commit(List.of(load), done)));
        LongFunction<long[]> row = id -> new long[] {id, id, id};
        assertThat(outcome.apply(small.sql.load("accounts", 1, 20_000, row))).isEqualTo("54000");
        Transaction open = small.writer.begin();
        Operation held = small.sql.load("accounts", 10_001, 18_000, row);
        assertThat(state(small.sim.await(done -> open.execute(List.of(held), done))))
                .isEqualTo("ok");
        assertThat(outcome.apply(small.sql.load("accounts", 1, 8000, row))).isEqualTo("53200");
        open.abandon();
        assertThat(outcome.apply(small.sql.load("accounts", 1, 8000, row))).isEqualTo("ok");
        assertThat(outcome.apply(small.sql.load("accounts", 8001, 16_000, row))).isEqualTo("53200");
        assertThat(count(small.commit("DELETE FROM s.accounts"))).isEqualTo(8000);
    }

    @Test
    void noLimitAppliesToTheRowsOfABackup() {
        SimulatedSource small =
                new SimulatedSource(1, SCHEMA, "source.transaction_bytes", 100_000, "source.data_bytes", 200_000);
        Operation.Load load = (Operation.Load) small.sql.load("accounts", 1, 40_000, id -> new long[] {id, id, id});
        Operation restored = new Operation.Load(load.table(), load.rows(), true);

        assertThat(state(small.sim.await(done -> small.writer.begin().commit(List.of(restored), done))))
                .isEqualTo("ok");
        assertThat(state(small.commit("INSERT INTO s.accounts VALUES (0, 0, 0)")))
                .isEqualTo("53200");
    }

    @Test
    void openTransactionsThatAreEachSmallSpillTogether() {
        SimulatedSource small = new SimulatedSource(1, SCHEMA, "storage.memory_bytes", 16 << 20);
        List<Transaction> open = new ArrayList<>();
        for (long first = 1; open.size() < 200; first += 4000) {
            open.add(small.writer.begin());
            Operation rows = small.sql.load("accounts", first, first + 3999, id -> new long[] {id, id, id});
            assertThat(state(small.sim.await(done -> open.getLast().execute(List.of(rows), done))))
                    .isEqualTo("ok");
        }
        small.sim.runFor(Duration.ofSeconds(1));

        long[] inMemory = {0};
        small.voter(small.primary()).forEachMap(map -> inMemory[0] += map.heapBytes());
        assertThat(inMemory[0]).isLessThanOrEqualTo(16L << 20);
        assertThat(state(small.commit(open.getFirst()))).isEqualTo("ok");
        assertThat(small.select("SELECT * FROM s.accounts")).hasSize(4000);
    }

    @Test
    void commitsAndLongTransactionsOvertakeAReadWhoseConditionIsCostly() {
        SimulatedSource busy = new SimulatedSource(1, SCHEMA);
        LongFunction<long[]> row = id -> new long[] {id, id, id};
        busy.load("accounts", 1, 6000, row);
        busy.sim.node(busy.primary()).setOffloadTime(Duration.ofMillis(100));
        List<TransactionResult> read = new ArrayList<>();
        Operation costly =
                busy.sql.operation("SELECT * FROM s.accounts WHERE repeat('a', 60) || id ~ '(a{1,40}){1,3}7$'");
        busy.writer.begin().commit(List.of(costly), read::add);
        busy.sim.runFor(Duration.ofMillis(10));

        assertThat(count(busy.commit("DELETE FROM s.accounts WHERE id = 7"))).isEqualTo(1);
        busy.load("accounts", 10_001, 13_000, row);

        assertThat(read).isEmpty();
        busy.sim.runUntil(() -> !read.isEmpty());
        assertThat(count(read.getFirst())).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void commitsOvertakeAReadWhoseKeyIsCostly(int column) {
        SimulatedSource busy = new SimulatedSource(1, SCHEMA);
        busy.load("accounts", 1, 6000, id -> new long[] {id, id, id});
        String query = "SELECT * FROM s.accounts WHERE "
                + busy.sql.table("accounts").columns().get(column).name();
        for (int scans = 0; scans < 4; scans++) {
            busy.select(query + " = 1");
        }
        busy.sim.runFor(Duration.ofSeconds(2));
        busy.sim.node(busy.primary()).setOffloadTime(Duration.ofMillis(500));
        List<TransactionResult> read = busy.startCommit(
                query + " = (repeat('a', 20000) || (now() < '2000-01-01')::text ~ '(a{1,40}){1,3}none$')::int");
        busy.sim.runFor(Duration.ofMillis(10));

        assertThat(count(busy.commit("DELETE FROM s.accounts WHERE id = 7"))).isEqualTo(1);

        assertThat(read).isEmpty();
        busy.sim.runUntil(() -> !read.isEmpty());
        assertThat(count(read.getFirst())).isZero();
    }

    /** After eight steps a transaction has a workspace at the primary. */
    @ParameterizedTest
    @CsvSource({"0, 0, 7, ok", "1, 0, 7, ok", "0, 1, 7, ok", "1, 9, 7, ok", "0, 1, 2, 40001", "0, 9, 2, 40001"})
    void soDoWritesThatScan(int column, int earlierReads, int changed, String state) {
        SimulatedSource busy = new SimulatedSource(1, SCHEMA);
        busy.load("accounts", 1, 6000, id -> new long[] {id, id, id});
        String query = "SELECT * FROM s.accounts WHERE "
                + busy.sql.table("accounts").columns().get(column).name();
        for (int scans = 0; scans < 4; scans++) {
            busy.select(query + " = 1");
        }
        Transaction reader = busy.writer.begin();
        for (int step = 0; step < earlierReads; step++) {
            busy.execute(reader, query + " = 2");
        }
        busy.sim.runFor(Duration.ofSeconds(2));
        busy.sim.node(busy.primary()).setOffloadTime(Duration.ofSeconds(5));
        List<TransactionResult> read = new ArrayList<>();
        reader.execute(
                busy.sql.operations(query
                        + " = (repeat('a', 20000) || (now() < '2000-01-01')::text !~ '(a{1,40}){1,3}none$')::int"),
                read::add);
        busy.sim.runFor(Duration.ofMillis(10));
        List<TransactionResult> scan = busy.startCommit("SELECT * FROM s.accounts WHERE balance < 0");
        busy.sim.runFor(Duration.ofMillis(20));
        busy.sim.node(busy.primary()).setOffloadTime(Duration.ofMillis(1));

        assertThat(count(busy.commit("UPDATE s.accounts SET balance = 0 WHERE balance + 0 IN (1, " + changed + ")")))
                .isEqualTo(2);

        assertThat(scan).isNotEmpty();
        assertThat(read).isEmpty();
        busy.sim.runUntil(() -> !read.isEmpty());
        assertThat(state(read.getFirst())).isEqualTo(state);
        if (state.equals("ok")) {
            assertThat(busy.sql.text(
                            query + " = 1",
                            SimulatedSource.effect(read.getFirst()).rows()))
                    .containsExactly("1,1,0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM s.accounts", "UPDATE s.accounts SET balance = balance + 1"})
    void aTransactionGoesOnFromBeforeAStatementThatWasTooBig(String statement) {
        SimulatedSource small = new SimulatedSource(1, SCHEMA, "source.transaction_bytes", 20_000);
        for (int first = 0; first < 6000; first += 200) {
            small.load("accounts", first + 1, first + 200, id -> new long[] {id, id, id});
        }
        Transaction transaction = small.writer.begin();
        small.execute(transaction, "UPDATE s.accounts SET balance = 0 WHERE id = 1");
        long mark = transaction.mark();
        assertThat(state(small.execute(transaction, statement))).isEqualTo("54000");
        transaction.rollBackTo(mark);

        assertThat(state(small.commit(transaction))).isEqualTo("ok");
        assertThat(small.select("SELECT * FROM s.accounts WHERE id < 3")).containsExactly("1,1,0", "2,2,2");
    }
}
