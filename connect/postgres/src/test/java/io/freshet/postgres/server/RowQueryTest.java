package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.postgres.decode.RowQuery;
import io.freshet.servers.PostgresServer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowQueryTest {
    @ParameterizedTest
    @CsvSource({"code, a", "varchar(3), a", "char(3), a", "text COLLATE \"POSIX\", a", "int, 1"})
    void aRowIsFoundByItsKeysIndex(String type, String value) throws Exception {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE TYPE letter AS ENUM ('a'); CREATE DOMAIN code AS letter; CREATE TABLE t (k %s PRIMARY KEY);
                    INSERT INTO t VALUES ('%s'); CREATE PUBLICATION p FOR TABLE t; SET enable_seqscan = off""".formatted(type, value));
            Layout.Table table =
                    Publication.describe(session, "p").layout().tables().getFirst();
            String query =
                    "SELECT FROM t WHERE " + RowQuery.hasOneOf(session, table, List.of("k"), List.of(List.of(value)));

            assertThat(session.all(query, _ -> true)).hasSize(1);
            assertThat(session.all("EXPLAIN " + query, row -> row.getString(1)))
                    .anyMatch(line -> line.contains("Index Cond"));
        }
    }
}
