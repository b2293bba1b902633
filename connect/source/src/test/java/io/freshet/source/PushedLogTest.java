package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.runtime.Env;
import io.freshet.sim.SimNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams that share a process's pushed log give what reads of their own would. */
class PushedLogTest {
    private static final String SCHEMA =
            "CREATE TABLE s.t (id bigint PRIMARY KEY, a bigint, b bigint); CREATE TABLE s.wide (id bigint PRIMARY KEY, note text, a bigint);"
                    + "CREATE TABLE s.many (id bigint PRIMARY KEY, a bigint, b bigint, c bigint, d bigint, e bigint, f bigint)";

    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private SimulatedSource source;
    private Env worker;
    private SourceChanges logs;
    private long head;

    private final class Reader {
        final Selection selection;
        final SourceChanges.Reader stream;
        long position = head;

        Reader(String table, KeyRange range, int... columns) {
            selection = new Selection(
                    List.of(new Selection.TableColumns(source.sql.table(table).id(), columns)), range);
            stream = logs.open(worker, SimulatedSource.NAME, selection);
        }

        /** Reads up to the head, and returns how many rows that gave. */
        int catchUp() {
            Collected shared = new Collected();
            Collected own = new Collected();
            stream.changes(position, head, shared);
            source.sim.runUntil(shared::hasEnded);
            SourceReader.RowStream alone = source.reader.open(selection);
            alone.changes(position, head, own);
            source.sim.runUntil(own::hasEnded);
            alone.close();
            assertThat(shared.completed).isEqualTo(1);
            assertThat(shared.rows).isEqualTo(own.rows);
            position = head;
            return shared.entries;
        }
    }

    private void start(long memoryBytes) {
        source = new SimulatedSource(
                1, SCHEMA.replace("s.", SimulatedSource.NAME + "."), "storage.memory_bytes", memoryBytes);
        worker = source.sim.tool("worker");
        ((CompositeMeterRegistry) worker.metrics()).add(metrics);
        logs = SourceChanges.connect(worker);
    }

    private void load(long first, long last) {
        head = source.load("t", first, last, id -> new long[] {id, id % 7, -id});
    }

    private void commit(String statement) {
        head = SimulatedSource.position(source.commit(statement.formatted(SimulatedSource.NAME)));
    }

    private double readsAlone() {
        return metrics.counter("freshet.worker.unshared.reads").count();
    }

    @Test
    void readersOfOtherTablesColumnsAndKeysNeedNoReadsOfTheirOwn() {
        start(1 << 30);
        List<Reader> readers = List.of(
                new Reader("t", KeyRange.ALL, 0, 2),
                new Reader("wide", KeyRange.ALL, 2),
                new Reader("t", new KeyRange(1, 3), 0));
        load(1, 10);
        readers.forEach(Reader::catchUp);
        double atFirst = readsAlone();

        load(11, 60_010);
        commit("INSERT INTO %s.wide VALUES (1, repeat('x', 5000), 7), (2, 'y', 8)");
        commit("UPDATE %s.wide SET a = 9 WHERE id = 1");
        assertThat(readers.get(0).catchUp()).isEqualTo(60_000);
        commit("UPDATE %s.t SET b = 0 WHERE id < 6");
        assertThat(readers.get(0).catchUp()).isEqualTo(10);
        assertThat(readers.get(1).catchUp()).isEqualTo(4);
        assertThat(readers.get(2).catchUp()).isBetween(19_000, 21_000);
        assertThat(readsAlone()).isEqualTo(atFirst);
    }

    @Test
    void anUpdateCostsItsLinkOnlyWhatIsReadAndNothingTwice() {
        start(1 << 30);
        Reader reader = new Reader("many", KeyRange.ALL, 1, 3, 4, 5);
        long big = 1L << 60;
        head = source.load("many", 1, 1000, id -> new long[] {id, big, big, big, big, big, big});
        reader.catchUp();

        // Whole rows would take 130 bytes for each update, and the read columns of both 90.
        assertThat(bytesPushedFor("UPDATE %s.many SET c = 1", reader)).isBetween(40_000L, 60_000L);
        assertThat(bytesPushedFor("UPDATE %s.many SET b = 1", reader)).isLessThan(200);
        for (String values : List.of("a = 0", "a = id, e = -id, f = 2", "b = 3, c = id * id, d = 5")) {
            commit("UPDATE %s.many SET " + values);
            assertThat(reader.catchUp()).isEqualTo(2000);
        }
        assertThat(readsAlone()).isLessThan(2);
    }

    private long bytesPushedFor(String statement, Reader reader) {
        long before = bytesReceived();
        commit(statement);
        source.sim.runFor(Duration.ofMillis(100));
        Collected rows = new Collected();
        reader.stream.changes(reader.position, head, rows);
        source.sim.runUntil(rows::hasEnded);
        reader.position = head;
        return bytesReceived() - before;
    }

    private long bytesReceived() {
        return source.sim.node("worker").usage().counts().receivedBytes();
    }

    @Test
    void aReaderThatIsFarBehindIsPushedNothingUntilItIsNearAgain() {
        start(1 << 20);
        Reader late = new Reader("t", KeyRange.ALL, 0, 1, 2);
        load(1, 10);
        late.catchUp();
        long[] bytesOfSecond = new long[30];
        for (int second = 0; second < bytesOfSecond.length; second++) {
            long before = bytesReceived();
            load(10_000L * (second + 1), 10_000L * (second + 1) + 6999);
            source.sim.runFor(Duration.ofSeconds(1));
            bytesOfSecond[second] = bytesReceived() - before;
        }
        assertThat(Arrays.stream(bytesOfSecond).limit(3).sum()).isGreaterThan(100_000);
        assertThat(Arrays.stream(bytesOfSecond).skip(5).sum()).isLessThan(20_000);

        assertThat(late.catchUp()).isEqualTo(30 * 7000);
        load(11, 20);
        late.catchUp();
        double onceNear = readsAlone();
        load(21, 30);
        assertThat(late.catchUp()).isEqualTo(10);
        assertThat(readsAlone()).isEqualTo(onceNear);
    }

    @Test
    void aNewReaderIsNotServedEntriesThatWereCutDownWithoutIt() {
        start(1 << 30);
        Reader slow = new Reader("wide", KeyRange.ALL, 0);
        Reader quick = new Reader("wide", KeyRange.ALL, 0);
        load(1, 10);
        slow.catchUp();
        load(11, 20);
        quick.catchUp();

        Reader late = new Reader("t", KeyRange.ALL, 0);
        late.position = slow.position;
        load(21, 30);
        assertThat(late.catchUp()).isEqualTo(20);
    }

    @Test
    void aTransactionThatTheProcessHasNoRoomForIsReadAlone() {
        start(1 << 20);
        Reader reader = new Reader("t", KeyRange.ALL, 0, 1);
        load(1, 10);
        reader.catchUp();
        double atFirst = readsAlone();

        load(11, 60_010);
        assertThat(reader.catchUp()).isEqualTo(60_000);
        load(70_001, 70_010);
        assertThat(reader.catchUp()).isEqualTo(10);
        assertThat(readsAlone()).isEqualTo(atFirst + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 1 << 30})
    void aReaderStopsBeforeASealUnlessItSelectsNoneOfItsTables(long memoryBytes) {
        start(memoryBytes);
        Reader holder = new Reader("t", KeyRange.ALL, 0, 1);
        Reader other = new Reader("wide", KeyRange.ALL, 0);
        load(1, 10);
        holder.catchUp();
        other.catchUp();
        List<Long> seals = new ArrayList<>();
        List<SourceChanges.Stop> stops = new ArrayList<>();
        source.probe.watchBigTransactions(open -> {
            if (!open.isEmpty() && stops.isEmpty()) {
                stops.add(holder.stream.stopAtSeal(open.getFirst().id(), seals::add));
                stops.add(other.stream.stopAtSeal(open.getFirst().id(), seals::add));
            }
        });
        load(11, 60_010);
        long sealed = head;
        load(70_001, 70_010);
        double alone = readsAlone();
        assertThat(other.catchUp()).isZero();
        assertThat(readsAlone()).isEqualTo(alone);

        Collected rows = new Collected();
        holder.stream.changes(holder.position, head, rows);
        source.sim.runFor(Duration.ofSeconds(1));
        assertThat(seals).containsExactly(sealed);
        assertThat(rows.entries).isZero();
        stops.getFirst().goOn();
        source.sim.runUntil(rows::hasEnded);
        assertThat(rows.entries).isEqualTo(60_010);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "lag"})
    void theLogMovesOnFromEachReplicaInTurn(String fault) {
        start(1 << 30);
        Reader reader = new Reader("t", KeyRange.ALL, 0, 1);
        load(1, 10);
        reader.catchUp();
        double atFirst = readsAlone();
        long next = 11;
        for (String name : source.sim.config().replicas(SimulatedSource.NAME)) {
            SimNode replica = source.sim.node(name);
            for (int round = 0; round < 3; round++, next += 10) {
                if (round == 1) {
                    switch (fault) {
                        case "kill" -> replica.kill();
                        case "pause" -> replica.pause();
                        default -> source.lag(name, Duration.ofMinutes(1));
                    }
                }
                load(next, next + 9);
                Duration began = source.sim.elapsed();
                assertThat(reader.catchUp()).isEqualTo(10);
                assertThat(source.sim.elapsed().minus(began)).isLessThan(Duration.ofMillis(600));
            }
            replica.kill();
            replica.start(ReplicaNode::start);
            source.sim.runFor(Duration.ofSeconds(3));
        }
        assertThat(readsAlone()).isEqualTo(atFirst);
    }
}
