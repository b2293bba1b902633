package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunawayViewTest {
    @Test
    void aJoinThatExplodesIsStoppedAndSaysWhyWhileItsNeighbourGoesOn() {
        String rowsWithOneKey =
                IntStream.range(0, 2000).mapToObj(id -> "(" + id + ", 1)").collect(Collectors.joining(","));
        try (TestCluster cluster = TestCluster.start(
                List.of("shop"), "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=8MB")) {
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
                            .matches("(?s)shop:0.*limit of 8 MB of disk.*"));
            assertThat(cluster.freshet("restart").succeeded()).contains("Every node has been restarted");
            assertThat(cluster.psql(
                                    "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(DISTINCT (id * 10000 + other)) FROM pairs")
                            .failed())
                    .contains("total was not replaced", "limit of 8 MB of disk");
            assertThat(cluster.psql(
                                    "CREATE OR REPLACE MATERIALIZED VIEW pairs AS SELECT id, id AS other FROM shop.t",
                                    "SELECT * FROM total",
                                    "SELECT count(*) FROM pairs")
                            .succeeded()
                            .lines())
                    .containsExactly("2000", "2000");
            assertThat(cluster.status().get("nodes"))
                    .allMatch(node -> node.get("up").asBoolean());
        }
    }

    /** The join would give 400 million rows, and is far from the limit on memory when its neighbour has to go on. */
    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void aJoinThatExplodesLaterLeavesItsGroupWithoutARebuildOfTheOthers(int slices) {
        try (TestCluster cluster = TestCluster.start(
                List.of("shop"), "--set", "worker.join_rows=100000", "--set", "placement.slices=" + slices)) {
            cluster.psql(
                            "CREATE TABLE shop.t (id int PRIMARY KEY, k int)",
                            "CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM shop.t a JOIN shop.t b USING (k) WHERE (a.id + b.id) % 7 = 0;"
                                    + " CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM shop.t",
                            "SELECT * FROM pairs, total")
                    .succeeded();
            TestCluster.await(
                    "both to be settled",
                    () -> cluster.psql("SELECT bool_and(settled) FROM freshet.views")
                            .succeeded()
                            .startsWith("t"));

            cluster.psql("INSERT INTO shop.t SELECT g, 1 FROM generate_series(1, 20000) g")
                    .succeeded();

            assertThat(cluster.psql(
                                    "SET freshet.min_frontier = 'shop:1'",
                                    "SELECT * FROM total",
                                    "SELECT frontier FROM freshet.views WHERE name = 'pairs'")
                            .succeeded()
                            .lines())
                    .containsExactly("20000", "shop:0");
            TestCluster.await(
                    "the view to say why it is behind",
                    () -> cluster.psql("SELECT waiting_for FROM freshet.views WHERE name = 'pairs'")
                            .succeeded()
                            .contains("worker.join_rows"));
            assertThat(cluster.psql("EXPLAIN total").succeeded()).contains("Its group: 2 views");
        }
    }
}
