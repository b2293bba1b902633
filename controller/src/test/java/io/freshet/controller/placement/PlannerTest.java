package io.freshet.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.core.Frontier;
import io.freshet.expr.SqlType;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.config.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives the planner against workers that fill any run in a fixed time. */
class PlannerTest {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final int FILL_TICKS = 10;
    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("id", SqlType.INT8));
    private static final TableDef TABLE = new TableDef(1, "a", "t", COLUMNS, List.of(0));

    private final MomentLog moments = new MomentLog();
    private final Workers workers = new Workers(6, Duration.ofSeconds(3));
    private final Planner planner = new Planner(moments, 2, new Random(1));
    private final List<WorkerId> alive = new ArrayList<>(IntStream.rangeClosed(1, 6)
            .mapToObj(number -> new WorkerId("worker-" + number, 1))
            .toList());
    private final Map<Long, Integer> ages = new HashMap<>();
    private final Map<Long, Long> tableRows = new HashMap<>();
    private Catalog catalog = Catalog.empty(List.of("a")).apply(new CatalogChange.CreateTable(TABLE));
    private Placement placement = Placement.EMPTY;
    private long brokenView;
    private int runsStarted;

    PlannerTest() {
        moments.append(Frontier.of("a", 0), 0, 0);
    }

    private void createView(long id) {
        ViewDef view = new ViewDef(id, "v" + id, "", COLUMNS, new Plan.TableScan(TABLE), List.of("a"));
        catalog = catalog.apply(new CatalogChange.CreateView(view));
        planner.expect(List.of(view));
        planner.born(List.of(view));
    }

    private void run(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            workers.tick(TICK);
            planner.tick(TICK);
            placement.runs().forEach(run -> ages.merge(run.id(), 1, Integer::sum));
            alive.forEach(worker -> workers.heard(worker, reports(), Map.of()));
            Placement.Change change = planner.plan(new Planner.Situation(
                    catalog, groups(), placement.nextGroup(), workers.live(), tableRows, Membership.NONE.shards()));
            runsStarted += change.started().size();
            placement = placement.apply(change);
        }
    }

    private List<RangeReport> reports() {
        return placement.runs().stream()
                .map(run -> {
                    if (run.views().contains(brokenView)) {
                        return RangeReport.of(run.id(), Phase.BROKEN, "memory");
                    }
                    boolean filled = ages.get(run.id()) > FILL_TICKS;
                    return new RangeReport(run.id(), filled ? Phase.READY : Phase.FILLING, filled, null, null);
                })
                .toList();
    }

    private List<Group> groups() {
        return Group.all(placement, catalog, workers);
    }

    private void assertOneSettledGroup() {
        assertThat(groups()).singleElement().matches(Group::isSettled);
        assertThat(placement.runs()).hasSize(2);
        assertThat(placement.runs().stream().flatMap(run -> run.workers().stream()))
                .doesNotHaveDuplicates()
                .isSubsetOf(alive);
    }

    @Test
    void aScriptOfViewsIsFilledOnceOnSeveralWorkers() {
        for (long id = 10; id < 110; id++) {
            createView(id);
            run(id % 10 == 9 ? 1 : 0);
        }
        run(40);
        assertOneSettledGroup();
        assertThat(runsStarted).isEqualTo(2);
        assertThat(placement.runs()).allMatch(run -> run.workers().size() == 2);
    }

    @Test
    void sideGroupsAreMergedAndNoViewIsEverLeftWithoutAPublisher() {
        for (long id = 10; id < 30; id++) {
            createView(id);
            run(FILL_TICKS + 4);
            for (ViewDef view : catalog.views()) {
                assertThat(groups())
                        .anyMatch(group -> group.isPublishing() && group.views().contains(view.id()));
            }
        }
        run(12_100);
        assertOneSettledGroup();
    }

    @Test
    void aLostWorkerIsReplacedAndARestartedOneIsNotTrusted() {
        createView(10);
        run(20);
        alive.remove(placement.runs().getFirst().workers().getFirst());
        run(100);
        assertOneSettledGroup();

        WorkerId restarted = placement.runs().getFirst().workers().getLast();
        alive.set(alive.indexOf(restarted), new WorkerId(restarted.name(), 2));
        run(20);
        assertOneSettledGroup();
    }

    @Test
    void aViewThatBreaksItsGroupIsLeftAloneUntilItIsMended() {
        for (long id = 10; id < 18; id++) {
            createView(id);
        }
        run(30);
        brokenView = 13;
        run(40);
        assertThat(groups())
                .filteredOn(group -> !group.isSettled())
                .singleElement()
                .satisfies(group -> {
                    assertThat(group.views()).containsExactly(13L);
                    assertThat(group.speaker().health().waitingFor()).isEqualTo("memory");
                });
        brokenView = 0;
        run(700);
        assertThat(groups()).allMatch(Group::isSettled);
    }

    @Test
    void aViewIsNeverFilledAtAMomentBeforeItWasCreated() {
        createView(10);
        run(3);
        moments.append(Frontier.of("a", 5), 0, 0);
        createView(11);
        moments.append(Frontier.of("a", 7), 0, 0);
        createView(12);
        run(30);
        assertOneSettledGroup();
        assertThat(placement.runs()).allMatch(run -> run.start().frontier().equals(Frontier.of("a", 7)));
    }

    @Test
    void aBriefPauseRebuildsNothing() {
        createView(10);
        run(20);
        WorkerId paused = placement.runs().getFirst().workers().getFirst();
        alive.remove(paused);
        run(30);
        alive.add(paused);
        run(30);
        assertThat(runsStarted).isEqualTo(2);
    }

    @Test
    void aGroupIsSplitWhenItsTablesGrowAndStoppedWhenItsViewsGo() {
        createView(10);
        run(20);
        tableRows.put(TABLE.id(), 9_000_000L);
        run(30);
        assertOneSettledGroup();
        assertThat(placement.runs()).allMatch(run -> run.workers().size() == 3);
        catalog = catalog.apply(new CatalogChange.DropView(10));
        run(1);
        assertThat(placement.runs()).isEmpty();
    }
}
