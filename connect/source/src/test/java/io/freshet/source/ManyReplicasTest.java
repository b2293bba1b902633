package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve replicas in three zones, of which the primary feeds four. */
class ManyReplicasTest {
    private static final int REPLICAS = 12;
    private static final String CREDIT = "UPDATE s.accounts SET balance = balance + 1 WHERE id = 1";

    private final SimulatedSource source = new SimulatedSource(1, cluster(), Ledger.SCHEMA);
    private final Simulation sim = source.sim;
    private final List<String> replicas = sim.config().replicas("s");

    private static ClusterConfig cluster() {
        ClusterConfig config = SimClusters.of(List.of("s"), 0, 0, 0);
        List<NodeSpec> nodes = new ArrayList<>(config.nodes());
        nodes.removeIf(node -> node.role() == Role.REPLICA);
        for (int number = 1; number <= REPLICAS; number++) {
            nodes.add(NodeSpec.replica("s", number, "r" + number, 1).on("r" + number, "zone" + number % 3));
        }
        nodes.add(NodeSpec.worker(1, "w", 1).on("w", "zone0"));
        return config.withNodes(nodes);
    }

    @BeforeEach
    void settle() {
        source.load("accounts", 1, 1000, id -> new long[] {id, id, 0});
        sim.runFor(Duration.ofSeconds(6));
    }

    private void assertThatACommitReaches(List<String> some, Duration within) {
        long position = SimulatedSource.position(source.commit(CREDIT));
        sim.runUntil(() -> some.stream().allMatch(name -> source.status(name).position() >= position), within);
    }

    @Test
    void laterReplicasAreFedByAnEarlierOneOfTheirZone() {
        assertThatACommitReaches(replicas, Duration.ofMillis(30));

        assertThat(replicas.subList(0, 4))
                .allMatch(name -> source.status(name).detail().isEmpty());
        for (String name : replicas.subList(4, REPLICAS)) {
            NodeSpec feeder = sim.config().node(source.status(name).detail().replace("fed by ", ""));
            assertThat(feeder.zone()).isEqualTo(sim.config().node(name).zone());
        }
    }

    @Test
    void silentFeedersCostTheOthersUnderASecondAndAreUsedAgainLater() {
        replicas.subList(0, 4).forEach(name -> sim.node(name).pause());
        assertThatACommitReaches(replicas.subList(4, REPLICAS), Duration.ofSeconds(1));

        replicas.subList(0, 4).forEach(name -> sim.node(name).resume());
        sim.runFor(Duration.ofSeconds(6));
        assertThat(source.status("s-r12").detail()).startsWith("fed by");
    }

    @Test
    void aFeederThatIsCutOffFromThePrimaryIsLeft() {
        sim.network().cut((from, to) -> SimulatedSource.VOTERS.contains(from) && to.equals("s-r3"));

        assertThatACommitReaches(List.of("s-r6", "s-r9", "s-r12"), Duration.ofSeconds(1));
    }

    @Test
    void readersSpreadOverTheirOwnZoneAndGoBackToAReplicaThatHadFailed() {
        Env worker = sim.tool("worker-1");
        Selection all = new Selection(
                List.of(new Selection.TableColumns(source.sql.table("accounts").id(), new int[] {0, 2})), KeyRange.ALL);
        List<SourceReader.RowStream> streams = Stream.generate(
                        () -> SourceReader.connect(worker, "s").open(all))
                .limit(200)
                .toList();

        Map<String, Long> before = readersOfEachReplica(streams);
        assertThat(before)
                .containsOnlyKeys("s-r3", "s-r6", "s-r9", "s-r12")
                .allSatisfy((_, readers) -> assertThat(readers).isBetween(30L, 70L));

        sim.node("s-r6").kill();
        assertThat(readersOfEachReplica(streams)).containsOnlyKeys("s-r3", "s-r9", "s-r12");
        sim.node("s-r6").restart();
        sim.runFor(Duration.ofSeconds(4));
        assertThat(readersOfEachReplica(streams))
                .containsOnlyKeys(before.keySet())
                .hasEntrySatisfying(
                        "s-r6", readers -> assertThat(readers).isCloseTo(before.get("s-r6"), Offset.offset(5L)));
    }

    /** Counts what each replica receives when every stream asks once for changes that all the replicas have. */
    private Map<String, Long> readersOfEachReplica(List<SourceReader.RowStream> streams) {
        long head = SimulatedSource.position(source.commit(CREDIT));
        Runnable readAll = () -> {
            Collected collected = new Collected();
            streams.forEach(stream -> stream.changes(head - 1, head, collected));
            sim.runUntil(() -> collected.completed == streams.size());
            assertThat(collected.entries).isEqualTo(2 * streams.size());
        };
        for (int round = 0; round < 2; round++) {
            sim.runFor(Duration.ofMillis(100));
            readAll.run();
        }
        sim.runFor(Duration.ofMillis(100));
        Map<String, Long> readers = new TreeMap<>();
        replicas.forEach(
                name -> readers.put(name, sim.node(name).usage().counts().received()));
        readAll.run();
        readers.replaceAll((name, earlier) -> sim.node(name).usage().counts().received() - earlier);
        readers.values().removeIf(messages -> messages < 5);
        return readers;
    }
}
