package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class LeaderMarkTest {
    @Test
    void aNewLeaderEndsOnlyTheSessionsOfItsSourcesEarlierOnes() throws Exception {
        long source = Long.MIN_VALUE | 1L << 31;
        LeaderMark present = leaderOf(source);
        try (Session deposed = markedWith(leaderOf(source));
                Session own = markedWith(present);
                Session ownOther = markedWith(present);
                Session ofAnotherSource = markedWith(leaderOf(source ^ 1));
                Session ofAnotherHistory = markedWith(leaderOf(source ^ 1L << 40));
                Session ofAnotherProgram = markedWith(leaderOf(source))) {
            ofAnotherProgram.execute("SET application_name = 'shop'");

            assertThat(present.endOthers(own)).isTrue();

            assertThatThrownBy(() -> deposed.execute("SELECT pg_sleep(20)")).isInstanceOf(SQLException.class);
            for (Session spared : new Session[] {own, ownOther, ofAnotherSource, ofAnotherHistory, ofAnotherProgram}) {
                assertThat(spared.startedAt()).isPositive();
            }
        }
    }

    @Test
    void aLeaderThatHasBeenReplacedEndsNothing() throws Exception {
        LeaderMark deposed = new LeaderMark(1, () -> false);
        try (Session own = markedWith(deposed);
                Session present = markedWith(leaderOf(1))) {
            assertThat(deposed.endOthers(own)).isFalse();

            assertThat(present.startedAt()).isPositive();
        }
    }

    @Test
    void aLeaderThatIsReplacedJustAfterItWasConfirmedSparesItsSuccessor() throws Exception {
        try (Session earlier = markedWith(leaderOf(2));
                Session own = new Session(PostgresServer.shared().connect(), _ -> {});
                Session successor = new Session(PostgresServer.shared().connect(), _ -> {})) {
            LeaderMark paused = new LeaderMark(2, () -> {
                try {
                    leaderOf(2).putOn(successor);
                } catch (SQLException e) {
                    throw new IllegalStateException(e);
                }
                return true;
            });

            paused.endOthers(own);

            assertThatThrownBy(() -> earlier.execute("SELECT pg_sleep(20)")).isInstanceOf(SQLException.class);
            assertThat(successor.startedAt()).isPositive();
        }
    }

    @Test
    void aSnapshotOfTheCatalogHasALimitThoughNoLeaderEndsIt() throws Exception {
        try (Session session = new Session(PostgresServer.shared().connect(), _ -> {})) {
            String show = "; SHOW idle_in_transaction_session_timeout";

            assertThat(session.all(Publication.BEGIN + show + "; COMMIT" + show, row -> row.getString(1)))
                    .containsExactly("1min", "0");
        }
    }

    @Test
    void aRoleThatMayNotUseMarksGoesOnWithout() throws Exception {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    REVOKE SELECT ON pg_stat_activity FROM PUBLIC;
                    REVOKE EXECUTE ON FUNCTION pg_try_advisory_lock_shared(int, int) FROM PUBLIC; SET ROLE pg_checkpoint""");

            leaderOf(3).putOn(session);
            leaderOf(3).endOthers(session);

            assertThat(session.all(
                            "SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()", _ -> true))
                    .isEmpty();
        }
    }

    @Test
    void aRoleThatMayNotEndSessionsCanTakeAFreeSlot() throws Exception {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC; SET ROLE pg_checkpoint");

            assertThatCode(() -> new Slot("free").release(session)).doesNotThrowAnyException();
        }
    }

    @Test
    void onlyASenderThatTheNextLeaderCanEndMayIdleForEver() throws Exception {
        ClusterConfig config = ClusterConfig.of(List.of());
        PostgresServer postgres = PostgresServer.shared();
        try (Session admin = new Session(postgres.newDatabase(), _ -> {});
                Sessions sessions = new Sessions(config, leaderOf(4))) {
            admin.execute("CREATE USER idling REPLICATION PASSWORD 'idling'");
            String database = admin.one("SELECT current_database()", row -> row.getString(1));
            ServerUrl server = Urls.parse(
                    "primary", "postgres://idling:idling@127.0.0.1:%d/%s".formatted(postgres.port(), database), config);
            Callable<String> limit = () -> sessions.openForReplication(server, Duration.ZERO)
                    .one("SHOW idle_session_timeout", row -> row.getString(1));

            assertThat(limit.call()).isEqualTo("0");
            admin.execute("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC");
            assertThat(limit.call()).isEqualTo("20s");
        }
    }

    private static LeaderMark leaderOf(long source) {
        return new LeaderMark(source, () -> true);
    }

    private static Session markedWith(LeaderMark mark) throws SQLException {
        Session session = new Session(PostgresServer.shared().connect(), _ -> {});
        mark.putOn(session);
        return session;
    }
}
