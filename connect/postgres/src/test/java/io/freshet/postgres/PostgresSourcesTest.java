package io.freshet.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.GivenOptions;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.PostgresSourceOptions;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PostgresSourcesTest {
    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void aLeaderLosesTheSessionsThatCouldMakeASlotOnAServerThatIsLeftOut() throws SQLException {
        ServerUrl server = Urls.parse("primary", PostgresServer.shared().url("postgres"), config);
        SourceDef source = PostgresSourceOptions.define(77, "s", List.of(server), "p");
        try (Sessions leader = new Sessions(config, LeaderMark.of(source, config, () -> true))) {
            Session session = leader.open(server, Duration.ZERO);
            PostgresSources sources = new PostgresSources(config);

            assertThat(sources.leave(source, source, List.of())).isEmpty();
            assertThat(session.startedAt()).isPositive();

            assertThat(sources.leave(source, PostgresSourceOptions.on(source, List.of()), List.of()))
                    .isEmpty();
            assertThatThrownBy(() -> session.execute("SELECT pg_sleep(5)")).isInstanceOf(SQLException.class);
        }
    }

    @Test
    void aNewAddressThatFallsSilentOnceItIsCheckedCostsNoSlot() throws SQLException {
        try (PostgresServer postgres = PostgresServer.start("wal_level = logical");
                Sessions sessions = new Sessions(config)) {
            String url = postgres.url("postgres");
            ServerUrl server = Urls.parse("primary", url, config);
            SourceDef source = PostgresSourceOptions.define(79, "s", List.of(server), "p");
            Session session = sessions.open(server, Duration.ZERO);
            Slot slot = Slot.of(source, config);
            session.execute("CREATE TABLE public.t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES");
            session.execute("SELECT pg_create_physical_replication_slot('" + slot.name() + "')");
            String relayed;
            SourceAdmin.Move move;
            try (Relay relay = new Relay(postgres.port())) {
                relayed = url.replace(":" + postgres.port() + "/", ":" + relay.port() + "/");
                move = new PostgresSources(config).alter(source, options("primary", relayed));
            }

            assertThat(move.leave()
                            .apply(PostgresSourceOptions.on(source, List.of(Urls.parse("primary", relayed, config)))))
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
            SourceDef stored = PostgresSourceOptions.define(80, "s", List.of(Urls.parse("primary", url, config)), "p");
            PostgresSources sources = new PostgresSources(config);

            assertThatThrownBy(() -> sources.alter(stored, options("primary", other)))
                    .hasMessageContaining("ALTER SYSTEM SET max_slot_wal_keep_size")
                    .hasMessageContaining("unlimited_slots 'accept'");
            assertThat(slotsLimited(sources.alter(stored, options("primary", other, "unlimited_slots", "accept"))))
                    .isFalse();
            assertThat(slotsLimited(sources.alter(stored, options("primary", url))))
                    .isFalse();

            postgres.set("max_slot_wal_keep_size", "10GB");
            postgres.await("current_setting('max_slot_wal_keep_size') = '10GB'");
            assertThat(slotsLimited(sources.alter(stored, options("primary", other))))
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
            ServerUrl server = Urls.parse("standby", url, config);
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
        ServerUrl server = Urls.parse("primary", url, config);
        SourceDef source = PostgresSourceOptions.define(78, "s", List.of(server), "p");
        try (Relay relay = new Relay(postgres.port());
                Sessions leader = new Sessions(config, LeaderMark.of(source, config, () -> true))) {
            String relayed = url.replace(":" + postgres.port() + "/", ":" + relay.port() + "/");
            Session session = leader.open(server, Duration.ZERO);
            Slot slot = Slot.of(source, config);
            session.execute("SELECT pg_create_physical_replication_slot('" + slot.name() + "')");

            new PostgresSources(config)
                    .leave(
                            source,
                            PostgresSourceOptions.on(source, List.of(Urls.parse("primary", relayed, config))),
                            List.of());

            assertThat(slot.state(session)).isPresent();
        }
    }

    @Test
    void badOptionsAreRefusedByNameBeforeAnyServerIsAsked() {
        PostgresSources sources = new PostgresSources(config);
        SourceDef source = PostgresSourceOptions.define(1, "s", List.of(), "p");

        assertThatThrownBy(() -> sources.create(1, "s", options("primary", "u", "topic", "t")))
                .hasMessageContaining("unknown option \"topic\"");
        assertThatThrownBy(() -> sources.create(1, "s", options("primary", "u")))
                .hasMessageContaining("\"publication\" must be given once");
        assertThatThrownBy(() -> sources.alter(source, options("primary", "u", "primary", "v")))
                .hasMessageContaining("\"primary\" must be given once");
        assertThatThrownBy(() -> sources.alter(source, options("primary", "u", "publication", "q")))
                .hasMessageContaining("unknown option \"publication\"");
        assertThatThrownBy(() -> sources.alter(source, options("primary", "u", "unlimited_slots", "yes")))
                .hasMessageContaining("'accept' or 'refuse'");
    }

    private static GivenOptions options(String... namesAndValues) {
        return new GivenOptions(IntStream.range(0, namesAndValues.length / 2)
                .mapToObj(i -> new SourceOption.Text(namesAndValues[2 * i], namesAndValues[2 * i + 1]))
                .toList());
    }

    private static boolean slotsLimited(SourceAdmin.Move move) {
        return ((CatalogChange.AlterSource) move.outcome().changes().getFirst())
                .source()
                .text("unlimited_slots")
                .isEmpty();
    }
}
