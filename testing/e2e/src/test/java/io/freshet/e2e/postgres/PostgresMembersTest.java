package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Part;
import io.freshet.postgres.copy.ChunkReaders;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.feed.Schema;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions and children come and go in ways that the stream does not show. */
class PostgresMembersTest {
    private static final String ALL = "SELECT * FROM $.t";

    /** The standby replays the whole visit between two checks, and the member is then dropped, so no row of it is left. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noFrontierLacksTheRowsOfAMemberThatCameAndWent(boolean partitioned) throws SQLException {
        String name = "visit_" + partitioned;
        String tables = partitioned
                ? "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE first PARTITION OF t FOR VALUES IN (0)"
                : "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE first (PRIMARY KEY (id)) INHERITS (t)";
        String join = partitioned
                ? "ALTER TABLE t ATTACH PARTITION visitor FOR VALUES IN (1)"
                : "ALTER TABLE visitor INHERIT t";
        String leave = partitioned ? "ALTER TABLE t DETACH PARTITION visitor" : "ALTER TABLE visitor NO INHERIT t";
        try (Following source = Following.start(
                name,
                Following.shared(1),
                tables,
                "CREATE TABLE present (id int PRIMARY KEY); CREATE TABLE visitor (id int PRIMARY KEY); INSERT INTO visitor VALUES (1)",
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t, present")) {
            source.createView(name + "_v", "SELECT id FROM $.present EXCEPT SELECT id FROM $.t");
            source.write("INSERT INTO present VALUES (0); INSERT INTO first VALUES (0)");
            assertThat(source.read("TABLE " + name + "_v")).isEmpty();
            try (Subscriber subscriber = new Subscriber(name + "_v")) {
                PostgresServer standby = source.servers.standby();
                standby.execute(name, "SELECT pg_wal_replay_pause()");
                try {
                    source.write(
                            join + "; INSERT INTO present VALUES (1)",
                            "SELECT pg_sleep(0.5)",
                            leave + "; DELETE FROM present WHERE id = 1; DROP TABLE visitor");
                } finally {
                    standby.execute(name, "SELECT pg_wal_replay_resume()");
                }
                assertThat(subscriber.changesUpTo(source.positionAfterCommits()))
                        .isEmpty();
            }
            source.assertSame(name + ".t", ALL);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersThatComeAndGoWithoutAPauseStallNoOtherTable(boolean partitioned) throws SQLException {
        String name = "churn_" + partitioned;
        String member = partitioned ? "PARTITION OF %s FOR VALUES IN (%d)" : "(PRIMARY KEY (id)) INHERITS (%s)";
        String parent = "(id int PRIMARY KEY)" + (partitioned ? " PARTITION BY LIST (id)" : "");
        try (Following source = Following.start(
                name,
                Following.shared(1),
                "CREATE TABLE t " + parent + "; CREATE TABLE first " + member.formatted("t", 0),
                "CREATE TABLE calm " + parent + "; CREATE TABLE calm_first " + member.formatted("calm", 0),
                "INSERT INTO first VALUES (0)")) {
            source.createView(name + "_v", ALL);
            source.createView(name + "_calm", "SELECT count(*) FROM $.calm");
            try (Connection altering = source.connect(source.primary);
                    Writer _ = new Writer(_ -> Following.rows(
                            altering,
                            "CREATE TABLE visitor " + member.formatted("t", 1) + "; INSERT INTO visitor VALUES (1)",
                            "DROP TABLE visitor"))) {
                for (int turn = 1; turn <= 10; turn++) {
                    source.write(
                            "SELECT pg_sleep(0.2)",
                            turn % 2 == 1 ? "INSERT INTO calm_first VALUES (0)" : "DELETE FROM calm");
                    assertThat(run(
                                    "SET statement_timeout = '20s'",
                                    "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'",
                                    "TABLE " + name + "_calm"))
                            .containsExactly("" + turn % 2);
                }
            } catch (IllegalStateException e) {
                throw new AssertionError(
                        run("SELECT name, waiting_for FROM freshet.views")
                                + ", with the standby's bytes to replay and to send "
                                + source.query(
                                        source.servers.standby(),
                                        "SELECT pg_last_wal_receive_lsn() - pg_last_wal_replay_lsn(), max(pg_last_wal_replay_lsn() - sent_lsn) FROM pg_stat_replication"),
                        e);
            }
            source.assertSame(name + "_v", ALL);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoTheyKeepASnapshotFromEnding(boolean partitioned) throws SQLException {
        String name = "endless_" + partitioned;
        String member =
                "CREATE TABLE visitor " + (partitioned ? "PARTITION OF t DEFAULT" : "(PRIMARY KEY (id)) INHERITS (t)");
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare(
                        name,
                        servers,
                        "CREATE TABLE t (id int PRIMARY KEY)" + (partitioned ? " PARTITION BY LIST (id)" : ""),
                        member,
                        "CREATE TABLE calm (id int PRIMARY KEY); INSERT INTO calm VALUES (1)");
                Connection altering = source.connect(source.primary)) {
            try (Writer _ = new Writer(_ -> Following.rows(
                    altering, "BEGIN", "DROP TABLE visitor", member, "INSERT INTO visitor VALUES (1)", "COMMIT"))) {
                servers.relay(servers.standby()).setDelay(Duration.ofMillis(3));
                run(servers.createSource(name));
                source.createView(name + "_calm", "TABLE $.calm");
                source.assertSame(name + "_calm", "TABLE $.calm");
            }
            source.createView(name + "_v", ALL);
            source.assertSame(name + "_v", ALL);

            servers.cut();
            source.write(
                    "ALTER PUBLICATION freshet SET (publish_via_partition_root = false)",
                    "INSERT INTO calm VALUES (2)");
            try (Writer _ = new Writer(_ -> Following.rows(
                    altering, "BEGIN", "DROP TABLE visitor", member, "INSERT INTO visitor VALUES (2)", "COMMIT"))) {
                servers.heal();
                source.assertSame(name + "_calm", "TABLE $.calm");
            }
            source.assertSame(name + "_v", ALL);
        }
    }

    @Test
    void noFrontierPassesDdlThatHasCommittedOnADecodedPrimaryAndIsNotYetVisible() throws SQLException {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare(
                        "unseen",
                        servers,
                        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE other (id int PRIMARY KEY)",
                        "CREATE TABLE a PARTITION OF t FOR VALUES IN (1); CREATE TABLE b PARTITION OF t FOR VALUES IN (2); INSERT INTO t VALUES (1), (2)");
                Connection altering = source.connect(source.primary)) {
            run(servers.createSourceOnPrimary("unseen"));
            source.createView("unseen_v", ALL);
            source.assertSame("unseen_v", ALL);

            // DDL that has yet to commit holds nothing up.
            Following.rows(altering, "BEGIN", "DROP TABLE b");
            source.write("INSERT INTO other VALUES (1)");
            assertThat(source.read("TABLE unseen.other")).containsExactly("1");
            assertThat(source.read("TABLE unseen_v")).containsExactly("1", "2");

            source.primary.set("synchronous_standby_names", "absent");
            source.primary.await(
                    "current_setting('synchronous_standby_names') = 'absent' AND pg_sleep(0.2) IS NOT NULL");
            try (Writer _ = new Writer(_ -> Following.rows(altering, "COMMIT", "SELECT pg_sleep(0.1)"))) {
                try {
                    source.primary.await("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')");
                    assertThatThrownBy(() -> run(
                                    "SET statement_timeout = '2s'",
                                    "SET freshet.min_frontier = '" + source.position() + "'",
                                    "TABLE unseen_v"))
                            .hasMessageStartingWith("57014");
                } finally {
                    source.primary.set("synchronous_standby_names", "");
                }
            }
            assertThat(source.read("TABLE unseen_v")).containsExactly("1");
        }
    }

    @Test
    void aCopyLeavesOutAPartitionThatWasAttachedAfterItsTableWasDescribed() throws SQLException, InterruptedException {
        ClusterConfig config = Following.freshet().config();
        try (Following source = Following.prepare(
                        "joined_late",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE a PARTITION OF t FOR VALUES IN (1)",
                        "CREATE TABLE b (id int PRIMARY KEY); INSERT INTO t VALUES (1); INSERT INTO b VALUES (2)",
                        "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t");
                Sessions sessions = new Sessions(config)) {
            ServerUrl server = Urls.parse("primary", source.primary.url(source.name), config);
            Session session = sessions.open(server, Duration.ZERO);
            List<Followed> tables = Schema.first(
                    PostgresSourceOptions.define(1, source.name, List.of(server), "freshet"),
                    Publication.describe(session, "freshet").layout());
            Followed table = tables.getFirst();
            source.write("ALTER TABLE t ATTACH PARTITION b FOR VALUES IN (2)");
            BlockingQueue<Observation.Answer> answers = new LinkedBlockingQueue<>();
            Part part = table.parts().getFirst();
            assertThat(part.segments()).hasSize(1);
            try (ChunkReaders chunks = new ChunkReaders(sessions, server, Runnable::run, answers::add)) {
                chunks.read(
                        new Chunk(
                                1,
                                table.id(),
                                part,
                                new Chunk.Range(part.segments().getFirst().id(), 0, 1000),
                                0,
                                0,
                                1000),
                        table);
                assertThat(((Observation.Read) answers.take()).rows()).isOne();
            }
        }
    }

    @Test
    void aPartitionWhoseDetachingIsLeftUnfinishedIsNoLongerRead() throws SQLException {
        try (Following source = Following.start(
                        "pending",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)",
                        "CREATE TABLE a PARTITION OF t FOR VALUES IN (1); CREATE TABLE b PARTITION OF t FOR VALUES IN (2, 3); INSERT INTO t VALUES (1), (2)");
                Connection reader = source.connect(source.primary)) {
            source.createView("pending_v", ALL);
            source.assertSame("pending_v", ALL);
            Following.rows(reader, "BEGIN", "TABLE t");
            assertThatThrownBy(() -> source.write(
                            "SET statement_timeout = '1s'", "ALTER TABLE t DETACH PARTITION b CONCURRENTLY"))
                    .hasMessageContaining("timeout");
            Following.rows(reader, "COMMIT");
            source.write("INSERT INTO b VALUES (3)");
            assertThat(source.read("TABLE pending_v")).containsExactly("1");
            source.write("ALTER TABLE t DETACH PARTITION b FINALIZE");
            source.assertSame("pending_v", ALL);
            source.assertSame("pending.b", "TABLE b");
        }
    }
}
