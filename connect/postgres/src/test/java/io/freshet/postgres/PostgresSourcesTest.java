package io.freshet.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.connect.api.SourceAdmin;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresServer;
import io.freshet.servers.Relay;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PostgresSourcesTest {
    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void aLeaderLosesTheSessionsThatCouldMakeASlotOnAServerThatIsLeftOut() throws SQLException {
        PostgresSourceDef.Server server =
                Urls.parse("primary", PostgresServer.shared().url("postgres"), config);
        PostgresSourceDef source = new PostgresSourceDef(77, "s", List.of(server), "p", 0, 0);
        try (Sessions leader = new Sessions(config, LeaderMark.of(source, config, () -> true))) {
            Session session = leader.open(server, Duration.ZERO);
            PostgresSources sources = new PostgresSources(config);

            assertThat(sources.leave(source, source, List.of())).isEmpty();
            assertThat(session.startedAt()).isPositive();

            assertThat(sources.leave(source, source.on(List.of()), List.of())).isEmpty();
            assertThatThrownBy(() -> session.execute("SELECT pg_sleep(5)")).isInstanceOf(SQLException.class);
        }
    }

    @Test
    void aNewAddressThatFallsSilentOnceItIsCheckedCostsNoSlot() throws SQLException {
        try (PostgresServer postgres = PostgresServer.start("wal_level = logical");
                Sessions sessions = new Sessions(config)) {
            String url = postgres.url("postgres");
            PostgresSourceDef.Server server = Urls.parse("primary", url, config);
            PostgresSourceDef source = new PostgresSourceDef(79, "s", List.of(server), "p", 0, 0);
            Session session = sessions.open(server, Duration.ZERO);
            Slot slot = Slot.of(source, config);
            session.execute("CREATE TABLE public.t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES");
            session.execute("SELECT pg_create_physical_replication_slot('" + slot.name() + "')");
            String relayed;
            SourceAdmin.Move move;
            try (Relay relay = new Relay(postgres.port())) {
                relayed = url.replace(":" + postgres.port() + "/", ":" + relay.port() + "/");
                move = new PostgresSources(config).move(source, new SourceAdmin.Listing(relayed, List.of(), false));
            }

            assertThat(move.leave().apply(source.on(List.of(Urls.parse("primary", relayed, config)))))
                    .isEmpty();

            assertThat(slot.state(session)).isPresent();
        }
    }

    @Test
    void aServerWhoseSlotsHaveNoLimitIsRefusedUnlessItIsAcceptedOrListedAlready() {
        try (PostgresServer postgres = PostgresServer.start("wal_level = logical", "max_slot_wal_keep_size = -1");
                Relay relay = new Relay(postgres.port())) {
            postgres.execute("postgres", "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES");
            String url = postgres.url("postgres");
            String other = url.replace(":" + postgres.port() + "/", ":" + relay.port() + "/");
            PostgresSourceDef stored =
                    new PostgresSourceDef(80, "s", List.of(Urls.parse("primary", url, config)), "p", 0, 0);
            PostgresSources sources = new PostgresSources(config);

            assertThatThrownBy(() -> sources.move(stored, new SourceAdmin.Listing(other, List.of(), false)))
                    .hasMessageContaining("ALTER SYSTEM SET max_slot_wal_keep_size")
                    .hasMessageContaining("unlimited_slots 'accept'");
            assertThat(slotsLimited(sources.move(stored, new SourceAdmin.Listing(other, List.of(), true))))
                    .isNull();
            assertThat(slotsLimited(sources.move(stored, new SourceAdmin.Listing(url, List.of(), false))))
                    .isNull();

            postgres.set("max_slot_wal_keep_size", "10GB");
            postgres.await("current_setting('max_slot_wal_keep_size') = '10GB'");
            assertThat(slotsLimited(sources.move(stored, new SourceAdmin.Listing(other, List.of(), false))))
                    .isTrue();
        }
    }

    @Test
    void pinnedSessionsAreNeverWithAnotherServer() throws SQLException {
        try (PostgresServer first = PostgresServer.start();
                PostgresServer second = first.startStandby("second");
                Relay relay = new Relay(first.port());
                Sessions sessions = new Sessions(config)) {
            String url = first.url("postgres").replace(":" + first.port() + "/", ":" + relay.port() + "/");
            PostgresSourceDef.Server server = Urls.parse("standby", url, config);
            sessions.pin(server, sessions.runAt(server, Duration.ZERO));
            sessions.open(server, Duration.ZERO);

            relay.leadTo(second::port);

            assertThatThrownBy(() -> sessions.open(server, Duration.ZERO)).isInstanceOf(Sessions.Moved.class);
        }
    }

    @Test
    void aServerThatOnlyGetsAnotherAddressKeepsItsSlot() throws SQLException {
        PostgresServer postgres = PostgresServer.shared();
        String url = postgres.url("postgres");
        PostgresSourceDef.Server server = Urls.parse("primary", url, config);
        PostgresSourceDef source = new PostgresSourceDef(78, "s", List.of(server), "p", 0, 0);
        try (Relay relay = new Relay(postgres.port());
                Sessions leader = new Sessions(config, LeaderMark.of(source, config, () -> true))) {
            String relayed = url.replace(":" + postgres.port() + "/", ":" + relay.port() + "/");
            Session session = leader.open(server, Duration.ZERO);
            Slot slot = Slot.of(source, config);
            session.execute("SELECT pg_create_physical_replication_slot('" + slot.name() + "')");

            new PostgresSources(config)
                    .leave(source, source.on(List.of(Urls.parse("primary", relayed, config))), List.of());

            assertThat(slot.state(session)).isPresent();
        }
    }

    private static @Nullable Boolean slotsLimited(SourceAdmin.Move move) {
        return ((CatalogChange.AlterSource) move.outcome().changes().getFirst())
                .source()
                .slotsLimited();
    }
}
