package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class PostgresDiskTest {
    @Test
    void aSourceTakesNoRowsWhileTheCaptureNodesHaveLessDiskThanTheirReserve() {
        try (TestCluster freshet = TestCluster.start(List.of(), "--set", "consensus.disk_reserve_bytes=" + (1L << 60));
                PostgresCluster servers = new PostgresCluster()) {
            Following.prepare("crowded", servers, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
            freshet.psql(servers.createSourceOnPrimary("crowded")).succeeded();
            String status = "SELECT state, waiting_for FROM freshet.sources";
            TestCluster.await(
                    "the source stops or streams",
                    () -> freshet.psql(status).succeeded().startsWith("st"));
            assertThat(freshet.psql(status).succeeded()).startsWith("stopped|").contains("disks are nearly full");
        }
    }
}
