package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.ClusterConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five voters, on real processes. */
class FiveVotersCommandsTest {
    private static final List<String> GROUPS = List.of("s", "controller", "store-1");

    @Test
    void aRunningClusterGrowsAndThenOutlastsTwoLossesInEachGroup() throws Exception {
        try (TestCluster cluster = TestCluster.start(List.of("s"))) {
            cluster.psql(
                            "CREATE TABLE s.t (id int PRIMARY KEY)",
                            "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM s.t",
                            "INSERT INTO s.t VALUES (1)")
                    .succeeded();
            assertThat(cluster.freshet("apply", "--voters", 4).err()).contains("3 or 5 voters");
            cluster.freshet("apply", "--voters", 5).succeeded();
            ClusterConfig grown = ClusterConfig.load(cluster.dir().resolve(ClusterConfig.FILE_NAME));
            assertThat(grown.nodes())
                    .filteredOn(node -> node.role().isVoter())
                    .allSatisfy(node -> assertThat(grown.groupOf(node)).hasSize(5));
            assertThat(cluster.freshet("apply", "--voters", 3).err()).contains("can't go back");

            GROUPS.forEach(group -> List.of(1, 2).forEach(number -> cluster.kill(group + "-" + number)));
            addAndSee(cluster, 2, 3);

            cluster.freshet("replace", "s-1").succeeded();
            TestCluster.await(
                    "s-1 to catch up", () -> cluster.status("s-1").path("ready").asBoolean());
            cluster.kill("s-3");
            addAndSee(cluster, 4, 7);

            cluster.freshet("down").succeeded();
            cluster.freshet("up", "--voters", 5).succeeded();
            addAndSee(cluster, 8, 15);
        }
    }

    private static void addAndSee(TestCluster cluster, int id, int total) {
        TestCluster.await(
                "a total of " + total,
                () -> cluster.psql("INSERT INTO s.t VALUES (" + id + ") ON CONFLICT DO NOTHING", "SELECT * FROM total")
                        .out()
                        .lines()
                        .anyMatch(String.valueOf(total)::equals));
    }
}
