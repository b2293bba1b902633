package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One-off queries whose state is several times what a small gateway lets them hold. {@code @} stands for a million rows. */
@Timeout(200)
class SpillingQueriesTest {
    private static final String ROWS = "(SELECT n, md5((n / 2)::text) AS t FROM generate_series(0, 999999) n)";

    private static TestCluster cluster;
    private static Client client;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(List.of("a"), "--set=java_options.gateway=-Xmx300m");
        client = new Client(cluster.connect(1));
    }

    @AfterAll
    static void stop() throws SQLException {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT count(*), sum(most - least) FROM (SELECT min(n) AS least, max(n::numeric) AS most FROM @ x GROUP BY t) g ; 500000|500000
            SELECT count(*) FROM @ x JOIN @ y USING (t)                                                                     ; 2000000
            SELECT count(*) FROM @ x WHERE NOT EXISTS (SELECT FROM @ y WHERE y.t = x.t AND y.n > x.n)                       ; 500000
            SELECT count(DISTINCT t) FROM @ x                                                                               ; 500000
            SELECT n FROM (SELECT n, t || t || t AS wide FROM @ x) w ORDER BY n DESC, wide OFFSET 999998                    ; 1,0
            """)
    void theyAnswerAndLeaveNoFiles(String query, String answer) throws SQLException {
        assertThat(String.join(",", client.rows(query.replace("@", ROWS)))).isEqualTo(answer);
        TestCluster.await("the files are gone", () -> scratchFiles() == 0);
    }

    @Test
    void aCursorThatIsClosedEarlyLeavesNoFiles() throws SQLException {
        client.run("BEGIN", "DECLARE c CURSOR FOR SELECT DISTINCT n, t || t FROM " + ROWS + " x", "FETCH 10 c");
        assertThat(scratchFiles()).isPositive();
        client.run("ROLLBACK");
        TestCluster.await("the files are gone", () -> scratchFiles() == 0);
    }

    private static long scratchFiles() {
        Path scratch = cluster.dir().resolve("gateway-1/scratch");
        try (Stream<Path> files = Files.list(scratch)) {
            return files.count();
        } catch (IOException _) {
            return 0;
        }
    }
}
