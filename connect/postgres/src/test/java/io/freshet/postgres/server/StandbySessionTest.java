package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ServerUrl;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbySessionTest {
    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void aStandbyIsReadThoughTransactionsAreSerializableByDefault() throws SQLException {
        try (PostgresCluster servers = new PostgresCluster();
                Sessions sessions = new Sessions(config)) {
            servers.primary()
                    .execute("postgres", "ALTER ROLE freshet SET default_transaction_isolation = serializable");
            servers.standby().await("EXISTS (SELECT FROM pg_db_role_setting)");
            ServerUrl standby = Urls.parse("standby", servers.directUrl(servers.standby(), "postgres"), config);

            assertThat(sessions.open(standby, Duration.ZERO).position()).isPositive();
            assertThat(sessions.openForReplication(standby, Duration.ZERO).position())
                    .isPositive();
        }
    }
}
