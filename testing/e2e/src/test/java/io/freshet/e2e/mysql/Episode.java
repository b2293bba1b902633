package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static io.freshet.e2e.mysql.Spelling.draw;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * One source's life on a pair of servers, with drawn tables. Every answer of a view that is read throughout must be a state that a session
 * of the primary's saw, and every fresh read must have the primary's rows. The source may stop only after commits have been erased.
 */
final class Episode implements AutoCloseable {
    static final List<String> KEYS = List.of(
            "id",
            "word, id",
            "word(6), id DESC",
            "note(8), id",
            "kind, id",
            "flags DESC, id",
            "kind, word(7), flags, id");

    /** In latin1 the second has the bytes that another name has in UTF-8. */
    private static final List<String> TABLES = List.of("t", "cafÃ©");

    private static final List<String> COLLATIONS = List.of(
            "utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_general_ci", "utf8mb4_bin", "latin1_swedish_ci");
    private static final String STATE = "SELECT count(*), coalesce(sum(v * id), 0) AS total FROM $.t";

    final Shop shop;
    final Random random;
    MysqlServer replica;
    boolean listsReplica;

    /** Whether commits that Freshet may have taken have been erased since it was last told to accept that. */
    boolean hasErased;

    private final Set<String> states = new HashSet<>();
    private final Set<String> answers = ConcurrentHashMap.newKeySet();
    private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
    private volatile boolean ended;
    private int ids = 100_000;

    Episode(String name, Pair servers, Random random) {
        servers.renew();
        this.shop = new Shop(name, servers.first());
        this.replica = servers.second();
        this.random = random;
    }

    /** @param rows of the first table, whose key is given */
    void begin(String key, int rows, boolean withReplica) {
        shop.write("SET GLOBAL binlog_transaction_compression = " + random.nextBoolean());
        create(TABLES.getFirst(), key, rows);
        create(TABLES.getLast(), draw(KEYS, random), 60);
        replica.catchUpWith(shop.primary);
        listsReplica = withReplica;
        shop.follow(withReplica ? new MysqlServer[] {replica} : new MysqlServer[0]);
        run("CREATE MATERIALIZED VIEW " + shop.name + "_v AS " + STATE.replace("$", shop.name));
        reading = CompletableFuture.runAsync(
                this::read, task -> Thread.ofPlatform().start(task));
        compare();
    }

    /** Writes or DDL, and then a comparison. */
    void step() {
        if (random.nextBoolean()) {
            alter();
        }
        write();
        compare();
    }

    void write() {
        String table = "`" + draw(TABLES, random) + "`";
        int id = random.nextInt(60);
        commit(
                "SET gtid_next = 'AUTOMATIC" + draw(List.of("", "", ":jobs"), random) + "'; BEGIN",
                insert(),
                insert().replace("INTO t", "INTO " + table),
                "UPDATE %s SET v = v + 1, state = 'moving' WHERE id BETWEEN %d AND %d".formatted(table, id, id + 3),
                "DELETE FROM %s WHERE id = %d".formatted(table, random.nextInt(60)),
                "COMMIT");
    }

    /** A statement that adds a row to {@code t}, whatever rows that has. */
    String insert() {
        return "INSERT INTO t VALUES (%d, 'Straße', 'Strasse', 'van', %d, 'idle', 1)"
                .formatted(++ids, random.nextInt(8));
    }

    /** Runs statements on the primary, which change {@code t} only once. */
    void commit(String... statements) {
        shop.write(statements);
        noteState();
    }

    void noteState() {
        if (!shop.primary
                .rows("SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'shop' AND TABLE_NAME = 't'")
                .isEmpty()) {
            states.addAll(shop.primary.rows(STATE.replace("$", "shop")));
        }
    }

    /** Waits until each table can be read. */
    void compare() {
        for (String table : TABLES) {
            TestCluster.await("a read of " + table, () -> {
                if (shop.status("state").equals("stopped")) {
                    assertThat(hasErased).as(shop.status("waiting_for")).isTrue();
                    run("ALTER SOURCE " + shop.name + " RESYNC");
                    TestCluster.await("it goes on", () -> !shop.status("state").equals("stopped"));
                }
                return isAnsweredRightly(table);
            });
        }
    }

    /** Returns false if a fresh read is not answered within a second, and fails if its rows are not the primary's. */
    boolean isAnsweredRightly(String table) {
        String query = "SELECT id, word, note, kind, flags, state, v FROM %s.%s ORDER BY id";
        Optional<List<String>> got = attempt(query.formatted(shop.name, '"' + table + '"'));
        got.ifPresent(rows -> {
            List<String> right = shop.write(query.formatted("shop", '`' + table + '`'));
            assertThat(without(rows, right))
                    .as("rows of %s that MySQL lacks", table)
                    .isEmpty();
            assertThat(without(right, rows))
                    .as("rows of %s that Freshet lacks", table)
                    .isEmpty();
            assertThat(rows.size()).isEqualTo(right.size());
        });
        return got.isPresent();
    }

    /** Makes the replica the primary. The old one is no longer in touch with it. */
    void promote() {
        MysqlServer old = shop.primary;
        replica.promote();
        shop.primary = replica;
        replica = old;
        noteState();
        if (!listsReplica) {
            run("ALTER SOURCE %s SET (primary '%s')".formatted(shop.name, shop.primary.url("shop")));
        }
    }

    void end() {
        ended = true;
        reading.join();
        assertThat(answers).isSubsetOf(states);
    }

    @Override
    public void close() {
        ended = true;
        shop.close();
    }

    private void alter() {
        String table = draw(TABLES, random);
        switch (random.nextInt(7)) {
            case 0 -> send("TRUNCATE $" + table);
            case 1 -> send("ALTER TABLE $" + table + " TRUNCATE PARTITION " + draw(List.of("low", "high"), random));
            case 2 ->
                send("ALTER TABLE $%s DROP INDEX by_v , ADD INDEX by_v (v) , MODIFY state enum(%s)"
                        .formatted(table, draw(List.of("'moving','idle'", "'new','idle','moving'"), random)));
            case 3 -> send("ALTER TABLE $" + table + " DROP INDEX by_v , ADD INDEX by_v (v)");
            case 4 -> {
                shop.write("CREATE TABLE next LIKE `%1$s`; INSERT INTO next SELECT * FROM `%1$s` WHERE id %% 3 > 0"
                        .formatted(table));
                send("RENAME TABLE $%1$s TO $old , $next TO $%1$s".formatted(table));
                send("DROP TABLE $old");
            }
            case 5 -> {
                send("DROP TABLE $" + table);
                create(table, draw(KEYS, random), 60);
            }
            default -> {
                send("DROP DATABASE shop");
                shop.primary.rows("CREATE DATABASE shop");
                TABLES.forEach(each -> create(each, draw(KEYS, random), 60));
            }
        }
    }

    private void send(String statement) {
        shop.primary.rows(Spelling.of(statement, random));
        noteState();
    }

    private void create(String table, String key, int rows) {
        commit("""
                CREATE TABLE `%1$s` (id int, word varchar(30) COLLATE %2$s, note text COLLATE %2$s, kind enum('van', 'ship', 'plane'),
                  flags set(%3$s, 'cold', 'bulk'), state enum('idle', 'moving'), v int, PRIMARY KEY (%4$s), KEY by_v (v))
                PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (30), PARTITION high VALUES LESS THAN MAXVALUE)""".formatted(
                        table,
                        rows > 1000 ? COLLATIONS.getFirst() : draw(COLLATIONS, random),
                        !key.contains("flags") && random.nextInt(12) == 0 ? "''" : "'dry'",
                        key));
        commit("SET cte_max_recursion_depth = 100000", """
                INSERT INTO `%s` WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < %d),
                  w AS (SELECT i, concat(elt(1 + crc32(i) %% 2, 'Straße ', 'Strasse '), 100 + crc32(-i) %% 900) AS word FROM s)
                SELECT i, word, word, 1 + i %% 3, i %% 8, 1 + i %% 2, %d FROM w""".formatted(table, rows, random.nextInt(1000)));
    }

    private void read() {
        while (!ended) {
            attempt("TABLE " + shop.name + "_v").ifPresent(answers::addAll);
            LockSupport.parkNanos(30_000_000);
        }
    }

    /** Empty if it has to wait, or its table is being replaced. */
    private static Optional<List<String>> attempt(String query) {
        try (Connection session = Shop.freshet().connect(1)) {
            return Optional.of(Shop.rows(session, "SET statement_timeout = 1000", query));
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isIn("57014", "57P03", "55000", "42P01", "40001");
            return Optional.empty();
        }
    }

    /** The first few. */
    private static List<String> without(List<String> rows, List<String> others) {
        Set<String> known = new HashSet<>(others);
        return rows.stream().filter(row -> !known.contains(row)).limit(5).toList();
    }
}
