package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated writes, DDL and faults on a real primary and replica. A view is read throughout, and each answer must be a state that
 * MySQL had, and no older than the last. Now and then every table must equal MySQL's. Even seeds run on 8.4, and odd ones on 9.
 * More: {@code -Dmysql.first=SEED -Dmysql.seeds=N -Dmysql.steps=N}.
 */
class MysqlSequencesTest {
    private static final String STATE = """
            SELECT n, t.total, t.size, u.total AS u_total, u.size AS u_size FROM $.clock,
              (SELECT coalesce(sum(v * id), 0) AS total, count(*) AS size FROM $.t) t,
              (SELECT coalesce(sum(v * id), 0) AS total, count(*) AS size FROM $.u) u""";

    /** Otherwise a crash of the primary calls for a new snapshot. */
    private static final String DURABLE = "--innodb-flush-log-at-trx-commit=1";

    private final Set<String> states = new HashSet<>();
    private final Set<String> answers = ConcurrentHashMap.newKeySet();
    private final Map<String, List<String>> extraColumns =
            new HashMap<>(Map.of("t", new ArrayList<>(), "u", new ArrayList<>()));
    private Random random;
    private Shop shop;
    private MysqlServer replica;
    private Transfers transfers;
    private Random others;
    private Path backups;
    private int names;
    private volatile boolean ended;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("mysql.seeds", 2)).map(seed -> seed + Long.getLong("mysql.first", 0));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerIsAStateOfMysqls(long seed, @TempDir Path folder) throws InterruptedException {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        others = new Random(~seed * 0x9E3779B97F4A7C15L);
        backups = folder;
        int version = 8 + (int) (seed % 2);
        CompletableFuture<MysqlServer> starting =
                CompletableFuture.supplyAsync(() -> new MysqlServer(version, DURABLE));
        try (MysqlServer first = MysqlServer.primary(version, DURABLE);
                MysqlServer second = starting.join();
                Shop followed = new Shop("seq" + seed, first)) {
            shop = followed;
            replica = second;
            step(
                    "CREATE TABLE clock (id int PRIMARY KEY, n int); INSERT INTO clock VALUES (1, 0)",
                    "CREATE TABLE t (id int PRIMARY KEY, code varchar(8), v int, note text)",
                    "CREATE TABLE u (id int, code varchar(8), v int, note text, PRIMARY KEY (code DESC, id))",
                    Transfers.TABLE,
                    "SET cte_max_recursion_depth = 100000",
                    fill("t", 1000, 40_000),
                    fill("u", 1000, 40_000));
            second.follow(first);
            shop.follow(second);
            run("CREATE MATERIALIZED VIEW " + shop.name + "_v AS " + STATE.replace("$", shop.name));
            run("CREATE MATERIALIZED VIEW %1$s_sum AS SELECT sum(balance), sum(turns) %% 2 AS odd FROM %1$s.accounts"
                    .formatted(shop.name));
            CompletableFuture<Void> reading = CompletableFuture.runAsync(
                    this::read, task -> Thread.ofPlatform().start(task));
            try (Transfers writer = new Transfers(shop, seed)) {
                transfers = writer;
                for (int step = Integer.getInteger("mysql.steps", 150); step > 0; step--) {
                    takeStep();
                    meddle();
                }
                compare();
            } finally {
                ended = true;
                reading.join();
            }
            assertThat(answers).hasSizeGreaterThan(3).isSubsetOf(states);
            assertThat(Shop.logged(".*(Taking a snapshot of source|Following source) " + shop.name + " .*"))
                    .as("no change was lost, doubled or unreadable")
                    .allMatch(line -> line.matches(
                            ".*because (it is new|an operator asked for one|the last snapshot had only just begun)"));
        }
    }

    private void read() {
        try (Connection session = Shop.freshet().connect(1)) {
            for (long last = 0; !ended; LockSupport.parkNanos(5_000_000)) {
                String answer = Shop.rows(session, "TABLE " + shop.name + "_v").getFirst();
                long clock = Long.parseLong(answer.substring(0, answer.indexOf('|')));
                assertThat(clock).isGreaterThanOrEqualTo(last);
                last = clock;
                answers.add(answer);
                assertThat(Shop.rows(session, "TABLE " + shop.name + "_sum")).containsExactly("0|0");
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Freshet's own statements and faults, which change nothing that MySQL has. */
    private void meddle() {
        TestCluster freshet = Shop.freshet();
        switch (others.nextInt(160)) {
            case 0 -> run("ALTER SOURCE " + shop.name + " RESYNC");
            case 1 -> {
                // The statement checks that the replica is read_only.
                replica.rows("SET GLOBAL read_only = ON");
                run("ALTER SOURCE %s SET (primary '%s', replicas '%s')"
                        .formatted(shop.name, shop.primary.url("shop"), replica.url("shop")));
            }
            case 2 -> {
                compare();
                freshet.freshet("backup", "--to", backups.resolve("backup" + System.nanoTime()))
                        .succeeded();
            }
            case 3 -> {
                String leader = freshet.leaderOf("controller");
                freshet.kill(leader);
                freshet.restart(leader);
            }
            case 4 -> {
                String leader = shop.leader();
                freshet.pause(leader);
                try {
                    TestCluster.await("another leads", () -> !shop.leader().equals(leader));
                } finally {
                    freshet.resume(leader);
                }
            }
            default -> {}
        }
    }

    private void takeStep() {
        int draw = random.nextInt(100);
        if (draw < 62) {
            step("BEGIN", writes(), "COMMIT");
        } else if (draw < 78) {
            writeOddly();
        } else if (draw < 86) {
            alter();
        } else if (draw < 93) {
            strike();
        } else {
            compare();
        }
    }

    private void writeOddly() {
        String id = "'x" + names++ + "'";
        switch (random.nextInt(10)) {
            case 0 -> step("SET binlog_transaction_compression = ON", "BEGIN", writes(), "COMMIT");
            case 1 -> step("SET binlog_row_image = MINIMAL", "BEGIN", writes(), "COMMIT");
            case 2 ->
                step("SET binlog_format = STATEMENT", "UPDATE t, clock SET v = v + 1, n = n + 1 WHERE t.id = 1500");
            case 3 -> step("SET gtid_next = 'AUTOMATIC:tag" + random.nextInt(2) + "'", "BEGIN", writes(), "COMMIT");
            case 4 -> step("BEGIN", writes(), "SAVEPOINT s", writes(), "ROLLBACK TO s", writes(), "COMMIT");
            case 5 -> step("XA START " + id, writes(), "XA END " + id, "XA COMMIT " + id + " ONE PHASE");
            case 6, 7 -> {
                step("XA START " + id, writes(), "XA END " + id, "XA PREPARE " + id);
                if (random.nextBoolean()) {
                    compare();
                    killCapture();
                }
                step((random.nextInt(3) == 0 ? "XA ROLLBACK " : "XA COMMIT ") + id);
            }
            default ->
                step(
                        "SET binlog_transaction_compression = " + random.nextBoolean(),
                        "BEGIN",
                        writes(),
                        "UPDATE " + table() + " SET v = v + 1 WHERE id % 2 = " + random.nextInt(2),
                        writes(),
                        "COMMIT");
        }
    }

    private void alter() {
        String table = table();
        List<String> extra = extraColumns.get(table);
        String name = "c" + names++;
        switch (random.nextInt(7)) {
            case 0 -> {
                step("ALTER TABLE %s ADD %s int DEFAULT %d%s"
                        .formatted(table, name, names, random.nextBoolean() ? " FIRST" : ""));
                extra.add(name);
            }
            case 1 ->
                step(extra.isEmpty() ? "FLUSH BINARY LOGS" : "ALTER TABLE " + table + " DROP " + extra.removeFirst());
            case 2 ->
                step("CREATE INDEX " + name + " ON " + table + " (v)", "ALTER TABLE " + table + " DROP INDEX " + name);
            case 3 -> {
                step("TRUNCATE shop." + table);
                step("SET cte_max_recursion_depth = 100000", fill(table, 1000, 20_000));
            }
            case 4 ->
                step(
                        "CREATE TABLE " + name + " LIKE " + table,
                        "INSERT INTO " + name + " SELECT * FROM " + table + " WHERE id % 7 > 0",
                        "RENAME TABLE %1$s TO old, %2$s TO %1$s".formatted(table, name),
                        "DROP TABLE old");
            case 5 -> {
                step("SET sql_mode = ''", "ALTER TABLE " + table + " MODIFY v tinyint");
                step("ALTER TABLE " + table + " MODIFY v int");
            }
            default ->
                step(
                        "CREATE TABLE " + name + " (PRIMARY KEY (id)) SELECT id, v FROM t WHERE id < 100",
                        "DROP TABLE " + name);
        }
    }

    private void strike() {
        switch (random.nextInt(7)) {
            case 0, 1 -> killCapture();
            case 2 -> {
                replica.kill();
                step("BEGIN", writes(), "COMMIT");
                replica.start();
            }
            case 3 -> {
                shop.primary.kill();
                shop.primary.start();
            }
            case 4 -> {
                replica.rows("STOP REPLICA SQL_THREAD");
                step("BEGIN", writes(), "COMMIT");
                alter();
                step("BEGIN", writes(), "COMMIT");
                replica.rows("START REPLICA");
            }
            default -> promote(random.nextBoolean());
        }
    }

    private void killCapture() {
        String leader = shop.leader();
        Shop.freshet().kill(leader);
        Shop.freshet().restart(leader);
    }

    private void promote(boolean crash) {
        MysqlServer old = shop.primary;
        transfers.whilePaused(() -> {
            old.rows("SET PERSIST read_only = ON");
            replica.catchUpWith(old);
            if (crash) {
                old.kill();
            }
            replica.promote();
            shop.primary = replica;
        });
        replica = old;
        step("BEGIN", writes(), "COMMIT");
        if (crash) {
            compare();
            old.start();
        }
        old.follow(shop.primary);
    }

    private void compare() {
        assertThat(shop.read("TABLE " + shop.name + "_v")).isEqualTo(shop.write(STATE.replace("$.", "")));
        transfers.whilePaused(() -> shop.assertSame("SELECT id, balance, turns FROM $.accounts"));
        extraColumns.forEach((table, extra) -> {
            String query = "SELECT id, code, v, note%s FROM $.%s ORDER BY id, code"
                    .formatted(
                            String.join(
                                    "",
                                    extra.stream().map(column -> ", " + column).toList()),
                            table);
            assertThat(shop.read(query).equals(shop.write(query.replace("$.", ""))))
                    .as(query)
                    .isTrue();
        });
    }

    private String writes() {
        StringBuilder sql = new StringBuilder("UPDATE clock SET n = n + 1");
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            String table = table();
            int id = random.nextBoolean() ? 1 + random.nextInt(20) : 1000 + random.nextInt(40_000);
            String code = List.of("a", "A", "á", "b ", "Z", "").get(random.nextInt(6));
            sql.append("; ")
                    .append(
                            switch (random.nextInt(5)) {
                                case 0 ->
                                    "REPLACE INTO %s (id, code, v, note) VALUES (%d, '%s', %d, 'ünï')"
                                            .formatted(table, id, code, random.nextInt(1000));
                                case 1 -> "DELETE FROM %s WHERE id BETWEEN %d AND %d".formatted(table, id, id + 2);
                                case 2 ->
                                    "UPDATE IGNORE %s SET id = id + 50000, code = '%s' WHERE id = %d"
                                            .formatted(table, code, id);
                                case 3 ->
                                    "UPDATE IGNORE %s SET code = upper(code), note = NULL WHERE id = %d"
                                            .formatted(table, id);
                                default ->
                                    "UPDATE %s SET v = %d WHERE id BETWEEN %d AND %d"
                                            .formatted(table, random.nextInt(1000), id, id + 5);
                            });
        }
        return sql.toString();
    }

    private String table() {
        return random.nextBoolean() ? "t" : "u";
    }

    private static String fill(String table, int from, int to) {
        return """
                INSERT INTO %s (id, code, v, note) WITH RECURSIVE s(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM s WHERE i < %d)
                SELECT i, elt(1 + i %% 4, 'a', 'B', 'ç', 'Z'), i %% 1000, hex(i * 7919) FROM s""".formatted(table, from, to);
    }

    /** The statements may change the view's tables only once. */
    private void step(String... statements) {
        shop.write(statements);
        states.addAll(shop.write(STATE.replace("$.", "")));
    }
}
