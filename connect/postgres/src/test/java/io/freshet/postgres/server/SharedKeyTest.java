package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedKeyTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP INDEX key1",
                "DROP INDEX key1; CREATE INDEX ON t1 (id, day)",
                "DROP INDEX key1; CREATE UNIQUE INDEX ON t1 (id, day) WHERE n > 0",
                "DROP INDEX key1; CREATE UNIQUE INDEX ON t1 (id, day, n)",
                "DROP INDEX key1; CREATE UNIQUE INDEX ON t1 (n, day) INCLUDE (id)",
                "DROP INDEX key1; ALTER TABLE t1 ADD UNIQUE (id, day) DEFERRABLE",
                "CREATE TABLE t3 PARTITION OF t (PRIMARY KEY (n, day), UNIQUE (id, day)) FOR VALUES IN (3)",
                "CREATE TABLE m PARTITION OF t DEFAULT PARTITION BY LIST (n); CREATE TABLE t3 PARTITION OF m (PRIMARY KEY (id, day)) DEFAULT",
                "CREATE TABLE m PARTITION OF t DEFAULT PARTITION BY LIST (abs(n)); CREATE TABLE t3 PARTITION OF m (PRIMARY KEY (id, day)) DEFAULT"
            })
    void aTableIsRefusedOnceItsPartitionsKeyMayRepeatOrIsNotLogged(String change) throws SQLException {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE TABLE t (id int NOT NULL, day int NOT NULL, n int NOT NULL) PARTITION BY LIST (day);
                    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); ALTER TABLE t1 REPLICA IDENTITY FULL;
                    CREATE UNIQUE INDEX key1 ON t1 (day, id) INCLUDE (n);
                    CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (day, id)) FOR VALUES IN (2);
                    CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)""");
            assertThat(keys(session)).containsExactly(List.of("id", "day"));
            session.execute(change);
            assertThat(keys(session)).isEmpty();
        }
    }

    private static List<List<String>> keys(Session session) throws SQLException {
        return Publication.describe(session, "p").layout().tables().stream()
                .map(Layout.Table::key)
                .toList();
    }
}
