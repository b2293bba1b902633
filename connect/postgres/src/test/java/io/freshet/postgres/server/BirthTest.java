package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore takes a table whose birth has changed for another. */
class BirthTest {
    private static final List<String> CHANGES = List.of(
            "GRANT SELECT (ctid, xmin, cmin, xmax, cmax, tableoid) ON t TO pg_monitor",
            "ALTER TABLE t OWNER TO pg_read_all_stats",
            "REVOKE ALL ON t FROM pg_monitor",
            "GRANT USAGE ON TYPE t TO pg_monitor",
            "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t",
            "CREATE SCHEMA s; ALTER TABLE t SET SCHEMA s; ALTER TABLE s.t SET SCHEMA public",
            "CREATE TYPE shape AS (id int); ALTER TABLE t OF shape",
            "ALTER TABLE t NOT OF",
            "CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY LIST (id); ALTER TABLE whole ATTACH PARTITION t DEFAULT",
            "ALTER TABLE whole DETACH PARTITION t",
            "ALTER TABLE t ADD note text",
            "ALTER TABLE t ALTER id TYPE bigint",
            "ALTER TABLE t SET UNLOGGED; ALTER TABLE t SET LOGGED",
            "CREATE TABLE holder (whole_row t)",
            "ALTER EXTENSION plpgsql ADD TABLE t",
            "ALTER EXTENSION plpgsql DROP TABLE t",
            "TRUNCATE t",
            "CLUSTER t USING t_pkey",
            "VACUUM (FULL, FREEZE) t, pg_depend");

    @Test
    void aTablesBirthIsTheTransactionThatMadeItAfterAnyDdl() throws SQLException {
        try (Session session = new Session(PostgresServer.shared().newDatabase(), _ -> {})) {
            long made = session.one(
                    "CREATE TABLE t (id int PRIMARY KEY); SELECT pg_current_xact_id()::xid", row -> row.getLong(1));
            List<Long> oids = session.all("SELECT 't'::regclass::oid", row -> row.getLong(1));
            for (String change : CHANGES) {
                session.execute(change);
                assertThat(new CatalogRows(session).tables(oids).getFirst().birth())
                        .as(change)
                        .isEqualTo(made);
            }
        }
    }
}
