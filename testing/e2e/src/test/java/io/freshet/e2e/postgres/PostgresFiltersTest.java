package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** An update that brings a row into a publication's filter is sent without the long values that it leaves alone. */
class PostgresFiltersTest {
    private static final String DIGESTS =
            "SELECT id, stage, n, md5(body) AS body, md5(note) AS note FROM $.t WHERE stage > 0";

    @Test
    void aRowThatEntersAFilterHasItsLongValues() {
        try (Following source = follow("entering")) {
            source.write(
                    "UPDATE t SET stage = 1 WHERE id < 3",
                    "BEGIN; SAVEPOINT s; UPDATE t SET stage = 1 WHERE id = 3; COMMIT");
            source.assertSame("entering_v", DIGESTS);

            // The rows have been written again by the time that their entering is decoded.
            behindAPause(
                    source,
                    "UPDATE t SET stage = 1, n = 1 WHERE id IN (4, 5)",
                    "UPDATE t SET n = 2 WHERE id = 4",
                    "BEGIN; SAVEPOINT s; UPDATE t SET n = 3 WHERE id = 5; COMMIT");
            source.assertSame("entering_v", DIGESTS);
            assertThat(source.copies()).isEmpty();
            assertThat(source.query(source.servers.standby(), """
                            SELECT FROM pg_locks JOIN pg_database d ON d.oid = database
                            WHERE locktype = 'advisory' AND datname = current_database()"""))
                    .as("the marks by which a new leader ends the session that read them")
                    .isNotEmpty();
            TestCluster.await(
                    "a mark on that session, and on every WAL sender",
                    () -> source.query(source.servers.standby(), """
                                    SELECT FROM pg_stat_activity
                                    WHERE datname = current_database() AND (backend_type = 'walsender' OR query = 'COMMIT')
                                      AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')""").isEmpty());
        }
    }

    @Test
    void aRowIsFoundUnderTheKeyThatItHasTakenSince() {
        try (Following source = follow("rekeyed")) {
            behindAPause(
                    source,
                    "UPDATE t SET stage = 1 WHERE id < 3",
                    "UPDATE t SET stage = 2 WHERE id = 1",
                    "UPDATE t SET stage = 3 WHERE id = 1",
                    // The row that has this key now is not the one that entered with it.
                    "UPDATE t SET id = 10 WHERE id = 2; INSERT INTO t VALUES (2, 1, 'another')");
            source.assertSame("rekeyed_v", DIGESTS);
            assertThat(source.copies()).isEmpty();
        }
    }

    @Test
    void theLogOfChangesHasNoLaterValueForOneThatIsGone() {
        try (Following source = follow("overwritten")) {
            String before = source.status("head");
            source.write("UPDATE t SET stage = 1 WHERE id = 1; UPDATE t SET body = 'later' WHERE id = 1");
            source.assertSame("overwritten_v", DIGESTS);
            assertThatThrownBy(() -> run("SELECT new_row ->> 'body' FROM freshet.changes('overwritten', %s, %s)"
                            .formatted(before, source.status("head"))))
                    .hasMessageContaining("REPLICA IDENTITY FULL");
            assertThat(source.copies()).isEmpty();
        }
    }

    @Test
    void noFrontierFallsWhileARowHasAValueThatIsGone() throws SQLException {
        try (Following source = follow("passing");
                Subscriber subscriber = new Subscriber("passing_v")) {
            for (int id = 1; id < 4; id++) {
                String update = "UPDATE t SET %s WHERE id = " + id;
                behindAPause(
                        source,
                        update.formatted("stage = 1"),
                        "SELECT pg_sleep(0.1)",
                        update.formatted(id == 1 ? "body = 'later'" : "stage = 0"),
                        update.formatted(id == 2 ? "stage = 1, n = 2" : "n = 1"));
                source.assertSame("passing_v", DIGESTS);
            }
            assertThat(subscriber.changesUpTo(source.positionAfterCommits())).isNotEmpty();
            assertThat(subscriber.hasEnded()).isFalse();
            assertThat(source.copies()).isEmpty();
        }
    }

    /** The values of the first, and the changes that come before its rows' last versions, take more than is kept in memory. */
    @Test
    void anyNumberOfRowsCanEnterAtOnce() {
        try (Following source = follow("thronged")) {
            source.write(
                    "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 70), repeat('n', 2100) FROM generate_series(10, 3999) i");
            behindAPause(
                    source,
                    "UPDATE t SET stage = 1 WHERE id < 3000",
                    "INSERT INTO t SELECT i, 1, repeat('b', 3000) FROM generate_series(4000, 5999) i",
                    "UPDATE t SET stage = 2 WHERE id % 3 = 0 AND id < 3000",
                    """
                    DO $$ BEGIN FOR i IN 3000..3999 LOOP
                        BEGIN UPDATE t SET stage = 1 WHERE id = i; EXCEPTION WHEN others THEN RAISE; END;
                        COMMIT;
                    END LOOP; END $$""",
                    "ANALYZE t; UPDATE t SET n = id WHERE id % 2 = 0");
            source.assertSame("thronged_v", DIGESTS);
            assertThat(source.copies()).isEmpty();
        }
    }

    @Test
    void aTruncateEndsTheValuesOfItsOwnTableOnly() {
        try (Following source = follow("swept")) {
            source.write("CREATE TABLE u (id int PRIMARY KEY, s text); ALTER PUBLICATION freshet ADD TABLE u");
            TestCluster.await(
                    "the table is taken",
                    () -> run("SELECT table_name FROM information_schema.tables WHERE table_schema = 'swept'")
                            .contains("u"));
            source.read("TABLE swept.u");
            behindAPause(source, "UPDATE t SET stage = 1 WHERE id < 3", "TRUNCATE u", "UPDATE t SET n = 1");
            source.assertSame("swept_v", DIGESTS);
            behindAPause(
                    source,
                    "UPDATE t SET stage = 1 WHERE id = 3",
                    "TRUNCATE t; INSERT INTO t VALUES (3, 1, 'another')");
            source.assertSame("swept_v", DIGESTS);
            assertThat(source.copies()).isEmpty();
        }
    }

    @Test
    void aRowIsFoundByAKeyOfAnExtensionsType() {
        try (Following source = Following.start(
                "pathed",
                Following.shared(1),
                "CREATE EXTENSION ltree",
                "CREATE TABLE t (path ltree, stage int, body text STORAGE EXTERNAL, PRIMARY KEY (path, stage))",
                "INSERT INTO t VALUES ('a.b', 0, repeat('b', 3000)), ('a.c', 0, repeat('c', 3000))",
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t WHERE (stage > 0)")) {
            source.read("TABLE pathed.t");
            source.write("UPDATE t SET stage = 1");
            source.assertSame("pathed.t", "TABLE t");
            assertThat(source.copies()).isEmpty();
        }
    }

    private static Following follow(String name) {
        Following source = Following.start(
                name,
                Following.shared(1),
                "CREATE TABLE t (id int PRIMARY KEY, stage int NOT NULL, body text STORAGE EXTERNAL, note text STORAGE EXTERNAL, n int)",
                "CREATE UNIQUE INDEX t_identity ON t (id, stage); ALTER TABLE t REPLICA IDENTITY USING INDEX t_identity",
                "INSERT INTO t SELECT i, 0, repeat(i::text, 3000), repeat(i || 'n', 3000) FROM generate_series(1, 9) i",
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t WHERE (stage > 0)");
        source.createView(name + "_v", DIGESTS);
        source.assertSame(name + "_v", DIGESTS);
        return source;
    }

    /** The primary is still read meanwhile. */
    private static void behindAPause(Following source, String... transactions) {
        source.servers.relay(source.servers.standby()).cut();
        try {
            source.write(transactions);
            source.awaitStandby();
        } finally {
            source.servers.heal();
        }
    }
}
