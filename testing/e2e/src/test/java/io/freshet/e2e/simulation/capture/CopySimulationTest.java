package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.Node;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables are copied beside their streams, in a {@link CaptureScenario}. {@code -Dcapture.first=M -Dcapture.seeds=N} runs other seeds. */
class CopySimulationTest {
    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("capture.first", 1), seed -> seed + 1)
                .limit(Long.getLong("capture.seeds", 10));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyAnswerIsRightThroughDdlAndFaults(long seed) {
        new CaptureScenario(seed, Flaw.NONE).playTables(seed % 4 != 0);
    }

    @ParameterizedTest
    @EnumSource(from = "LETS_CHUNKS_OVERTAKE")
    void breakingAnyOneRuleGivesWrongRows(Flaw flaw) {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, 40)
                        .forEach(seed -> new CaptureScenario(seed, flaw).playTables(false)))
                .hasStackTraceContaining(CaptureScenario.WRONG_ROWS);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void soItIsForATopicAndABinlogThatHaveNoPositionsOfTheirOwn(long seed) {
        new NumberedScenario(seed, Flaw.NONE).play(seed % 4 != 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"SAMPLES_ONCE", "LETS_CHUNKS_OVERTAKE"})
    void theirConnectorsMustKeepTheRulesToo(Flaw flaw) {
        assertThatThrownBy(() ->
                        LongStream.rangeClosed(1, 40).forEach(seed -> new NumberedScenario(seed, flaw).play(false)))
                .hasStackTraceContaining(
                        flaw == Flaw.SAMPLES_ONCE ? CaptureScenario.UNREAL : CaptureScenario.WRONG_ROWS);
    }

    @Test
    void rangesOfKeysAreReadSideBySideAndANewLeaderGoesOnFromTheLastBound() {
        NumberedScenario scenario = new NumberedScenario(3, Flaw.NONE);
        BinlogModel model = scenario.binlog;
        model.chunkMillis = 400;
        scenario.createViews();
        scenario.sim.runUntil(() -> model.rowsRead >= model.rows() * 3 / 4);
        int readBefore = model.rowsRead;

        killTheLeaderOf("shop", scenario.sim);
        scenario.awaitViews();

        assertThat(model.mostSideBySide).isGreaterThan(1);
        assertThat(model.rowsRead - readBefore).isBetween(1, model.rows() * 3 / 4);
    }

    @Test
    void aNewLeaderReadsOnlyTheChunksThatTheLogLacks() {
        CaptureScenario scenario = new CaptureScenario(3, Flaw.NONE);
        ModelCluster cluster = scenario.clusters.get("a");
        cluster.chunkMillis = 200;
        scenario.createViews();
        scenario.sim.runUntil(() -> keyedRowsRead(cluster) >= 40);
        killTheLeaderOf("a", scenario.sim);
        assertThat(scenario.answers).doesNotContainKey("a_t");
        scenario.awaitViews();

        long rows = cluster.tablesAt(0).values().stream()
                .filter(ModelTable::keyed)
                .mapToLong(table -> table.counts().size())
                .sum();
        assertThat(cluster.snapshots).isOne();
        // Those that were on their way to the dead leader are read again.
        assertThat(keyedRowsRead(cluster)).isBetween(rows, rows + 20);
    }

    @Test
    void aPartitionCostsOnlyItsOwnRows() {
        CaptureScenario scenario = streaming();
        ModelCluster cluster = scenario.clusters.get("a");
        long view = scenario.controller.catalog().view("a_parts").orElseThrow().id();

        alter(scenario, "parts", table -> table.with(table.leaves().firstKey(), null));
        scenario.awaitViews();
        assertThat(cluster.reads).isEmpty();

        alter(scenario, "parts", cluster.work::attach);
        scenario.awaitViews();
        assertThat(cluster.reads)
                .extracting(read -> read.chunk().part())
                .containsOnly(cluster.snapshot().tables().get("parts").parts().getLast());
        assertThat(scenario.controller.catalog().view("a_parts").orElseThrow().id())
                .as("the view is not filled again")
                .isEqualTo(view);
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "parts"})
    void whileATableIsCopiedItsViewAnswersAndTheOthersGoOn(String name) {
        CaptureScenario scenario = streaming();
        ModelCluster cluster = scenario.clusters.get("a");
        cluster.locked.add(name);
        alter(scenario, name, table -> table.partitioned() ? cluster.work.attach(table) : table.altered(1, false));
        long altered = cluster.primary().inserted;
        for (int round = 0; round < 3; round++) {
            long head = cluster.primary().inserted;
            long answers = scenario.answers.get("a_" + name);
            scenario.sim.runFor(Duration.ofSeconds(2));
            assertThat(scenario.answers.get("a_" + name)).isGreaterThan(answers + 20);
            assertThat(scenario.shown.get("a_t")).isGreaterThan(head);
            assertThat(scenario.shown.get("a_" + name)).isLessThan(altered);
        }
        cluster.locked.clear();
        scenario.awaitViews();
    }

    @Test
    void aTableThatIsAlteredWithoutAPauseStallsNoOther() {
        CaptureScenario scenario = streaming();
        ModelCluster cluster = scenario.clusters.get("a");
        for (int round = 0; round < 3; round++) {
            long head = cluster.primary().inserted;
            for (Duration end = scenario.sim.elapsed().plusSeconds(2);
                    scenario.sim.elapsed().compareTo(end) < 0; ) {
                alter(scenario, "plain", table -> table);
            }
            assertThat(scenario.shown.get("a_t")).isGreaterThan(head);
        }
        scenario.awaitViews();
        assertThat(cluster.reads).isEmpty();
    }

    @Test
    void aTableThatIsAlteredMoreOftenThanTheStreamIsBehindStallsNoOther() {
        CaptureScenario scenario = streaming();
        ModelCluster cluster = scenario.clusters.get("a");
        cluster.decodingLag = Duration.ofMillis(1500);
        for (int round = 0; round < 3; round++) {
            long head = cluster.primary().inserted;
            for (int alteration = 0; alteration < 6; alteration++) {
                alter(scenario, "plain", table -> table);
                scenario.sim.runFor(Duration.ofMillis(900));
            }
            assertThat(scenario.shown.get("a_t")).isGreaterThan(head);
        }
        cluster.decodingLag = Duration.ZERO;
        scenario.awaitViews();
        assertThat(cluster.reads).isEmpty();
    }

    private static void killTheLeaderOf(String source, Simulation sim) {
        sim.config().names(Role.CAPTURE).stream()
                .map(sim::node)
                .filter(node -> node.instance(Node.class).status().detail().contains("decoding " + source))
                .findFirst()
                .orElseThrow()
                .kill();
    }

    private static CaptureScenario streaming() {
        CaptureScenario scenario = new CaptureScenario(3, Flaw.NONE);
        scenario.createViews();
        scenario.awaitViews();
        ModelCluster cluster = scenario.clusters.get("a");
        cluster.reads.clear();
        writeSteadily(cluster);
        return scenario;
    }

    private static void writeSteadily(ModelCluster cluster) {
        cluster.commit(false, () -> cluster.soon(20_000, () -> writeSteadily(cluster)));
    }

    private static void alter(CaptureScenario scenario, String table, UnaryOperator<ModelTable> ddl) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        scenario.clusters
                .get("a")
                .commit(tables -> ModelWork.ddl(ddl.apply(tables.get(table))), false, 0, () -> done.complete(true));
        scenario.await(done);
    }

    private static long keyedRowsRead(ModelCluster cluster) {
        return cluster.reads.stream()
                .filter(read -> !read.chunk().part().counted())
                .mapToLong(ModelCluster.Read::rows)
                .sum();
    }
}
