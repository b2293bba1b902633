package io.freshet.source;

import static io.freshet.source.SimulatedSource.REPLICAS;
import static io.freshet.source.SimulatedSource.position;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.expr.Expr;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots and changes through the gate, and replicas that lag, fail and come back. */
class ReaderTest {
    private static final int MANY = 120_000;
    private static final String CREDIT = "UPDATE s.accounts SET balance = balance + 1 WHERE id = 1";

    private final SimulatedSource source =
            new SimulatedSource(4, Ledger.SCHEMA, "source.window_bytes", 50_000, "source.retention_seconds", 30);
    private final Simulation sim = source.sim;

    private SourceReader.RowStream open(KeyRange range, int... columns) {
        long table = source.sql.table("accounts").id();
        return source.reader.open(new Selection(List.of(new Selection.TableColumns(table, columns)), range));
    }

    private Collected read(Consumer<Collected> read) {
        Collected collected = new Collected();
        read.accept(collected);
        sim.runUntil(collected::hasEnded);
        return collected;
    }

    private Collected snapshot(long position) {
        return read(sink -> open(KeyRange.ALL, 0, 1, 2).snapshot(position, sink));
    }

    private long load(int rows) {
        return source.load("accounts", 1, rows, id -> new long[] {id, id * 1_000_003, 0});
    }

    @Test
    void aSnapshotIsAtItsPositionWhateverCameLater() {
        load(5000);
        source.commit(CREDIT);
        source.commit("UPDATE s.accounts SET id = -id WHERE id > 1");
        source.commit("TRUNCATE s.accounts", "INSERT INTO s.accounts VALUES (1, 1, 9)");
        assertThat(snapshot(0).rows).isEmpty();
        assertThat(snapshot(1).rows)
                .hasSize(5000)
                .containsKeys(List.of(1L, 1_000_003L, 0L), List.of(2L, 2_000_006L, 0L));
        assertThat(snapshot(3).rows)
                .hasSize(5000)
                .containsKeys(List.of(1L, 1_000_003L, 1L), List.of(-2L, 2_000_006L, 0L));
        assertThat(snapshot(4).rows).isEqualTo(Map.of(List.of(1L, 1L, 9L), 1L));
    }

    @Test
    void streamsThatReuseLinksGetOnlyTheirOwnRows() {
        load(MANY);
        source.commit("DELETE FROM s.accounts WHERE id > 2");
        SourceReader reader = SourceReader.reusingLinks(source.client, SimulatedSource.NAME);
        long table = source.sql.table("accounts").id();
        for (int i = 0; i < 60; i++) {
            int column = i % 2;
            SourceReader.RowStream stream = reader.open(
                    new Selection(List.of(new Selection.TableColumns(table, new int[] {column})), KeyRange.ALL));
            long unit = column == 0 ? 1 : 1_000_003;
            assertThat(read(sink -> stream.snapshot(2, sink)).rows)
                    .isEqualTo(Map.of(List.of(unit), 1L, List.of(2 * unit), 1L));
            switch (sim.random().nextInt(5)) {
                case 0 -> {
                    Collected unfinished = new Collected();
                    stream.snapshot(1, unfinished);
                    sim.runUntil(() -> unfinished.entries > 0);
                }
                case 1 -> stream.setReading(false);
                case 2 -> sim.network().breakLinks(source.client.self().name(), 1);
                default -> {}
            }
            stream.close();
            stream.close();
            sim.runFor(Duration.ofMillis(i % 20 == 0 ? 6000 : i % 3));
        }
    }

    @Test
    void aFillHearsOfItsProgressThoughNoRowPassesItsFilter() {
        load(MANY);
        int[] columns = {0};
        Selection selection =
                new Selection(List.of(Selection.TableColumns.of(source.sql.table("accounts"), columns)), KeyRange.ALL);
        Expr condition =
                source.sql.scan("SELECT * FROM s.accounts WHERE id < 0").where();

        Collected none = read(sink -> source.reader
                .open(selection, Narrowing.ofFill(columns, condition))
                .snapshot(1, sink));

        assertThat(none.entries).isZero();
        assertThat(none.reached).isNotEmpty().isSorted().allMatch(place -> place > 0);
    }

    @Test
    void keyRangesSplitSnapshotsAndChangesAlike() {
        load(5000);
        source.commit("DELETE FROM s.accounts WHERE id > 0");
        int total = 0;
        for (int range = 0; range < 3; range++) {
            SourceReader.RowStream stream = open(new KeyRange(range, 3), 0);
            Collected rows = read(sink -> stream.snapshot(1, sink));
            total += rows.entries;
            stream.changes(1, 2, rows);
            sim.runUntil(() -> rows.completed == 2);
            assertThat(rows.rows).isEmpty();
        }
        assertThat(total).isEqualTo(5000);
    }

    @Test
    void manyKeyRangesEachGetExactlyTheirOwnChanges() {
        load(500);
        // Several commits share an entry, so some reads begin and end in the middle of one.
        IntStream.range(0, 20)
                .forEach(i -> source.startCommit("UPDATE s.accounts SET balance = balance + 1 WHERE id > " + 20 * i));
        sim.runFor(Duration.ofSeconds(1));

        for (int count : List.of(4, 7, 100)) {
            for (int range = 0; range < count; range++) {
                SourceReader.RowStream stream = open(new KeyRange(range, count), 0, 2);
                Collected sum = read(sink -> stream.snapshot(1, sink));
                stream.changes(1, 6, sum);
                stream.changes(6, 13, sum);
                sim.runUntil(() -> sum.completed == 3);
                assertThat(sum.rows).isEqualTo(read(sink -> stream.snapshot(13, sink)).rows);
            }
        }
    }

    @Test
    void rangesThatReadABigTransactionFromDiskTogetherEachGetTheirPart() {
        load(20_000);
        source.commit("UPDATE s.accounts SET balance = balance + 1");
        source.commit("UPDATE s.accounts SET owner = 7 WHERE id > 100");
        List<SourceReader.RowStream> streams = IntStream.range(0, 5)
                .mapToObj(range -> open(new KeyRange(range, 5), 0, 1, 2))
                .toList();
        List<Collected> sums = streams.stream()
                .map(stream -> read(sink -> stream.snapshot(1, sink)))
                .toList();
        IntStream.range(0, 5).forEach(range -> streams.get(range).changes(1, 3, sums.get(range)));
        sim.runUntil(() -> sums.stream().allMatch(sum -> sum.completed == 2));
        for (int range = 0; range < 5; range++) {
            SourceReader.RowStream stream = streams.get(range);
            assertThat(sums.get(range).rows)
                    .hasSizeGreaterThan(3000)
                    .isEqualTo(read(sink -> stream.snapshot(3, sink)).rows);
        }
    }

    @Test
    void anUpdateOfOtherColumnsIsLeftOut() {
        load(3);
        source.commit(CREDIT);
        source.commit("UPDATE s.accounts SET owner = 7 WHERE id = 2");
        Collected changes = read(sink -> open(KeyRange.ALL, 1, 0).changes(1, 3, sink));
        assertThat(changes.entries).isEqualTo(2);
        assertThat(changes.rows).isEqualTo(Map.of(List.of(2_000_006L, 2L), -1L, List.of(7L, 2L), 1L));
    }

    @Test
    void theLogHasWholeRowsUnderTheirPositions() {
        load(1);
        source.commit(CREDIT);
        source.commit("TRUNCATE s.accounts");
        List<String> lines = new ArrayList<>();
        sim.<Boolean>await(done -> source.reader.log(0, 3, new SourceReader.Sink<>() {
            @Override
            public void onChunk(List<SourceReader.LoggedChange> changes) {
                changes.forEach(change -> lines.add("%d %s %s %s"
                        .formatted(
                                change.position(),
                                change.table().name(),
                                change.oldRow() == null ? "-" : Statements.wordsOf(change.oldRow()),
                                change.newRow() == null ? "-" : Statements.wordsOf(change.newRow()))));
            }

            @Override
            public void onComplete() {
                done.accept(true);
            }

            @Override
            public void onNotKept() {
                done.accept(false);
            }
        }));
        assertThat(lines)
                .containsExactly(
                        "1 accounts - [1, 1000003, 0]",
                        "2 accounts [1, 1000003, 0] [1, 1000003, 1]",
                        "3 accounts [1, 1000003, 1] -");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lag", "kill", "pause", "isolate"})
    void aFailingReplicaCostsLessThan300Milliseconds(String fault) {
        load(1);
        SourceReader.RowStream stream = open(KeyRange.ALL, 2);
        for (String replica : List.of("s-r1", "s-r2", "s-r1")) {
            switch (fault) {
                case "lag" -> source.lag(replica, Duration.ofSeconds(30));
                case "kill" -> sim.node(replica).kill();
                case "pause" -> sim.node(replica).pause();
                default -> sim.network().isolate(replica);
            }
            long position = position(source.commit(CREDIT));
            Duration start = sim.elapsed();
            assertThat(read(sink -> stream.changes(position - 1, position, sink)).entries)
                    .isEqualTo(2);
            assertThat(sim.elapsed().minus(start)).isLessThan(Duration.ofMillis(300));
            sim.network().heal();
            sim.node(replica).restart();
            sim.runUntil(() -> source.status(replica).ready());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s-r1", "s-r2"})
    void aReplicaThatLagsSteadilyIsLeftThoughItKeepsAnswering(String recovers) {
        load(1);
        REPLICAS.forEach(replica -> source.lag(replica, Duration.ofSeconds(1)));
        SourceReader.RowStream stream = open(KeyRange.ALL, 2);
        Collected changes = new Collected();
        for (int position = 2; position <= 300; position++) {
            source.commit(CREDIT);
            stream.changes(position - 1, position, changes);
            sim.runFor(Duration.ofMillis(10));
            if (position == 270) {
                assertThat(stream.waitingFor()).contains("s-r1 is at", "s-r2 is at");
                source.lag(recovers, Duration.ZERO);
            }
        }
        sim.runFor(Duration.ofMillis(20));
        assertThat(changes.completed).isEqualTo(299);
    }

    @Test
    void whenAllReplicasLagTheReadWaitsAndSaysForWhat() {
        load(1);
        sim.runFor(Duration.ofMillis(50));
        source.lag("s-r1", Duration.ofSeconds(30));
        sim.node("s-r2").kill();
        source.commit(CREDIT);
        SourceReader.RowStream stream = open(KeyRange.ALL, 2);
        Collected changes = new Collected();
        stream.changes(1, 2, changes);
        sim.runFor(Duration.ofSeconds(29));
        assertThat(changes.hasEnded()).isFalse();
        assertThat(stream.waitingFor())
                .isEqualTo("a replica of s to replay position 2: s-r1 is at 1, s-r2 does not answer");
        sim.runUntil(changes::hasEnded, Duration.ofMillis(1100));
        assertThat(stream.waitingFor()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongReadGoesOnAtAnotherReplicaWithNoRowLostOrDoubled(boolean snapshot) {
        load(MANY);
        sim.network().setWindow(10_000);
        sim.node("s-r2").pause();
        Collected rows = new Collected();
        SourceReader.RowStream stream = open(KeyRange.ALL, 0, 1, 1, 1);
        rows.afterChunk = () -> stream.setReading(false);
        if (snapshot) {
            stream.snapshot(1, rows);
        } else {
            stream.changes(0, 1, rows);
        }
        sim.runFor(Duration.ofSeconds(1));
        assertThat(rows.entries).as("one chunk, since reading was stopped").isBetween(1, MANY / 2);
        sim.node("s-r1").losePower();
        sim.node("s-r2").resume();
        rows.afterChunk = () -> {};
        stream.setReading(true);
        sim.runUntil(rows::hasEnded);
        assertThat(rows.entries).isEqualTo(MANY);
        assertThat(rows.rows).hasSize(MANY);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 150, 400})
    void replicasKeepTheirLogWhenEveryNodeLosesPower(int commits) {
        SimulatedSource busy = new SimulatedSource(commits, Ledger.SCHEMA, "consensus.checkpoint_bytes", 2000);
        busy.load("accounts", 1, 1, id -> new long[] {id, id, 0});
        for (int commit = 0; commit < commits; commit++) {
            busy.sim.runFor(Duration.ofMillis(40));
            position(busy.commit(CREDIT));
        }
        List<String> nodes = Stream.concat(SimulatedSource.VOTERS.stream(), REPLICAS.stream())
                .toList();
        nodes.forEach(node -> busy.sim.node(node).losePower());
        nodes.forEach(node -> busy.sim.node(node).restart());

        Selection balances = new Selection(
                List.of(new Selection.TableColumns(busy.sql.table("accounts").id(), new int[] {2})), KeyRange.ALL);
        for (String paused : REPLICAS) {
            busy.sim.node(paused).pause();
            Collected changes = new Collected();
            busy.reader.open(balances).changes(1, 1 + commits, changes);
            busy.sim.runUntil(changes::hasEnded);
            assertThat(changes.rows).isEqualTo(Map.of(List.of(0L), -1L, List.of((long) commits), 1L));
            busy.sim.node(paused).resume();
        }
    }

    @Test
    void theLogIsKeptForItsTimeAndThenSaysSo() {
        load(1);
        for (int second = 0; second < 40; second++) {
            source.commit(CREDIT);
            sim.runFor(Duration.ofSeconds(1));
        }
        REPLICAS.forEach(replica -> sim.node(replica).restart());
        assertThat(snapshot(15).rows).containsOnlyKeys(List.of(List.of(1L, 1_000_003L, 14L)));
        sim.runFor(Duration.ofSeconds(5));
        assertThat(snapshot(2).notKept).isTrue();
    }

    @Test
    void theKeptLogOutlivesEveryReplicasDiskInTurn() {
        load(1);
        for (int second = 0; second < 40; second++) {
            source.commit(CREDIT);
            sim.runFor(Duration.ofSeconds(1));
        }
        sim.runFor(Duration.ofSeconds(1));
        // This pushes the log's start out of the primary's memory.
        source.load("accounts", 2, 20_000, id -> new long[] {id, id, id});
        sim.runFor(Duration.ofSeconds(1));
        source.commit(CREDIT);
        for (String replica : REPLICAS) {
            sim.node(replica).kill();
            sim.node(replica).disk().wipe();
            sim.node(replica).restart();
            sim.runUntil(() -> source.status(replica).ready());
        }
        assertThat(snapshot(25).rows).containsOnlyKeys(List.of(List.of(1L, 1_000_003L, 24L)));
    }

    @Test
    void aJumpOfTheClockAgesNothing() {
        load(1);
        sim.runFor(Duration.ofSeconds(2));
        source.commit(CREDIT);
        sim.runFor(Duration.ofSeconds(1));
        REPLICAS.forEach(replica -> sim.node(replica).jumpClock(Duration.ofDays(1)));
        sim.runFor(Duration.ofSeconds(10));
        assertThat(snapshot(1).rows).hasSize(1);
    }

    @Test
    void aWipedReplicaGetsThePastFromItsPeerOrElseThePresentFromThePrimary() {
        load(20_000);
        sim.runFor(Duration.ofSeconds(1));
        source.commit(CREDIT);
        sim.node("s-r1").kill();
        sim.node("s-r1").disk().wipe();
        sim.node("s-r1").restart();
        sim.runUntil(() -> source.status("s-r1").ready());
        sim.node("s-r2").kill();
        assertThat(read(sink -> open(KeyRange.ALL, 0).changes(0, 1, sink)).entries)
                .isEqualTo(20_000);

        sim.node("s-r1").kill();
        sim.node("s-r1").disk().wipe();
        sim.node("s-r1").restart();
        assertThat(snapshot(2).rows).hasSize(20_000);
        assertThat(snapshot(1).notKept).isTrue();
    }
}
