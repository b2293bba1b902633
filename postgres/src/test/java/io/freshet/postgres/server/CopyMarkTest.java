package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.testkit.PostgresServer;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class CopyMarkTest {
    @Test
    void aNewLeaderEndsOnlyTheSessionsOfItsSourcesEarlierOnes() throws SQLException {
        try (Session deposed = markedWith(new CopyMark(1, 1));
                Session own = markedWith(new CopyMark(1, 2));
                Session ofAnotherSource = markedWith(new CopyMark(2, 1));
                Session ofAnotherProgram = markedWith(new CopyMark(1, 3))) {
            ofAnotherProgram.execute("SET application_name = 'shop'");

            new CopyMark(1, 2).endOthers(own);

            assertThatThrownBy(() -> deposed.execute("SELECT pg_sleep(20)")).isInstanceOf(SQLException.class);
            for (Session spared : new Session[] {own, ofAnotherSource, ofAnotherProgram}) {
                assertThat(spared.startedAt()).isPositive();
            }
        }
    }

    @Test
    void aRoleThatMayNotUseMarksGoesOnWithout() throws SQLException {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    REVOKE SELECT ON pg_stat_activity FROM PUBLIC;
                    REVOKE EXECUTE ON FUNCTION pg_try_advisory_lock_shared(int, int) FROM PUBLIC; SET ROLE pg_checkpoint""");
            CopyMark mark = new CopyMark(3, 1);

            mark.putOn(session);
            mark.endOthers(session);

            assertThat(session.all(
                            "SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()", _ -> true))
                    .isEmpty();
        }
    }

    private static Session markedWith(CopyMark mark) throws SQLException {
        Session session = new Session(PostgresServer.shared().connect(), _ -> {});
        mark.putOn(session);
        return session;
    }
}
