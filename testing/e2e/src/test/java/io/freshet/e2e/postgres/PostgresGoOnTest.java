package io.freshet.e2e.postgres;

import io.freshet.e2e.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PostgresGoOnTest {
    @Test
    void twoCaptureNodesGoOnWithoutTheThird() throws SQLException {
        TestCluster cluster = Following.freshet();
        try (Following source = Following.start(
                "going_on", Following.shared(1), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")) {
            source.createView("going_on_v", "TABLE $.t");
            source.assertSame("going_on_v", "TABLE $.t");
            TestCluster.await(
                    "capture-1 has caught up",
                    () -> cluster.status("capture-1").get("ready").asBoolean());
            cluster.kill("capture-3");
            try {
                cluster.kill("capture-1");
                cluster.freshet("start", "capture-1").succeeded();
                TestCluster.await(
                        "capture-1 waits",
                        () -> cluster.status("capture-1")
                                .get("detail")
                                .asText()
                                .contains("going_on: waiting to hear from capture-3"));

                cluster.freshet("go-on", "--without", "capture-3").succeeded();

                source.write("INSERT INTO t VALUES (2)");
                source.assertSame("going_on_v", "TABLE $.t");
            } finally {
                cluster.restart("capture-3");
            }
        }
    }
}
