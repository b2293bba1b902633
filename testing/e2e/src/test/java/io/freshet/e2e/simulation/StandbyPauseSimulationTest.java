package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Exprs;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.source.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby begins a big step that no shadow has computed because its holder is silent, and then hears from the holder. */
class StandbyPauseSimulationTest {
    private static final long ROWS = 100_000;
    private static final int SLICES = 8;

    private final Scenario scenario = new Scenario(
            1,
            1,
            config -> config.withSetting("storage.memory_bytes", 1 << 20)
                    .withSetting("consensus.checkpoint_bytes", 1 << 30)
                    .withSetting("worker.checkpoint_rows", 1 << 30)
                    .withSetting("source.prepare_rows", 2 * ROWS)
                    .withSetting("placement.patience_ms", 100_000)
                    .withSetting("placement.min_ranges", 1)
                    .withSetting("placement.slices", SLICES));
    private final Simulation sim = scenario.sim;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStandbyThatLeftOffInMidStepCanTakeOver(boolean holderFinishes) {
        ViewDef view = createTheOnlyView();
        List<SimNode> workers =
                sim.config().names(Role.WORKER).stream().map(sim::node).toList();
        workers.forEach(worker -> worker.setTaskTime(Duration.ofMillis(30)));
        SimNode holder =
                sim.node(scenario.clients().controller().workers(view.id()).getFirst());
        long holdersTasks = holder.tasksRun();
        Map<SimNode, Long> others = new LinkedHashMap<>();
        workers.stream()
                .filter(worker -> !worker.equals(holder))
                .forEach(worker -> others.put(worker, worker.tasksRun()));
        Predicate<SimNode> hasBegun = worker -> worker.tasksRun() > others.getOrDefault(worker, 0L) + SLICES;

        RowBatch.Builder rows = RowBatch.builder();
        LongStream.rangeClosed(1, ROWS)
                .forEach(id -> rows.add(1, new RowBuilder().addWord(id).addWord(id)));
        TableDef table =
                scenario.clients().controller().catalog().table("a", "bulk").orElseThrow();
        scenario.commit("a", new Operation.Load(table, rows.build()));
        sim.runUntil(() -> holder.tasksRun() > holdersTasks + SLICES);
        holder.pause();
        sim.runUntil(() -> others.keySet().stream().anyMatch(hasBegun));
        SimNode standby = others.keySet().stream().filter(hasBegun).findFirst().orElseThrow();
        holder.setTaskTime(Duration.ofMillis(120));
        holder.resume();

        sim.runFor(Duration.ofMillis(130));
        long whenLeftOff = standby.tasksRun();
        sim.runFor(Duration.ofMillis(100));
        assertThat(standby.tasksRun()).isEqualTo(whenLeftOff);
        assertThat(rowsOf(view)).containsOnlyKeys(List.of(0L, 0L));

        Map<List<Long>, Long> whole = Map.of(List.of(ROWS, ROWS * (ROWS + 1) / 2), 1L);
        if (holderFinishes) {
            sim.runFor(Duration.ofSeconds(1));
            assertThat(rowsOf(view)).isEqualTo(whole);
        }
        holder.kill();
        scenario.commit("a", scenario.change("INSERT INTO a.bulk VALUES (0, 0)", new byte[0]));
        sim.runFor(Duration.ofMillis(1500));
        assertThat(standby.tasksRun()).as("it had passes left").isGreaterThan(whenLeftOff + SLICES);
        assertThat(rowsOf(view)).isEqualTo(Map.of(List.of(ROWS + 1, ROWS * (ROWS + 1) / 2), 1L));
    }

    private ViewDef createTheOnlyView() {
        scenario.loaded = false;
        scenario.subscribers.forEach(each -> scenario.execute("DROP MATERIALIZED VIEW " + each.view.name()));
        scenario.execute("CREATE TABLE a.bulk (id int PRIMARY KEY, v int)");
        ViewDef view = scenario.execute(
                        "CREATE MATERIALIZED VIEW total AS SELECT count(*), coalesce(sum(v), 0) FROM a.bulk")
                .view("total")
                .orElseThrow();
        sim.runUntil(() -> scenario.clients().controller().isSettled(view.id()));
        sim.runFor(Duration.ofSeconds(1));
        return view;
    }

    private Map<List<Long>, Long> rowsOf(ViewDef view) {
        return History.accumulate(
                new HashMap<>(),
                scenario.await(scenario.clients().mirror.read(view, Exprs.TRUE, Frontier.EMPTY))
                        .rows());
    }
}
