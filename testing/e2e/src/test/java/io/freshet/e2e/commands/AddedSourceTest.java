package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedSourceTest {
    @Test
    void aClusterMadeWithNoSourceGetsOneThatIsLikeAnyOther(@TempDir Path folder) {
        Path backup = folder.resolve("backup");
        try (TestCluster cluster = TestCluster.start(List.of())) {
            cluster.psql("CREATE SCHEMA taken", "CREATE MATERIALIZED VIEW one AS SELECT 1")
                    .succeeded();
            assertThat(cluster.psql("CREATE SOURCE taken").err()).contains("already exists");
            assertThat(cluster.psql("BEGIN", "CREATE SOURCE events").err()).contains("transaction block");

            cluster.psql(
                            "CREATE SOURCE events",
                            "CREATE SOURCE IF NOT EXISTS events",
                            "CREATE TABLE events.t (id int PRIMARY KEY, at timestamptz) WITH (expire_by = at, expire_after = '1 day')",
                            "CREATE TABLE events.past ON EXPIRY AS SELECT nullif(id, 2) AS id, count(*) FROM events.t GROUP BY 1",
                            "CREATE MATERIALIZED VIEW every_id AS SELECT id FROM events.t UNION ALL SELECT coalesce(id, 0) FROM events.past",
                            "INSERT INTO events.t VALUES (1, now()), (2, '2001-01-01')")
                    .succeeded();
            TestCluster.await("the old row expires", () -> idsIn(cluster).equals("0,1"));
            assertThat(cluster.psql("CREATE SOURCE events").err()).contains("already exists");
            assertThat(cluster.freshet("export").succeeded())
                    .containsSubsequence("CREATE SOURCE IF NOT EXISTS events;", "CREATE TABLE events.t");

            cluster.freshet("down").succeeded();
            cluster.freshet("up", "--sources", "").succeeded();
            assertThat(cluster.freshet("apply").succeeded()).doesNotContain("Draining");
            cluster.psql("INSERT INTO events.t VALUES (3, now())").succeeded();
            cluster.freshet("backup", "--to", backup).succeeded();
            cluster.freshet("down").succeeded();

            try (TestCluster restored = TestCluster.restore(backup, cluster)) {
                restored.psql("INSERT INTO events.t VALUES (2, '2001-01-01')").succeeded();
                TestCluster.await(
                        "the rule has been restored", () -> idsIn(restored).equals("0,1,3"));
                assertThat(restored.psql("SELECT count FROM events.past")
                                .succeeded()
                                .strip())
                        .isEqualTo("2");
            }
        }
    }

    private static String idsIn(TestCluster cluster) {
        return cluster.psql(
                        "REFRESH MATERIALIZED VIEW every_id",
                        "SELECT string_agg(id::text, ',' ORDER BY id) FROM every_id")
                .succeeded()
                .lines()
                .toList()
                .getLast();
    }
}
