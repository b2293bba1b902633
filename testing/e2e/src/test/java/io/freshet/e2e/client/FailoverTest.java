package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresPrograms;
import io.freshet.testkit.Tool;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A connection string that names both gateways, before and after the first is killed. */
@Timeout(300)
class FailoverTest {
    private static final String PSYCOPG =
            "import psycopg, sys; print(psycopg.connect(sys.argv[1]).execute('TABLE total').fetchone()[0])";

    @Test
    void poolsAndProgramsMoveToTheOtherGateway() throws SQLException {
        try (TestCluster cluster = TestCluster.start(List.of("a"));
                HikariDataSource pool = new HikariDataSource()) {
            String hosts = cluster.gateway(1) + "," + cluster.gateway(2);
            String password = cluster.gateway(1).password();
            cluster.psql(
                            "CREATE TABLE a.t (id integer PRIMARY KEY)",
                            "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM a.t")
                    .succeeded();
            pool.setJdbcUrl("jdbc:postgresql://" + hosts + "/freshet?targetServerType=primary&autosave=conservative");
            pool.setUsername("freshet");
            pool.setPassword(password);
            pool.setMaximumPoolSize(3);
            pool.setAutoCommit(false);
            pool.setSchema("public");
            pool.setTransactionIsolation("TRANSACTION_SERIALIZABLE");
            assertThat(insert(pool, 1)).isTrue();

            cluster.kill("gateway-1");
            TestCluster.await("the pool has replaced its dead connections", () -> insert(pool, 2));
            String url = "postgresql://freshet:" + password + "@" + hosts + "/freshet?target_session_attrs=read-write"
                    + "&options=-c%20freshet.min_frontier%3Da:2";
            assertThat(Program.run(List.of(PostgresPrograms.find("psql").toString(), url, "-XAtc", "TABLE total"))
                            .succeeded())
                    .isEqualTo("2");
            assertThat(Program.run(List.of(Tool.PYTHON.path(), "-c", PSYCOPG, url))
                            .succeeded())
                    .isEqualTo("2");
        }
    }

    /** False if the connection that the pool lent was broken. */
    private static boolean insert(HikariDataSource pool, int id) {
        try (Client client = new Client(pool.getConnection())) {
            client.run("INSERT INTO a.t VALUES (" + id + ")");
            client.jdbc().commit();
            return true;
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).startsWith("08");
            return false;
        }
    }
}
