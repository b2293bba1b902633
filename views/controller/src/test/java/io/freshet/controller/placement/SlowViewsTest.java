package io.freshet.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowViewsTest {
    private static final long PLAIN = 10;
    private static final long SLOW = 11;

    private final FakeCluster cluster = new FakeCluster();

    SlowViewsTest() {
        cluster.addMachine("", 4);
        cluster.slowView = SLOW;
    }

    @Test
    void anEvictedViewStaysOutOfItsGroupWhenEveryWorkerRestarts() {
        cluster.createView(PLAIN, 0);
        cluster.createView(SLOW, 0);
        cluster.run(30);
        cluster.evicting.add(cluster.holders().getFirst().id());
        cluster.run(30);
        cluster.evicting.clear();
        cluster.alive.replaceAll(worker -> new WorkerId(worker.name(), 2, null));
        cluster.run(60);

        assertThat(cluster.groups()).hasSize(2).allMatch(Group::isSettled);
        assertThat(cluster.placement.runs()).allMatch(run -> run.views().size() == 1);
    }

    @Test
    void aViewThatIsEvictedFromAMergeIsPublishedThroughout() {
        cluster.createView(PLAIN, 0);
        cluster.run(FakeCluster.FILL_TICKS + 4);
        cluster.createView(SLOW, 0);
        cluster.run(FakeCluster.FILL_TICKS + 4);
        for (int tick = 0; tick < 100; tick++) {
            cluster.placement.runs().stream()
                    .filter(run -> run.views().size() == 2)
                    .forEach(run -> cluster.evicting.add(run.id()));
            cluster.run(1);
            assertThat(cluster.groups())
                    .anyMatch(group -> group.isPublishing() && group.views().contains(SLOW));
        }
        assertThat(cluster.evicting).isNotEmpty();
        assertThat(cluster.groups()).hasSize(2).allMatch(Group::isSettled);
    }

    @Test
    void aDraftIsFilledOnceHoweverLongItsSwitchTakes() {
        cluster.createView(SLOW, 0);
        cluster.run(100);
        cluster.runsStarted = 0;

        cluster.replaceView(SLOW, 20);
        cluster.run(10 * FakeCluster.TICKS_A_SECOND);

        assertThat(cluster.runsStarted).isEqualTo(2);
        assertThat(cluster.groups()).hasSize(2).allMatch(Group::isSettled);
    }

    @Test
    void aWorkerDrainsThoughNoRunCanDrawLevelWithItsHolder() {
        cluster.createView(SLOW, 0);
        cluster.run(100);
        cluster.heirsLag = true;
        WorkerId draining = cluster.holders().getFirst().workers().getFirst();
        cluster.drain(draining);
        cluster.run(15 * FakeCluster.TICKS_A_SECOND);

        assertThat(cluster.placement.runs()).noneMatch(run -> run.workers().contains(draining));
        assertThat(cluster.groups()).singleElement().matches(Group::isSettled);
    }
}
