package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.rows;
import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the guide's steps for a hosted server, as an owner who is no superuser. */
class PostgresOwnerTest {
    @Test
    void theGuidesStepsNeedNoSuperuser() throws IOException, SQLException {
        List<String> steps = stepsOfTheGuide();
        try (PostgresServer server = PostgresServer.start("wal_level = logical")) {
            server.execute(
                    "postgres",
                    "CREATE ROLE admin LOGIN CREATEROLE REPLICATION PASSWORD 'secret'",
                    "CREATE DATABASE shop OWNER admin");
            String address = "127.0.0.1:" + server.port();
            try (Connection owner =
                    DriverManager.getConnection("jdbc:postgresql://" + address + "/shop", "admin", "secret")) {
                rows(
                        owner,
                        "CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)",
                        "INSERT INTO invoices VALUES (1)",
                        steps.get(0));
                run(steps.get(1).replace("db:5432", address).split(";\\s*"));
                rows(owner, "INSERT INTO invoices VALUES (2)");
                awaitRows("invoices", "1", "2");

                rows(owner, "CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (3)", steps.get(2));
                awaitRows("refunds", "3");

                run("DROP SOURCE billing");
                assertThat(rows(
                                owner,
                                "SELECT tgname FROM pg_trigger UNION SELECT slot_name FROM pg_replication_slots"))
                        .isEmpty();
            }
        }
    }

    private static void awaitRows(String table, String... expected) {
        TestCluster.await(
                "the rows of " + table,
                () -> !run("SELECT 1 FROM pg_tables WHERE schemaname = 'billing' AND tablename = '" + table + "'")
                                .isEmpty()
                        && run("TABLE billing." + table).equals(List.of(expected)));
    }

    private static List<String> stepsOfTheGuide() throws IOException {
        String guide = Files.readString(Program.ROOT.resolve("docs/guides/postgres.md"));
        String section =
                guide.substring(guide.indexOf("## Hosted servers"), guide.indexOf("## Reading your own writes"));
        return Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
                .matcher(section)
                .results()
                .map(block -> block.group(1))
                .toList();
    }
}
