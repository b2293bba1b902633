package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Sources in different groups of capture nodes make one view, and fail apart. */
class CaptureGroupsTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";

    @Test
    void eachSourceNeedsOnlyItsOwnGroup() {
        try (TestCluster cluster = TestCluster.start(List.of(), "--capture-groups", "2");
                PostgresCluster servers = new PostgresCluster();
                Following first = Following.prepare("shard1", servers, TABLE).by(cluster);
                Following second = Following.prepare("shard2", servers, TABLE).by(cluster)) {
            List<Following> sources = List.of(first, second);
            for (Following source : sources) {
                run(cluster, servers.createSource(source.name));
                source.createView(source.name + "_v", "SELECT n FROM $.t");
            }
            run(
                    cluster,
                    "CREATE MATERIALIZED VIEW wide AS SELECT a.n + b.n FROM shard1.t a JOIN shard2.t b USING (id)");
            List<String> own = cluster.config().sourceVoters(first.name);
            assertThat(own)
                    .hasSize(3)
                    .doesNotContainAnyElementsOf(cluster.config().sourceVoters(second.name));

            Random random = new Random(Long.getLong("groups.first", 0));
            for (int round = 1; round <= 3; round++) {
                String victim = sources.get(random.nextInt(2)).leader();
                cluster.kill(victim);
                sources.forEach(source -> source.write("UPDATE t SET n = n + 1"));
                String both = "SET freshet.min_frontier = '" + first.positionAfterCommits() + ","
                        + second.positionAfterCommits() + "'";
                assertThat(run(cluster, both, "TABLE wide")).containsExactly(String.valueOf(2 * round));
                cluster.restart(victim);
            }

            own.forEach(cluster::kill);
            sources.forEach(source -> source.write("UPDATE t SET n = n + 1"));
            second.assertSame("shard2_v", "SELECT n FROM $.t");
            own.forEach(node -> cluster.freshet("start", node).succeeded());
            first.assertSame("shard1_v", "SELECT n FROM $.t");
        }
    }
}
