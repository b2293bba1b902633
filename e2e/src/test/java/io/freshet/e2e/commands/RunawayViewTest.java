package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunawayViewTest {
    @Test
    void aJoinThatExplodesIsStoppedAndSaysWhyWhileItsNeighbourGoesOn() {
        String rowsWithOneKey =
                IntStream.range(0, 2000).mapToObj(id -> "(" + id + ", 1)").collect(Collectors.joining(","));
        try (TestCluster cluster = TestCluster.start(List.of("shop"), "--set", "worker.range_memory_mb=16")) {
            cluster.psql(
                            "CREATE TABLE shop.t (id int PRIMARY KEY, k int)",
                            "CREATE MATERIALIZED VIEW pairs AS SELECT a.id, b.id AS other FROM shop.t a JOIN shop.t b"
                                    + " USING (k); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM shop.t",
                            "SELECT * FROM pairs, total",
                            "INSERT INTO shop.t VALUES " + rowsWithOneKey)
                    .succeeded();

            assertThat(cluster.psql("SET freshet.min_frontier = 'shop:1'", "SELECT * FROM total")
                            .succeeded()
                            .lines())
                    .containsExactly("2000");
            TestCluster.await(
                    "the view to say why it has stopped",
                    () -> cluster.psql("SELECT frontier, waiting_for FROM freshet.views WHERE name = 'pairs'")
                            .succeeded()
                            .matches("(?s)shop:0.*limit of 16 MB of memory.*"));
            assertThat(cluster.status().get("nodes"))
                    .allMatch(node -> node.get("up").asBoolean());
        }
    }
}
