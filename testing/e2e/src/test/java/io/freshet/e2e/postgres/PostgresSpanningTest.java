package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Transactions that are open across DDL which doesn't wait for them. A seed deals each kind of such DDL a table's shape, its writes and
 * how they end, and an outage to all. {@code -Dspanning=N} runs more seeds.
 */
class PostgresSpanningTest {
    private static final String ADD = "ALTER PUBLICATION freshet ADD TABLE @.t";
    private static final String DROP = "ALTER PUBLICATION freshet DROP TABLE @.t; ";
    private static final String ALL = "id, v, w, m::text, c::text";

    /** Long enough for a copy that doesn't wait to end. */
    private static final Duration OPEN = Duration.ofSeconds(3);

    /** In all these texts, {@code @} is the table's schema. */
    private enum Ddl {
        TABLE_ADDED("", ADD, ALL, "true"),
        SCHEMA_ADDED("", "ALTER PUBLICATION freshet ADD TABLES IN SCHEMA @", ALL, "true"),
        COLUMNS_LISTED(ADD + " (id, v)", DROP + ADD + " (id, w)", "id, w", "true"),
        COLUMN_LIST_LIFTED(ADD + " (id, v)", DROP + ADD, ALL, "true"),
        FILTER_SET(ADD, DROP + ADD + " WHERE (id % 2 = 0)", ALL, "id % 2 = 0"),
        FILTER_LIFTED(ADD + " WHERE (id % 2 = 0)", DROP + ADD, ALL, "true"),
        LABEL_REUSED(
                ADD, "ALTER TYPE @.mood RENAME VALUE 'low' TO 'old'; ALTER TYPE @.mood ADD VALUE 'low'", ALL, "true"),
        FIELD_ADDED(ADD, "ALTER TYPE @.pair ADD ATTRIBUTE b int", ALL, "true");

        final String before;
        final String change;
        final String columns;
        final String filter;

        Ddl(String before, String change, String columns, String filter) {
            this.before = before;
            this.change = change;
            this.columns = columns;
            this.filter = filter;
        }

        boolean listsColumns() {
            return before.contains("(id,");
        }
    }

    private enum Shape {
        KEYED("PRIMARY KEY (id))"),
        KEYLESS("CHECK (true)); ALTER TABLE @.t REPLICA IDENTITY FULL"),
        PARTITIONED(
                "PRIMARY KEY (id)) PARTITION BY RANGE (id); CREATE TABLE @.low PARTITION OF @.t FOR VALUES FROM (0) TO (10);"
                        + " CREATE TABLE @.rest PARTITION OF @.t DEFAULT");

        final String ending;

        Shape(String ending) {
            this.ending = ending;
        }

        /** PostgreSQL refuses the others, or the writes to them. */
        boolean suits(Ddl ddl, boolean viaRoot) {
            return switch (this) {
                case KEYED -> true;
                case KEYLESS -> !ddl.listsColumns();
                case PARTITIONED -> viaRoot || !(ddl.before + ddl.change).contains("(id");
            };
        }
    }

    private record Case(Ddl ddl, Shape shape, String schema, boolean prepared, Connection writer) {
        String sql(String text) {
            return text.replace("@.t", "@.@_t").replace("@", schema);
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("spanning", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTableEqualsPostgresOnceItsWritersHaveEnded(long seed) throws SQLException, InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        boolean onPrimary = seed % 2 == 1;
        boolean viaRoot = seed % 4 >= 2;
        String name = "spanned" + seed;
        try (PostgresCluster servers = new PostgresCluster("max_prepared_transactions = 16");
                Following source = Following.prepare(
                        name,
                        servers,
                        "CREATE TABLE calm (id int PRIMARY KEY); DROP PUBLICATION freshet",
                        "CREATE PUBLICATION freshet FOR TABLE calm WITH (publish_via_partition_root = " + viaRoot
                                + ")")) {
            List<Case> cases = new ArrayList<>();
            for (Ddl ddl : Ddl.values()) {
                // A publication can't have both a schema and a column list.
                if (onPrimary == viaRoot ? !ddl.listsColumns() : ddl != Ddl.SCHEMA_ADDED) {
                    cases.add(deal(ddl, viaRoot, random, source));
                }
            }
            run(onPrimary ? servers.createSourceOnPrimary(name) : servers.createSource(name));
            source.read("TABLE " + name + ".calm");
            for (Case each : cases) {
                Following.rows(each.writer, "BEGIN", each.sql(write(random, 100)), each.sql(write(random, 200)));
                Following.rows(each.writer, each.sql(insert(300)));
                if (each.prepared) {
                    Following.rows(each.writer, each.sql("PREPARE TRANSACTION '@'"));
                }
                source.write(each.sql(each.ddl.change));
            }
            Thread.sleep(OPEN);
            if (random.nextBoolean()) {
                (onPrimary ? servers.primary() : servers.standby())
                        .execute(
                                name,
                                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'freshet'");
                Thread.sleep(random.nextLong(OPEN.toMillis()));
            }
            Collections.shuffle(cases, random);
            for (Case each : cases) {
                try (Connection writer = each.writer) {
                    Following.rows(writer, each.sql(each.prepared ? "COMMIT PREPARED '@'" : "COMMIT"));
                    Following.rows(writer, each.sql(insert(400)));
                }
            }
            for (Case each : cases) {
                String query = "SELECT " + each.ddl.columns + " FROM ";
                String table = name + "." + each.schema + "_t";
                TestCluster.await(table + " is known", () -> isKnown(source, query + table));
                assertThat(source.read(query + table))
                        .as("%s", each)
                        .isEqualTo(source.query(source.primary, each.sql(query + "@.t WHERE " + each.ddl.filter)));
            }
        }
    }

    @Test
    void aCopyWaitsOnlyForItsOwnTablesWritersAndSaysSo() throws SQLException {
        try (Following source = Following.prepare(
                        "elsewhere",
                        Following.shared(0),
                        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE c (LIKE b INCLUDING ALL)",
                        "INSERT INTO b VALUES (1); DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE a");
                Connection job = source.connect(source.primary)) {
            run(source.servers.createSource("elsewhere"));
            source.read("TABLE elsewhere.a");
            Following.rows(job, "BEGIN; INSERT INTO c VALUES (2)");
            source.write("ALTER PUBLICATION freshet ADD TABLE b, c");
            source.awaitStatus("left_out", "elsewhere.c will be copied once the transactions");
            assertThat(source.read("TABLE elsewhere.b")).containsExactly("1");
            Following.rows(job, "COMMIT");
            assertThat(source.read("TABLE elsewhere.c")).containsExactly("2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionThatIsDetachedBesideItsWriterLeavesNoRow(boolean isTheLast) throws Exception {
        String name = "detached_" + isTheLast;
        try (Following source = Following.prepare(
                        name,
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                        "CREATE TABLE old PARTITION OF t (CHECK (id >= 0 AND id < 10)) FOR VALUES FROM (0) TO (10)",
                        isTheLast ? "SELECT" : "CREATE TABLE new PARTITION OF t FOR VALUES FROM (10) TO (20)",
                        "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t WITH (publish_via_partition_root)");
                Connection job = source.connect(source.primary)) {
            run(source.servers.createSourceOnPrimary(name));
            source.createView(name + "_v", "TABLE $.t");
            source.assertSame(name + "_v", "TABLE $.t");
            source.write("INSERT INTO t VALUES (1)");
            source.assertSame(name + "_v", "TABLE $.t");
            Following.rows(job, "BEGIN; INSERT INTO t VALUES (2)");
            Thread detaching =
                    Thread.ofVirtual().start(() -> source.write("ALTER TABLE t DETACH PARTITION old CONCURRENTLY"));
            Thread.sleep(OPEN);
            Following.rows(job, "COMMIT");
            detaching.join();
            assertThat(source.read("TABLE " + name + "_v")).isEmpty();
        }
    }

    @Test
    void aRowThatIsWrittenToAPartitionWhileItsDetachmentIsPendingIsNotTheTables() throws Exception {
        try (Following source = Following.prepare(
                        "stayer",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                        "CREATE TABLE old PARTITION OF t (CHECK (id >= 0 AND id < 10)) FOR VALUES FROM (0) TO (10)",
                        "CREATE TABLE new PARTITION OF t FOR VALUES FROM (10) TO (20)",
                        "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t WITH (publish_via_partition_root)");
                Connection reader = source.connect(source.primary)) {
            run(source.servers.createSourceOnPrimary("stayer"));
            source.createView("stayer_v", "TABLE $.t");
            source.write("INSERT INTO t VALUES (1), (11)");
            source.assertSame("stayer_v", "TABLE $.t");
            Following.rows(reader, "BEGIN; TABLE t");
            Thread detaching =
                    Thread.ofVirtual().start(() -> source.write("ALTER TABLE t DETACH PARTITION old CONCURRENTLY"));
            Thread.sleep(OPEN);
            source.write("INSERT INTO old VALUES (2)");
            Following.rows(reader, "COMMIT");
            detaching.join();
            assertThat(source.read("TABLE stayer_v")).containsExactly("11");
        }
    }

    private static Case deal(Ddl ddl, boolean viaRoot, SplittableRandom random, Following source) throws SQLException {
        List<Shape> shapes = Stream.of(Shape.values())
                .filter(shape -> shape.suits(ddl, viaRoot))
                .toList();
        Case dealt = new Case(
                ddl,
                shapes.get(random.nextInt(shapes.size())),
                "s_" + ddl.name().toLowerCase(Locale.ROOT),
                random.nextInt(3) == 0,
                source.connect(source.primary));
        source.write(
                dealt.sql("CREATE SCHEMA @; CREATE TYPE @.mood AS ENUM ('low', 'high'); CREATE TYPE @.pair AS (a int)"),
                dealt.sql("CREATE TABLE @.t (id int, v int, w int, m @.mood, c @.pair, " + dealt.shape.ending),
                dealt.sql("GRANT USAGE ON SCHEMA @ TO freshet; GRANT SELECT ON ALL TABLES IN SCHEMA @ TO freshet"),
                dealt.sql(insert(0) + "; " + ddl.before));
        return dealt;
    }

    private static String write(SplittableRandom random, int fresh) {
        String some = " WHERE id % 5 = " + random.nextInt(5);
        return switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM @.t" + some;
            case 1 -> "UPDATE @.t SET v = v + 1, w = w + 2" + some;
            case 2 -> "UPDATE @.t SET id = id + " + fresh * 10 + some;
            default -> "SAVEPOINT s; " + insert(fresh) + "; RELEASE s";
        };
    }

    private static String insert(int first) {
        return "INSERT INTO @.t SELECT i, -i, 7 * i, 'low', json_populate_record(NULL::@.pair, json_build_object('a', i)) FROM generate_series(%d, %d) i"
                .formatted(first, first + 20);
    }

    /** A new table is looked for only once a second. */
    private static boolean isKnown(Following source, String query) {
        try {
            source.read(query);
            return true;
        } catch (IllegalStateException e) {
            assertThat(e).hasMessageMatching("(?s)(42P01|42703).*");
            return false;
        }
    }
}
