package io.freshet.controller.placement;

import static io.freshet.controller.placement.FakeCluster.TICKS_A_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.Capacity;
import io.freshet.controller.load.HotKey;
import io.freshet.runtime.config.NodeSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalancingTest {
    private static final long[] LUMEN_ROWS = {4_400_000, 5_400_000, 325_000, 9_800_000, 5_700_000, 9_700_000};

    private final FakeCluster cluster = new FakeCluster();

    private void addMachines(int count, int workersEach, int zones) {
        IntStream.range(0, count).forEach(machine -> cluster.addMachine("zone-" + machine % zones, workersEach));
    }

    private void createSixGroups() {
        for (int source = 0; source < LUMEN_ROWS.length; source++) {
            cluster.tableRows.put((long) source, LUMEN_ROWS[source]);
            cluster.cores.put(10L + source, LUMEN_ROWS[source] / 1e7);
            cluster.createView(10 + source, source);
        }
        cluster.run(5 * TICKS_A_SECOND);
    }

    /** Runs for so long, and checks that every view has a publisher throughout. */
    private void runSeconds(int seconds) {
        for (int tick = 0; tick < seconds * TICKS_A_SECOND; tick++) {
            cluster.run(1);
            assertThat(cluster.groups().stream().filter(Group::isPublishing).flatMap(group -> group.views().stream()))
                    .containsAll(
                            cluster.catalog.views().stream().map(ViewDef::id).toList());
        }
    }

    private void assertAtRest() {
        int started = cluster.runsStarted;
        runSeconds(70);
        assertThat(cluster.runsStarted).isEqualTo(started);
        assertThat(cluster.groups()).allMatch(Group::isSettled);
    }

    private List<WorkerId> atWork() {
        return cluster.placement.runs().stream()
                .flatMap(run -> run.workers().stream())
                .distinct()
                .toList();
    }

    private void assertEveryMachineWorks() {
        assertThat(atWork().stream().map(this::machineOf))
                .containsAll(cluster.alive.stream().map(this::machineOf).toList());
    }

    private String machineOf(WorkerId worker) {
        return cluster.config.node(worker.name()).machine();
    }

    private void assertCopiesApart(Function<NodeSpec, String> domain) {
        for (Group group : cluster.groups()) {
            assertThat(group.members()).hasSize(2);
            assertThat(group.members().stream()
                            .flatMap(member -> member.run().workerNames().stream()
                                    .map(name -> domain.apply(cluster.config.node(name)))
                                    .distinct()))
                    .doesNotHaveDuplicates();
        }
    }

    private List<Integer> widths() {
        return cluster.placement.runs().stream()
                .map(run -> run.workers().size())
                .toList();
    }

    @Test
    void amongTwoHundredWorkersEachRunHasAMachineAndCopiesAreInDifferentZones() {
        cluster.capacity = new Capacity(8, Long.MAX_VALUE);
        addMachines(40, 5, 3);
        createSixGroups();
        assertThat(widths()).containsOnly(1);
        assertThat(atWork().stream().map(this::machineOf).distinct()).hasSize(12);
        assertCopiesApart(NodeSpec::zone);
        assertThat(cluster.runsStarted).isEqualTo(12);
        assertAtRest();
    }

    @Test
    void aBacklogIsWorkedOffBeforeAnyRunIsSplitOrAnyStandbyRebuilt() {
        addMachines(24, 1, 1);
        createSixGroups();
        runSeconds(90);
        int started = cluster.runsStarted;
        cluster.hasBacklog = true;
        cluster.cores.replaceAll((_, cores) -> 4 * cores);
        runSeconds(5);
        cluster.alive.remove(aStandbysWorker());
        runSeconds(40);
        assertThat(cluster.runsStarted).isEqualTo(started);

        cluster.hasBacklog = false;
        cluster.cores.replaceAll((_, cores) -> cores / 4);
        runSeconds(5);
        assertThat(cluster.runsStarted).isEqualTo(started + 1);
        assertCopiesApart(NodeSpec::machine);
    }

    @Test
    void aBacklogThatNeverEndsKeepsNoGroupWithoutAStandby() {
        addMachines(24, 1, 1);
        createSixGroups();
        runSeconds(90);
        cluster.hasBacklog = true;
        cluster.alive.remove(aStandbysWorker());
        runSeconds(65);
        assertThat(cluster.groups())
                .allMatch(group -> group.runs(RunHealth::isReady).size() >= 2);
    }

    @Test
    void theLeasesStayAwayFromAMachineForAsLongAsItsHostStarvesIt() {
        addMachines(2, 1, 1);
        cluster.createView(10, 0);
        cluster.run(10 * TICKS_A_SECOND);
        Run primary = cluster.holders().getFirst();
        cluster.alive.forEach(worker -> cluster.stolenShares.put(worker, 0.25));
        cluster.stolenShares.put(primary.workers().getFirst(), 0.4);
        runSeconds(10);
        assertThat(cluster.holders()).as("while both are starved").containsExactly(primary);

        cluster.stolenShares.replaceAll((_, share) -> share - 0.2);
        runSeconds(3);
        for (int second = 0; second < 60; second++) {
            runSeconds(1);
            assertThat(cluster.holders()).doesNotContain(primary);
        }
        cluster.stolenShares.clear();
        runSeconds(16);
        assertThat(cluster.holders()).containsExactly(primary);
        assertThat(cluster.runsStarted).isEqualTo(2);
    }

    private WorkerId aStandbysWorker() {
        Set<WorkerId> holding = cluster.holders().stream()
                .flatMap(run -> run.workers().stream())
                .collect(Collectors.toSet());
        return atWork().stream()
                .filter(worker -> !holding.contains(worker))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aMachineThatWasLostGetsWorkBackWhenItReturns() {
        addMachines(12, 4, 1);
        createSixGroups();
        List<WorkerId> lost = List.copyOf(cluster.alive.subList(8, 12));
        cluster.alive.removeAll(lost);
        cluster.run(10 * TICKS_A_SECOND);
        assertCopiesApart(NodeSpec::machine);
        lost.forEach(worker -> cluster.alive.add(new WorkerId(worker.name(), 2, null)));
        int started = cluster.runsStarted;
        runSeconds(8);
        assertThat(cluster.runsStarted)
                .as("moves before it has stayed up for a while")
                .isEqualTo(started);
        runSeconds(90);
        assertEveryMachineWorks();
        assertCopiesApart(NodeSpec::machine);
        assertAtRest();
    }

    @Test
    void workSpreadsOverMachinesThatJoinAndLeavesThoseThatDrain() {
        addMachines(4, 3, 1);
        createSixGroups();
        List<WorkerId> founders = List.copyOf(cluster.alive);
        addMachines(8, 3, 1);
        runSeconds(120);
        assertEveryMachineWorks();
        founders.forEach(cluster::drain);
        runSeconds(30);
        assertThat(cluster.placement.runs().stream().flatMap(run -> run.workers().stream()))
                .doesNotContainAnyElementsOf(founders);
        assertCopiesApart(NodeSpec::machine);
    }

    @Test
    void copiesThatHadToShareAMachinePartWhenThereIsAnother() {
        addMachines(1, 4, 1);
        createSixGroups();
        assertCopiesApart(NodeSpec::name);
        addMachines(1, 4, 1);
        runSeconds(120);
        assertCopiesApart(NodeSpec::machine);
        assertAtRest();
    }

    @Test
    void theLastWorkerButOneDrainsAtTheCostOfTheStandbys() {
        addMachines(2, 1, 1);
        createSixGroups();
        cluster.drain(cluster.alive.getFirst());
        cluster.run(10 * TICKS_A_SECOND);
        assertThat(cluster.placement.runs())
                .hasSize(6)
                .allMatch(run -> run.workers().equals(List.of(cluster.alive.getLast())));
    }

    @Test
    void smallWorkersGetSmallRangesFromTheStart() {
        addMachines(8, 1, 1);
        cluster.capacity = new Capacity(1, 50_000_000);
        cluster.tableRows.put(0L, 2_000_000L);
        cluster.createView(10, 0);
        cluster.run(3);
        assertThat(widths()).containsExactly(3, 3);
    }

    @Test
    void rangesSplitUnderLastingLoadAndMergeWhenItHasGone() {
        addMachines(8, 1, 1);
        cluster.createView(10, 0);
        cluster.run(2 * TICKS_A_SECOND);
        cluster.cores.put(10L, 1.0);
        runSeconds(5);
        cluster.cores.put(10L, 0.55);
        runSeconds(30);
        assertThat(widths()).as("after a burst").containsExactly(1, 1);
        cluster.cores.put(10L, 1.0);
        runSeconds(30);
        assertThat(widths()).containsExactly(3, 3);
        cluster.cores.put(10L, 0.6);
        assertAtRest();
        cluster.cores.put(10L, 0.1);
        runSeconds(80);
        assertThat(widths()).containsExactly(1, 1);
    }

    @Test
    void aCrowdOnOneMachineStandsByUntilOneOfThoseAtWorkIsLost() {
        cluster.capacity = new Capacity(32, Long.MAX_VALUE);
        addMachines(1, 200, 1);
        createSixGroups();
        assertThat(atWork()).hasSize(NodeSpec.WORKERS_AT_WORK);
        assertThat(cluster.holders()).map(Run::slices).containsExactlyInAnyOrder(8, 8, 2, 8, 8, 8);

        cluster.alive.remove(atWork().getFirst());
        cluster.run(10 * TICKS_A_SECOND);
        assertThat(atWork()).hasSize(NodeSpec.WORKERS_AT_WORK).isSubsetOf(cluster.alive);
        assertCopiesApart(NodeSpec::name);
    }

    @Test
    void aLoneGroupGetsSlicesForTheCoresThatNobodyElseNeeds() {
        cluster.capacity = new Capacity(16, Long.MAX_VALUE);
        addMachines(1, 2, 1);
        cluster.tableRows.put(0L, 1_600_000L);
        cluster.createView(10, 0);
        cluster.run(2 * TICKS_A_SECOND);
        assertThat(cluster.placement.runs()).map(Run::slices).containsExactly(16, 16);
    }

    @Test
    void aGrowingLoadGetsMoreSlicesThenAGroupForEachShapeAndOnlyThenMoreRanges() {
        cluster.capacity = new Capacity(8, Long.MAX_VALUE);
        addMachines(12, 1, 1);
        cluster.createView(10, 0);
        cluster.createView(11, 0);
        cluster.apart = List.of(10L);
        cluster.run(2 * TICKS_A_SECOND);
        assertThat(cluster.placement.runs()).map(Run::slices).containsExactly(1, 1);

        cluster.cores.putAll(Map.of(10L, 1.5, 11L, 1.5));
        runSeconds(30);
        assertThat(cluster.placement.runs()).map(Run::slices).containsExactly(8, 8);
        assertThat(widths()).containsExactly(1, 1);

        cluster.cores.putAll(Map.of(10L, 3.0, 11L, 3.0));
        runSeconds(80);
        assertThat(cluster.groups()).map(Group::views).containsExactly(List.of(10L), List.of(11L));
        assertThat(widths()).containsExactly(1, 1, 1, 1);

        cluster.cores.put(10L, 7.0);
        runSeconds(40);
        assertThat(widths()).containsExactlyInAnyOrder(1, 1, 3, 3);
        assertAtRest();
    }

    @Test
    void theStandbysOfALostZoneAreRebuiltAFewAtATime() {
        cluster.capacity = new Capacity(8, Long.MAX_VALUE);
        addMachines(4, 1, 2);
        createSixGroups();
        cluster.alive.removeIf(
                worker -> cluster.config.node(worker.name()).zone().equals("zone-0"));

        long mostBuilding = 0;
        for (int tick = 0; tick < 10 * TICKS_A_SECOND; tick++) {
            cluster.run(1);
            mostBuilding = Math.max(mostBuilding, runsBeingBuilt());
        }
        assertThat(mostBuilding).isEqualTo(2);
        assertThat(atWork()).isSubsetOf(cluster.alive);
        assertCopiesApart(NodeSpec::machine);
    }

    private long runsBeingBuilt() {
        return cluster.groups().stream()
                .mapToLong(group -> group.runs(health -> health.isSound() && !health.isReady())
                        .size())
                .sum();
    }

    @Test
    void withManySpareWorkersOverloadedRunsSplitSideBySide() {
        addMachines(100, 1, 1);
        IntStream.range(0, 6).forEach(source -> cluster.createView(10 + source, source));
        cluster.run(2 * TICKS_A_SECOND);
        IntStream.range(0, 6).forEach(source -> cluster.cores.put(10L + source, 1.0));

        runSeconds(10);
        cluster.run(FakeCluster.FILL_TICKS / 2);
        assertThat(runsBeingBuilt()).isEqualTo(6);
        runSeconds(5);
        assertThat(widths()).hasSize(12).containsOnly(3);
        assertAtRest();
    }

    @Test
    void groupsAreMergedOnlyAsFarAsAWorkerCanCarryThem() {
        addMachines(12, 1, 1);
        for (long view = 10; view < 14; view++) {
            cluster.cores.put(view, 0.4);
            cluster.createView(view, 0);
            cluster.run(3 * TICKS_A_SECOND);
        }
        assertThat(cluster.groups()).hasSize(4);

        cluster.cores.replaceAll((_, _) -> 0.25);
        runSeconds(8);
        assertThat(cluster.groups()).map(group -> group.views().size()).containsExactly(2, 2);
    }

    @Test
    void aHotKeyIsSpreadOnlyOnceItsRangeIsBusy() {
        addMachines(8, 1, 1);
        cluster.tableRows.put(0L, 12_000_000L);
        cluster.createView(10, 0);
        cluster.run(2 * TICKS_A_SECOND);
        HotKey key = new HotKey("a.t", "id", "1", FakeCluster.ROWS_A_SECOND / 2);
        cluster.hotKeys = List.of(key);
        cluster.cores.put(10L, 0.2);
        assertAtRest();
        cluster.cores.put(10L, 1.0);
        runSeconds(40);
        assertThat(cluster.placement.runs())
                .hasSize(2)
                .allMatch(run -> run.hotKeys().equals(List.of(key.withoutRate())));
        assertAtRest();
    }

    @Test
    void workersThatStandByTakeWorkFromBusyOnes() {
        addMachines(1, 20, 1);
        IntStream.range(0, 6).forEach(source -> cluster.createView(10 + source, source));
        cluster.run(2 * TICKS_A_SECOND);
        assertThat(atWork()).hasSize(NodeSpec.WORKERS_AT_WORK);
        IntStream.range(0, 6).forEach(source -> cluster.cores.put(10L + source, 0.25));
        runSeconds(240);
        assertThat(cluster.placement.runs().stream()
                        .collect(Collectors.groupingBy(Run::workers, Collectors.counting()))
                        .values())
                .allMatch(runs -> runs <= 3);
        assertAtRest();
    }

    @Test
    void busyGroupsThatShareAWorkerAreMovedApart() {
        addMachines(4, 1, 1);
        IntStream.range(0, 6).forEach(source -> cluster.createView(10 + source, source));
        cluster.run(2 * TICKS_A_SECOND);
        WorkerId crowded = cluster.alive.getFirst();
        cluster.placement.runs().stream()
                .filter(run -> run.workers().contains(crowded))
                .forEach(run -> cluster.cores.put(run.views().getFirst(), 0.3));
        runSeconds(90);
        Map<WorkerId, Double> load = cluster.placement.runs().stream()
                .collect(Collectors.groupingBy(
                        run -> run.workers().getFirst(),
                        Collectors.summingDouble(
                                run -> cluster.cores.getOrDefault(run.views().getFirst(), 0.0))));
        assertThat(cluster.cores).hasSize(3);
        assertThat(load.values()).allMatch(cores -> cores < 0.61);
        assertAtRest();
    }
}
