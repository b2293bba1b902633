package io.freshet.source;

import static io.freshet.source.SimulatedSource.REPLICAS;
import static io.freshet.source.SimulatedSource.position;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.runtime.disk.Inheritance;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.net.Link;
import io.freshet.sim.SimNode;
import io.freshet.source.replica.Replica;
import io.freshet.source.replica.Replicas;
import io.freshet.source.wire.ReadProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Reads that are big, slow or refused, and replicas whose copies have gone bad. */
class BigReadsTest {
    private static final String CREDIT = "UPDATE s.accounts SET balance = balance + 1 WHERE id = 1";

    private final SimulatedSource source = new SimulatedSource(
            1,
            Ledger.SCHEMA,
            "source.window_bytes",
            50_000,
            "source.replica_checkpoint_bytes",
            10_000,
            "storage.memory_bytes",
            200_000,
            "source.retention_seconds",
            30);

    /** Keeps only each row's first value, signed by its count, and the size of the biggest chunk. */
    private static final class Ids implements SourceReader.Sink<SourceReader.TableRows> {
        final List<Long> ids = new ArrayList<>();
        Runnable afterChunk = () -> {};
        int biggest;
        boolean complete;

        @Override
        public void onChunk(SourceReader.TableRows chunk) {
            biggest = Math.max(biggest, chunk.rows().byteSize());
            for (RowBatch.Cursor row = chunk.rows().cursor(); row.next(); ) {
                ids.add(row.diff() * RowFormat.word(row.data(), row.offset()));
            }
            afterChunk.run();
        }

        @Override
        public void onComplete() {
            complete = true;
        }

        @Override
        public void onNotKept() {
            throw new AssertionError("the read is not kept");
        }
    }

    private Selection select(int... columns) {
        return new Selection(List.of(Selection.TableColumns.of(source.sql.table("accounts"), columns)), KeyRange.ALL);
    }

    private SourceReader.RowStream open(int... columns) {
        return source.reader.open(select(columns));
    }

    private long load(int rows) {
        return source.load("accounts", 1, rows, id -> new long[] {id, id * 1_000_003, 0});
    }

    private Collected read(Consumer<Collected> read) {
        Collected rows = new Collected();
        read.accept(rows);
        source.sim.runUntil(rows::hasEnded);
        return rows;
    }

    private void tick(int seconds) {
        for (int i = 0; i < seconds; i++) {
            source.commit(CREDIT);
            source.sim.runFor(ofSeconds(1));
        }
    }

    private Replica startAlone(String name) {
        REPLICAS.forEach(replica -> source.sim.node(replica).kill());
        return source.sim.node(name).start(Replica::new);
    }

    @Test
    void aSnapshotsOldRowsSpill() {
        Replica replica = startAlone("s-r1");
        long loaded = load(30_000);
        source.commit("TRUNCATE s.accounts");
        source.sim.runFor(ofSeconds(1));
        long[] mostSpilled = {0};
        source.sim.afterEachEvent(() -> Replicas.forEachMap(
                replica, map -> mostSpilled[0] = Math.max(mostSpilled[0], map.hasSpilled() ? map.size() : 0)));

        assertThat(read(sink -> open(0, 1).snapshot(loaded, sink)).rows).hasSize(30_000);
        assertThat(mostSpilled[0]).isEqualTo(30_000);
    }

    @Test
    void rowsUnderALongDefaultComeInSmallChunksThroughTheLossOfAReplica() {
        long loaded = load(300);
        source.sql.alter("ALTER TABLE s.accounts ADD body text DEFAULT repeat('x', 100000)");
        long deleted = position(source.commit("DELETE FROM s.accounts WHERE id > 0"));
        Ids snapshot = new Ids();
        Ids changes = new Ids();
        changes.afterChunk = () -> {
            changes.afterChunk = () -> {};
            source.sim.after(
                    ofMillis(0),
                    () -> REPLICAS.forEach(name -> source.sim.node(name).restart()));
        };
        SourceReader.RowStream stream = open(0, 3);
        stream.snapshot(loaded, snapshot);
        stream.changes(loaded, deleted, changes);
        source.sim.runUntil(() -> changes.complete);

        assertThat(snapshot.ids)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, 300).boxed().toList());
        assertThat(changes.ids)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(-300, -1).boxed().toList());
        assertThat(Math.max(snapshot.biggest, changes.biggest)).isLessThan(4 << 20);
    }

    @Test
    void aReplicaSendsOnlyAFewChunksAheadOfItsReader() {
        long loaded = load(100);
        source.sql.alter("ALTER TABLE s.accounts ADD body text DEFAULT repeat('x', 100000)");
        List<ReadProtocol.Reply> replies = new ArrayList<>();
        Link<ReadProtocol.Request> link = source.client.network().connect("s-r1", ReadProtocol.PROTOCOL, replies::add);
        link.send(new ReadProtocol.Select(select(3)));
        link.send(new ReadProtocol.ReadSnapshot(loaded, 0, 0));
        source.sim.runFor(ofSeconds(1));

        assertThat(replies).filteredOn(ReadProtocol.Chunk.class::isInstance).hasSize(3);
    }

    @Test
    void aReplicaClosesTheLongestStalledOfManyReads() {
        long loaded = load(100);
        source.sql.alter("ALTER TABLE s.accounts ADD body text DEFAULT repeat('x', 100000)");
        List<Link<ReadProtocol.Request>> links = new ArrayList<>();
        for (int reader = 0; reader < 35; reader++) {
            links.add(source.client.network().connect("s-r1", ReadProtocol.PROTOCOL, _ -> {}));
            links.getLast().send(new ReadProtocol.Select(select(3)));
            links.getLast().send(new ReadProtocol.ReadSnapshot(loaded, 0, 0));
            source.sim.runFor(Duration.ofMillis(100));
        }
        source.sim.runFor(ofSeconds(1));

        assertThat(links.subList(0, 3)).noneMatch(Link::isOpen);
        assertThat(links.subList(3, 35)).allMatch(Link::isOpen);
    }

    @Test
    void theLogIsKeptForAnOpenStreamAndNoLonger() {
        load(5000);
        tick(3);
        long start = source.head();
        SourceReader.RowStream stream = open(0, 2);
        read(sink -> stream.snapshot(start, sink));
        tick(60);
        source.commit("UPDATE s.accounts SET owner = 0");
        tick(5);
        long head = source.head();

        assertThat(read(sink -> stream.changes(start, head, sink)).entries).isEqualTo(2 * 65);
        stream.close();
        tick(15);
        assertThat(read(sink -> open(0).changes(start, head, sink)).notKept).isTrue();
    }

    @Test
    void aReadThatEveryReplicaRefusesSaysWhyAndEnds() {
        for (String name : REPLICAS) {
            source.sim.node(name).kill();
            source.sim
                    .node(name)
                    .start(env -> env.network().serve(ReadProtocol.PROTOCOL, link -> request -> {
                        if (request instanceof ReadProtocol.Read) {
                            link.send(new ReadProtocol.Refused("has no such table"));
                        } else if (request instanceof ReadProtocol.Watch) {
                            link.send(new ReadProtocol.Progress(1, Health.WELL));
                        }
                    }));
        }
        Collected rows = new Collected();
        SourceReader.RowStream stream = open(0);
        stream.snapshot(1, rows);
        source.sim.runFor(ofSeconds(2));
        assertThat(stream.waitingFor()).endsWith("s-r1 has no such table, s-r2 has no such table");

        source.sim.runUntil(() -> rows.notKept, ofSeconds(10));
    }

    @Test
    void tablesThatAnEarlierReleaseLeftAreCopiedAgainAndTheLogIsKept() {
        Replica replica = startAlone("s-r1");
        load(5000);
        source.sim.runFor(ofSeconds(1));
        Replicas.loseARow(replica, source.sql.table("accounts").id());
        source.load("accounts", 5001, 50_000, id -> new long[] {id, id, 0});
        source.sim.runFor(ofSeconds(5));
        assertThat(read(sink -> open(0).snapshot(2, sink)).rows).hasSize(49_999);

        SimNode node = source.sim.node("s-r1");
        node.kill();
        Inheritance.mark(node.disk());
        node.restart();
        source.commit("UPDATE s.accounts SET balance = 1 WHERE id > 45000");

        assertThat(read(sink -> open(0).snapshot(3, sink)).rows).hasSize(50_000);
        assertThat(read(sink -> open(0).changes(0, 2, sink)).rows).hasSize(50_000);
        source.sim.runUntil(() -> !Inheritance.isPending(node.disk(), "replica"));
        node.restart();
        assertThat(read(sink -> open(0).snapshot(3, sink)).rows).hasSize(50_000);
    }

    @Test
    void aReplicaMendsItsOlderLog() {
        SimulatedSource notes = new SimulatedSource(
                1,
                "CREATE TABLE s.notes (id bigint PRIMARY KEY, body text)",
                "source.window_bytes",
                50_000,
                "source.replica_checkpoint_bytes",
                10_000);
        notes.commit("INSERT INTO s.notes VALUES (0, '')");
        for (int i = 0; i < 500; i++) {
            notes.commit("UPDATE s.notes SET id = id + 1, body = repeat('x', 20000)");
        }
        notes.sim.runFor(ofSeconds(5));
        SimNode damaged = notes.sim.node("s-r1");
        damaged.kill();
        damaged.disk().flipBit("log/" + damaged.disk().list("log").getFirst());
        damaged.restart();
        notes.sim.runFor(ofSeconds(10));
        notes.sim.node("s-r2").kill();

        Collected changes = new Collected();
        Selection ids = new Selection(
                List.of(Selection.TableColumns.of(notes.sql.table("notes"), new int[] {0})), KeyRange.ALL);
        notes.reader.open(ids).changes(0, 501, changes);
        notes.sim.runUntil(changes::hasEnded);
        assertThat(changes.entries).isEqualTo(1001);
    }
}
