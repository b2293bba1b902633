package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.servers.PostgresCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source that is only slow is waited for. */
class PostgresLagTest {
    private static final String TABLE = "CREATE TABLE t (id serial PRIMARY KEY)";

    @Test
    void aReadWaitsForASourceThatIsBehindAndSeesEveryEarlierCommit() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source =
                        Following.start("behind", servers, TABLE, "CREATE TABLE busy (id serial PRIMARY KEY)")) {
            source.createView("behind_v", "SELECT count(*) FROM $.t");
            source.createView("behind_now", "SELECT count(*) FROM $.t WHERE now() > to_timestamp(id)");
            source.read("SELECT * FROM behind_v, behind_now");
            servers.standby().set("recovery_min_apply_delay", "2s");
            try (Writer _ = new Writer(_ -> source.write("INSERT INTO busy DEFAULT VALUES", "SELECT pg_sleep(0.05)"))) {
                Following.awaitStall("behind_v", "has yet to replay");
                int rows = 0;
                for (List<String> read : List.of(
                        List.of("SELECT count(*) FROM behind.t"),
                        List.of("BEGIN READ ONLY", "TABLE behind_v"),
                        List.of("SELECT * FROM behind_v NATURAL JOIN behind_now"))) {
                    source.write("INSERT INTO t DEFAULT VALUES");
                    assertThat(run(read.toArray(String[]::new))).containsExactly(String.valueOf(++rows));
                }
                servers.cut();
                assertThatThrownBy(() -> run("TABLE behind.t")).hasMessageContaining("57P03");
            } finally {
                servers.heal();
            }
        }
    }
}
