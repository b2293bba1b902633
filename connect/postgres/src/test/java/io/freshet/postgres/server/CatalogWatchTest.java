package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class CatalogWatchTest {
    @Test
    void aChildThatCameJustAfterALookIsReportedOnlyWithTheNext() throws SQLException {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE first (PRIMARY KEY (id)) INHERITS (t);
                    CREATE TABLE calm (id int PRIMARY KEY); CREATE TABLE calm_first (PRIMARY KEY (id)) INHERITS (calm);
                    CREATE TABLE visitor (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t, calm""");
            long parent = session.one("SELECT 't'::regclass::oid", row -> row.getLong(1));
            CatalogWatch watch = new CatalogWatch(session, "p");
            Layout layout = watch.refresh(false);
            assertThat(watch.takeVisited()).hasSize(2);

            watch.refresh(false);
            session.execute("ALTER TABLE visitor INHERIT t");
            assertThat(watch.takeVisited()).isEmpty();
            session.execute("DROP TABLE visitor");

            assertThat(watch.refresh(false)).isEqualTo(layout);
            assertThat(watch.takeVisited()).containsExactly(parent);
        }
    }
}
