package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.wire.Endpoint;
import io.freshet.e2e.TestCluster;
import io.freshet.e2e.watch.Site;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a superuser learns where a source's servers are, and what they have said. */
class HiddenServersTest {
    @Test
    void theConsoleShowsARoleNoAddress() {
        try (Following database =
                Following.start("hidden", Following.shared(0), "CREATE TABLE t (id int PRIMARY KEY)")) {
            Following.run(
                    "TABLE hidden.t", "CREATE USER onlooker PASSWORD 'secret'", "GRANT SELECT ON hidden.t TO onlooker");
            Site admin = Site.of(Following.freshet().gateway(1));
            String server = Following.run(
                            "SELECT decoding_server FROM freshet.sources WHERE name = '" + database.name + "'")
                    .getFirst();
            TestCluster.await(
                    "the console has the source",
                    () -> admin.get("/console/state").contains(server));
            assertThat(new Site(admin.port(), "onlooker", "secret").get("/console/state"))
                    .contains("\"hidden\"")
                    .doesNotContain(server);
        }
    }

    @Test
    void aRoleIsNotToldWhatAServerHasSaid() throws SQLException {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = new Following("barred", servers)) {
            Following vault = Following.prepare("vault", servers, "CREATE TABLE t (id int PRIMARY KEY)");
            Following.run(
                    servers.createSourceOnPrimary("vault").replace("SOURCE vault", "SOURCE barred"),
                    "CREATE MATERIALIZED VIEW barred_v AS TABLE barred.t",
                    "TABLE barred_v",
                    "CREATE USER bystander PASSWORD 'secret'",
                    "GRANT SELECT ON barred_v TO bystander");
            vault.write(
                    "DO $$ BEGIN EXECUTE format('COPY (VALUES (%L), (%L)) TO %L', 'host all freshet all reject', 'host all all all scram-sha-256', current_setting('hba_file')); END $$",
                    "SELECT pg_reload_conf()");
            TestCluster.await("the server refuses Freshet", () -> {
                vault.write("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'freshet'");
                return source.status("waiting_for").contains("user \"freshet\", database \"vault\"");
            });
            Following.awaitStall("barred_v", "database \"vault\"");

            Endpoint gateway = Following.freshet().gateway(1);
            Site admin = Site.of(gateway);
            TestCluster.await(
                    "the console has the refusal",
                    () -> admin.get("/console/state").contains("vault"));
            Site site = new Site(admin.port(), "bystander", "secret");
            try (Connection role =
                    DriverManager.getConnection("jdbc:postgresql://" + gateway + "/freshet", "bystander", "secret")) {
                assertThat(List.of(
                                Following.rows(role, "TABLE freshet.sources").toString(),
                                Following.rows(role, "TABLE freshet.views").toString(),
                                site.get("/console/state")))
                        .allSatisfy(shown -> assertThat(shown)
                                .contains("does not answer")
                                .doesNotContain("vault", "pg_hba", "127.0.0.1"));
            }
        }
    }
}
