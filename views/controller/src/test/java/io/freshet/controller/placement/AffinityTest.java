package io.freshet.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AffinityTest {
    private static final int HOUR = 3600 * FakeCluster.TICKS_A_SECOND;

    private final FakeCluster cluster = new FakeCluster();

    AffinityTest() {
        cluster.addMachine("", 4);
    }

    @Test
    void viewsOfBigTablesStayApartAndThoseOfSmallOnesShareAGroup() {
        List<TableDef> tables = List.of(
                cluster.createTable(100, 1_000_000),
                cluster.createTable(101, 1_000_000),
                cluster.createTable(102, 10),
                cluster.createTable(103, 10));
        cluster.createViews(LongStream.range(1000, 1008), view -> tables.get((int) view % 4));
        cluster.run(100);
        cluster.createViews(LongStream.of(1008), _ -> tables.getFirst());
        cluster.run(HOUR / 5);

        assertThat(groups())
                .containsExactlyInAnyOrder(
                        Set.of(1000L, 1004L, 1008L), Set.of(1001L, 1005L), Set.of(1002L, 1003L, 1006L, 1007L));
    }

    @Test
    void aGroupIsSplitOnceWhenATableHasGrown() {
        List<TableDef> tables = List.of(cluster.createTable(100, 0), cluster.createTable(101, 0));
        cluster.createViews(LongStream.range(1000, 1004), view -> tables.get((int) view % 2));
        cluster.run(100);
        assertThat(groups()).hasSize(1);

        cluster.runsStarted = 0;
        for (int turn = 0; turn < 10; turn++) {
            cluster.tableRows.put(100L, turn % 2 == 0 ? 210_000L : 150_000L);
            cluster.run(HOUR / 50);
        }

        assertThat(groups()).containsExactlyInAnyOrder(Set.of(1000L, 1002L), Set.of(1001L, 1003L));
        assertThat(cluster.runsStarted).isEqualTo(4);
    }

    @Test
    void aThousandTablesDoNotMakeAThousandGroups() {
        List<TableDef> tables = LongStream.range(5000, 6000)
                .mapToObj(id -> cluster.createTable(id, 300_000))
                .toList();
        cluster.createViews(LongStream.range(1000, 2000), view -> tables.get((int) view % 1000));
        cluster.run(100);

        assertThat(groups()).hasSize(1);
    }

    private List<Set<Long>> groups() {
        assertThat(cluster.groups()).allMatch(Group::isSettled);
        return cluster.groups().stream().map(group -> Set.copyOf(group.views())).toList();
    }
}
