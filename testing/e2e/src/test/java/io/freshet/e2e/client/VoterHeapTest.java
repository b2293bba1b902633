package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A heap that the operator has sized has no room beyond its plan. */
@Timeout(300)
class VoterHeapTest {
    @Test
    void aPrimaryWhoseMapsAreFullHasRoomForTheRowsThatAWriteMayReturn() throws SQLException {
        try (TestCluster cluster = TestCluster.start(
                        List.of("a"), "--set=java_options.gateway=-Xmx1g", "--set=java_options.source=-Xmx400m");
                Client client = new Client(cluster.connect(1))) {
            client.run("CREATE TABLE a.big (id int PRIMARY KEY, body text)");
            for (int first = 0; first < 900; first += 300) {
                client.write("INSERT INTO a.big SELECT " + first
                        + " + i, repeat('x', 100000) FROM generate_series(1, 300) i");
            }

            assertThat(client.error("UPDATE a.big SET body = body || 'y' RETURNING body"))
                    .isEqualTo("54000");
            for (String voter : cluster.config().sourceVoters("a")) {
                assertThat(cluster.dir().resolve("logs/" + voter + ".log"))
                        .content()
                        .doesNotContain("OutOfMemory");
            }
        }
    }
}
