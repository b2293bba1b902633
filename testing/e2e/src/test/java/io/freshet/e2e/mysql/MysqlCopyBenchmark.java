package io.freshet.e2e.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Times the first copy of a table of {@code -Dmysql.millions} rows, three times, over TLS. It runs only when it is named. */
class MysqlCopyBenchmark {
    private static final String TOTALS = "SELECT count(*), sum(amount), sum(length(note)), max(at) FROM %s.t";

    @Test
    void firstCopy() throws SQLException {
        int millions = Integer.getInteger("mysql.millions", 20);
        try (MysqlServer server =
                        MysqlServer.primary(9, "--innodb-buffer-pool-size=4G", "--innodb-redo-log-capacity=2G");
                TestCluster cluster = TestCluster.start(List.of(), "--set", "java_options=");
                Connection freshet = cluster.connect(1)) {
            server.rows(
                    "CREATE TABLE shop.t (id bigint PRIMARY KEY, customer int, amount decimal(12, 2), at datetime, note varchar(40))");
            IntStream.range(0, millions)
                    .parallel()
                    .forEach(million -> server.rows("SET sql_log_bin = 0", fill(million)));

            for (int round = 0; round < 3; round++) {
                Shop.rows(freshet, "DROP SOURCE IF EXISTS s");
                long began = System.nanoTime();
                Shop.rows(freshet, "CREATE SOURCE s FROM MYSQL (primary '" + server.url("shop") + "')");
                while (!Shop.rows(freshet, "SELECT state FROM freshet.sources").equals(List.of("streaming"))) {
                    LockSupport.parkNanos(50_000_000);
                }
                double seconds = (System.nanoTime() - began) / 1e9;
                System.out.printf(
                        "copied %d million rows in %.1f s, or %.2f million a second%n",
                        millions, seconds, millions / seconds);
            }
            assertThat(Shop.rows(freshet, TOTALS.formatted("s"))).isEqualTo(server.rows(TOTALS.formatted("shop")));
        }
    }

    private static String fill(int million) {
        return """
                INSERT INTO shop.t WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 999)
                SELECT g, g %% 50000, g %% 100000 / 100, timestamp '2026-01-01 00:00:00' + INTERVAL g SECOND, left(repeat(hex(g * 7919), 9), 10 + g %% 20)
                FROM (SELECT %d000000 + a.i * 1000 + b.i AS g FROM s a, s b ORDER BY 1) numbers""".formatted(million);
    }
}
