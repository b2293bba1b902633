package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginTest {
    private static final String SETTINGS = "SELECT name || '=' || setting FROM pg_settings";

    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void aSessionThatWasStartedForSomebodyElseIsRefusedAndLeftAsItWas() throws SQLException {
        try (Session pooled = new Session(PostgresServer.shared().connect(), _ -> {})) {
            // Some poolers pass a login's settings on like this.
            pooled.execute(
                    "SET search_path = pg_catalog, pg_temp; SET default_transaction_isolation = 'read committed'");
            List<String> before = pooled.all(SETTINGS, row -> row.getString(1));

            assertThatThrownBy(() -> Sessions.configure(pooled, "0")).hasMessageContaining("pooler");
            assertThat(pooled.all(SETTINGS, row -> row.getString(1))).isEqualTo(before);
        }
    }

    @Test
    void sessionsKeepToTheFirstOnesCurrency() throws SQLException {
        try (PostgresServer postgres = PostgresServer.start("lc_monetary = 'C'");
                Sessions sessions = new Sessions(config)) {
            ServerUrl server = Urls.parse("primary", postgres.url("postgres"), config);
            sessions.open(server, Duration.ofSeconds(30));
            postgres.execute("postgres", "ALTER DATABASE postgres SET lc_monetary = 'POSIX'");
            assertThat(sessions.open(server, Duration.ofSeconds(30)).all("SHOW lc_monetary", row -> row.getString(1)))
                    .containsExactly("C");
        }
    }

    @Test
    void aManagedServersRightsAreTriedAndNotReadFromTheCatalog() throws SQLException {
        try (PostgresServer postgres = PostgresServer.start("wal_level = logical", "allow_system_table_mods = on");
                Sessions sessions = new Sessions(config)) {
            postgres.execute("postgres", """
                    CREATE ROLE rds_replication; CREATE ROLE app LOGIN PASSWORD 'x' IN ROLE pg_read_all_data;
                    CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t;
                    DO $$ BEGIN EXECUTE 'CREATE OR REPLACE VIEW pg_catalog.pg_roles AS '
                      || replace(pg_get_viewdef('pg_roles'), 'pg_authid.rolreplication', 'false AS rolreplication'); END $$""");
            ServerUrl server = Urls.parse("primary", postgres.url("postgres") + "?user=app&password=x", config);
            SourceDef source = PostgresSourceOptions.define(1, "s", List.of(server), "p");

            assertThatThrownBy(() -> Prerequisites.check(sessions, source, true, _ -> false))
                    .hasMessageContaining("GRANT rds_replication TO app");
            postgres.execute("postgres", "ALTER ROLE app REPLICATION");
            assertThat(Prerequisites.check(sessions, source, true, _ -> false).position())
                    .isPositive();

            postgres.execute("postgres", "REVOKE EXECUTE ON FUNCTION pg_stat_get_wal_receiver FROM PUBLIC");
            Session session = sessions.open(server, Duration.ofSeconds(30));
            assertThat(VisibleEnd.of(session).read(session)).isPositive();
        }
    }
}
