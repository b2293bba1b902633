package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.RowQuery;
import io.freshet.postgres.feed.Schema;
import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query names a table by its schema, which no lock keeps from being renamed. */
class CopyByNameTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE next.t (id int PRIMARY KEY); INSERT INTO next.t VALUES (2)",
                "CREATE TABLE next.t (id int PRIMARY KEY)"
            })
    void aCopyFailsRatherThanReadTheTableThatHasTakenItsName(String other) throws SQLException {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute(
                    "CREATE SCHEMA live; CREATE SCHEMA next; " + other + "; CREATE TABLE live.t (id int PRIMARY KEY);"
                            + "INSERT INTO live.t VALUES (1); CREATE PUBLICATION p FOR TABLE live.t");
            List<Followed> tables = Schema.first(
                    PostgresSourceOptions.define(1, "shop", List.of(), "p"),
                    Publication.describe(session, "p").layout());
            Followed table = tables.getFirst();
            RowQuery query = RowQuery.of(session, table.published());
            List<byte[]> lines = new ArrayList<>();
            query.read(table.columnNames(), "true", lines::add);
            assertThat(lines).hasSize(1);

            session.execute("ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live");
            assertThatThrownBy(() -> query.read(table.columnNames(), "true", lines::add))
                    .hasMessageContaining("another table has taken the name live.t");
        }
    }

    @Test
    void aRowIsFoundByAKeyWhoseDomainIsOverAnExtensionsType() throws SQLException {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            session.execute("""
                    CREATE EXTENSION ltree; CREATE DOMAIN route AS ltree; CREATE TABLE t (id route PRIMARY KEY);
                    INSERT INTO t VALUES ('a.b'), ('a.c'); CREATE PUBLICATION p FOR TABLE t; SET search_path = pg_catalog""");
            Layout.Table table =
                    Publication.describe(session, "p").layout().tables().getFirst();
            List<byte[]> lines = new ArrayList<>();
            RowQuery.of(session, table)
                    .read(
                            List.of("id"),
                            RowQuery.hasOneOf(session, table, table.key(), List.of(List.of("a.b"))),
                            lines::add);
            assertThat(lines).hasSize(1);
        }
    }
}
