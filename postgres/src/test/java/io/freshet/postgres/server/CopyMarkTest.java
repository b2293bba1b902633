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

    private static Session markedWith(CopyMark mark) throws SQLException {
        Session session = new Session(PostgresServer.shared().connect(), _ -> {});
        mark.putOn(session);
        return session;
    }
}
