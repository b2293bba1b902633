package io.freshet.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private final FakeCluster cluster = new FakeCluster();

    PlannerTest() {
        cluster.addMachine("", 6);
        cluster.config = cluster.config.withSetting("placement.min_ranges", 2);
    }

    private void assertOneSettledGroup() {
        assertThat(cluster.groups()).singleElement().matches(Group::isSettled);
        assertThat(cluster.placement.runs()).hasSize(2);
        assertThat(cluster.placement.runs().stream().flatMap(run -> run.workers().stream()))
                .doesNotHaveDuplicates()
                .isSubsetOf(cluster.alive);
    }

    @Test
    void aScriptOfViewsIsFilledOnceOnSeveralWorkers() {
        for (long id = 10; id < 110; id++) {
            cluster.createView(id, 0);
            cluster.run(id % 10 == 9 ? 1 : 0);
        }
        cluster.run(40);
        assertOneSettledGroup();
        assertThat(cluster.runsStarted).isEqualTo(2);
        assertThat(cluster.placement.runs()).allMatch(run -> run.workers().size() == 2);
    }

    @Test
    void oneTransactionOfManyViewsWaitsForNoMore() {
        cluster.createViews(LongStream.range(10, 110), 0);
        cluster.run(2);
        assertThat(cluster.runsStarted).isEqualTo(2);
    }

    @Test
    void sideGroupsAreMergedAndNoViewIsEverLeftWithoutAPublisher() {
        for (long id = 10; id < 30; id++) {
            cluster.createView(id, 0);
            cluster.run(FakeCluster.FILL_TICKS + 4);
            for (ViewDef view : cluster.catalog.views()) {
                assertThat(cluster.groups())
                        .anyMatch(group -> group.isPublishing() && group.views().contains(view.id()));
            }
        }
        cluster.run(12_100);
        assertOneSettledGroup();
    }

    @Test
    void aNewStandbyHasThePlanOfItsHolder() {
        cluster.createView(10, 0);
        cluster.run(20);
        Run first = cluster.placement.runs().getFirst();
        cluster.tableRows.merge(0L, 1000L, Long::sum);
        cluster.alive.remove(first.workers().getFirst());
        cluster.run(100);

        assertOneSettledGroup();
        assertThat(cluster.placement.runs()).extracting(Run::tableRows).containsOnly(first.tableRows());
    }

    @Test
    void aLostWorkerIsReplacedAndARestartedOneIsNotTrusted() {
        cluster.createView(10, 0);
        cluster.run(20);
        cluster.alive.remove(cluster.placement.runs().getFirst().workers().getFirst());
        cluster.run(100);
        assertOneSettledGroup();

        WorkerId restarted = cluster.placement.runs().getFirst().workers().getLast();
        cluster.alive.set(cluster.alive.indexOf(restarted), new WorkerId(restarted.name(), 2, null));
        cluster.run(20);
        assertOneSettledGroup();
    }

    @Test
    void aViewThatBreaksItsGroupIsLeftAloneUntilItIsMended() {
        for (long id = 10; id < 18; id++) {
            cluster.createView(id, 0);
        }
        cluster.run(30);
        cluster.brokenView = 13;
        cluster.run(40);
        assertThat(cluster.groups())
                .filteredOn(group -> !group.isSettled())
                .singleElement()
                .satisfies(group -> {
                    assertThat(group.views()).containsExactly(13L);
                    assertThat(group.speaker().health().waitingFor()).isEqualTo("memory");
                });
        cluster.brokenView = 0;
        cluster.run(700);
        assertThat(cluster.groups()).allMatch(Group::isSettled);
    }

    @Test
    void aViewIsNeverFilledAtAMomentBeforeItWasCreated() {
        cluster.createView(10, 0);
        cluster.run(3);
        cluster.addMoment(5);
        cluster.createView(11, 0);
        cluster.addMoment(7);
        cluster.createView(12, 0);
        cluster.run(30);
        assertOneSettledGroup();
        assertThat(cluster.placement.runs())
                .allMatch(run -> run.start().frontier().equals(Frontier.of("a", 7)));
    }

    @Test
    void runsFromRecentCheckpointsShareTheirMachinesWithNoFillOrStandbyForAMinute() {
        cluster.createView(10, 0);
        cluster.createView(11, 1);
        cluster.run(40);
        cluster.heldView = 11;
        cluster.restartWorkers();

        cluster.run(50 * FakeCluster.TICKS_A_SECOND);
        assertThat(cluster.placement.runs()).hasSize(2).allMatch(run -> run.resumes() != null);
        cluster.run(15 * FakeCluster.TICKS_A_SECOND);
        assertThat(cluster.placement.runs()).hasSize(4);
    }

    @Test
    void standbysFollowAsSoonAsEveryRunFromACheckpointHasCaughtUp() {
        cluster.createView(10, 0);
        cluster.run(40);
        cluster.restartWorkers();
        cluster.run(40);

        assertOneSettledGroup();
        assertThat(cluster.holders()).allMatch(run -> run.resumes() != null);
    }

    @Test
    void aBriefPauseRebuildsNothing() {
        cluster.createView(10, 0);
        cluster.run(20);
        WorkerId paused = cluster.placement.runs().getFirst().workers().getFirst();
        cluster.alive.remove(paused);
        cluster.run(30);
        cluster.alive.add(paused);
        cluster.run(30);
        assertThat(cluster.runsStarted).isEqualTo(2);
    }

    @Test
    void aGroupIsSplitWhenItsTablesGrowAndStoppedWhenItsViewsGo() {
        cluster.createView(10, 0);
        cluster.run(20);
        cluster.tableRows.put(0L, 9_000_000L);
        cluster.run(30);
        assertOneSettledGroup();
        assertThat(cluster.placement.runs()).allMatch(run -> run.workers().size() == 3);
        cluster.catalog = cluster.catalog.apply(new CatalogChange.DropView(10));
        cluster.run(1);
        assertThat(cluster.placement.runs()).isEmpty();
    }
}
