package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.freshet.e2e.TestCluster;
import io.freshet.testkit.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The same messages go to PostgreSQL and to a gateway, and the same messages must come back. */
class ProtocolTest {
    private static final String TABLE = "CREATE TABLE orders.wire (id integer PRIMARY KEY, note varchar(9))";
    private static final String INSERT = "INSERT INTO orders.wire VALUES ($1, 'new')";
    private static final String DUPLICATE = "INSERT INTO orders.wire VALUES (1)";
    private static final String SELECT = "SELECT * FROM orders.wire ORDER BY id";
    private static final String COPY = "COPY orders.wire FROM STDIN";

    private static String postgresUrl;

    private interface Script {
        void play(Wire wire) throws IOException;
    }

    @BeforeAll
    static void createTables() throws SQLException {
        try (Client postgres = new Client(PostgresServer.shared().newDatabase());
                Client freshet = Client.of(1)) {
            postgres.run("CREATE SCHEMA orders", TABLE);
            postgresUrl = PostgresServer.shared().jdbcUrl(postgres.value("SELECT current_database()"));
            freshet.run(TABLE);
        }
    }

    @TestFactory
    Stream<DynamicTest> simpleQueries() {
        return Stream.of(
                        List.of("", " ; ;", "SELECT 1; SELECT 'a' AS b, NULL", "SELECT", "SELECT $1"),
                        List.of("DELETE FROM orders.wire; " + DUPLICATE + "; " + DUPLICATE + "; SELECT 1"),
                        List.of("DELETE FROM orders.wire WHERE id = 2; SELECT 1 / 0", "SELECT 1; SELEC 2"),
                        List.of("DELETE FROM orders.wire WHERE id = 2; COMMIT; " + DUPLICATE),
                        List.of("DELETE FROM orders.wire WHERE id = 2; BEGIN; " + SELECT, "ROLLBACK"),
                        List.of("BEGIN; " + DUPLICATE + "; COMMIT", "SELECT 1", "COMMIT"),
                        List.of(DUPLICATE + "; BEGIN", "COMMIT", "ROLLBACK", "BEGIN", "BEGIN", "END"),
                        List.of(
                                "BEGIN READ ONLY",
                                DUPLICATE,
                                "ROLLBACK AND CHAIN",
                                "SHOW transaction_read_only",
                                "END"),
                        List.of(
                                "SAVEPOINT a",
                                "RELEASE a",
                                "ROLLBACK TO a",
                                "BEGIN",
                                "RELEASE a",
                                "ROLLBACK TO a",
                                "END"),
                        List.of(
                                "BEGIN; DELETE FROM orders.wire WHERE id = 2; SAVEPOINT a",
                                "INSERT INTO orders.wire VALUES (8); " + DUPLICATE,
                                "SELECT 1",
                                "RELEASE a",
                                "ROLLBACK TO SAVEPOINT a",
                                SELECT,
                                DUPLICATE + "; COMMIT",
                                "ROLLBACK TO a; INSERT INTO orders.wire VALUES (8, 'b')",
                                "COMMIT"),
                        List.of(
                                "BEGIN; SAVEPOINT a; TRUNCATE orders.wire; SAVEPOINT a; " + DUPLICATE,
                                "SAVEPOINT b; UPDATE orders.wire SET note = 'x'",
                                "ROLLBACK TO a",
                                SELECT,
                                "RELEASE a; " + DUPLICATE,
                                "ROLLBACK TO b",
                                "ROLLBACK TO a",
                                SELECT,
                                "UPDATE orders.wire SET id = 9 WHERE id = 1; END"),
                        List.of(
                                "BEGIN; SET my.x = 1; SAVEPOINT a; SET my.x = 2; SET TRANSACTION READ ONLY",
                                "DECLARE c CURSOR FOR " + SELECT,
                                "ROLLBACK TO a",
                                "SHOW my.x; DELETE FROM orders.wire",
                                "FETCH c",
                                "COMMIT"),
                        List.of(
                                "BEGIN; CREATE TABLE orders.kept (id integer PRIMARY KEY); SAVEPOINT a",
                                "CREATE TABLE orders.undone (id integer PRIMARY KEY); INSERT INTO orders.undone VALUES (1)",
                                "ROLLBACK TO a",
                                "INSERT INTO orders.kept VALUES (1); COMMIT",
                                "TABLE orders.undone",
                                "TABLE orders.kept"),
                        List.of(
                                "PREPARE p (integer) AS " + INSERT,
                                "PREPARE p AS SELECT 1",
                                "EXECUTE p (3 + 4); EXECUTE p ('8')",
                                "EXECUTE p (1)",
                                "EXECUTE p",
                                "EXECUTE p ('x')",
                                "DEALLOCATE p",
                                "EXECUTE p (9)"),
                        List.of(
                                "PREPARE q AS SELECT note, $2::timestamptz, $3::int[] FROM orders.wire WHERE id = $1",
                                "EXECUTE q (1, '2020-01-02', ARRAY[1])",
                                "PREPARE r AS TABLE orders.none",
                                "PREPARE r AS SELECT 1; EXECUTE r",
                                "DISCARD ALL",
                                "EXECUTE r"),
                        List.of("BEGIN", "SELECT 1", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "ABORT"),
                        List.of("SET my.x = 1", "SET my.x = 2; SELECT 1 / 0", "SHOW my.x", "SHOW nothing"),
                        List.of(
                                "BEGIN; SET LOCAL statement_timeout = 60000; SHOW statement_timeout; END; SHOW statement_timeout"),
                        List.of("SET statement_timeout = 50", "SELECT 1 WHERE pg_sleep(30) IS NULL", "RESET ALL"),
                        List.of(
                                "UPDATE orders.wire SET note = 'far too long'",
                                "UPDATE orders.wire SET note = 'ok' WHERE id > 1"),
                        List.of(
                                "INSERT INTO orders.wire SELECT id + 10, note FROM orders.wire",
                                "TRUNCATE orders.wire"),
                        List.of("DECLARE c CURSOR FOR " + SELECT, "FETCH c", "CLOSE c", "DEALLOCATE s", "DISCARD ALL"),
                        List.of(
                                "BEGIN; DECLARE c CURSOR FOR " + SELECT,
                                "FETCH 1 c; MOVE c; FETCH ALL c; FETCH c",
                                "END",
                                "FETCH c"),
                        List.of(
                                "DECLARE c BINARY CURSOR WITH HOLD FOR " + SELECT,
                                "FETCH 2 c",
                                "SELECT 1 / 0",
                                "FETCH c"),
                        List.of(
                                "COPY orders.wire (note) TO STDOUT (FORMAT binary, HEADER)",
                                "COPY (" + SELECT + ") TO STDOUT CSV HEADER"),
                        List.of(
                                SELECT + " DESC LIMIT 1 OFFSET 1",
                                SELECT + " LIMIT -1",
                                "SELECT count(*), max(note) FROM orders.wire"))
                .map(queries -> script(String.join(" / ", queries), wire -> {
                    for (String query : queries) {
                        wire.query(query).await("Z");
                    }
                }));
    }

    @TestFactory
    Stream<DynamicTest> extendedQueries() {
        return Stream.of(
                script(
                        "describe",
                        w -> w.parse("s", "SELECT note FROM orders.wire WHERE id = $1 AND note <> $2")
                                .describe('S', "s")
                                .parse("t", INSERT)
                                .describe('S', "t")
                                .sync()
                                .await("Z")),
                script(
                        "savepoints in a pipeline",
                        w -> w.run("BEGIN")
                                .run(INSERT, "7")
                                .run("SAVEPOINT a")
                                .run(INSERT, "8")
                                .run(INSERT, "1")
                                .run("RELEASE a")
                                .sync()
                                .run("ROLLBACK TO a")
                                .run(INSERT, "9")
                                .run("END")
                                .sync()
                                .await("ZZ")),
                script(
                        "PREPARE and Parse share their names",
                        w -> w.parse("s", INSERT)
                                .run("EXECUTE s (7)")
                                .run("PREPARE t AS " + SELECT)
                                .run("EXECUTE t")
                                .bind("", "t")
                                .execute("", 0)
                                .sync()
                                .await("Z")),
                script("empty", w -> w.run("").sync().sync().await("ZZ")),
                script(
                        "a batch",
                        w -> w.run(INSERT, "7")
                                .run(INSERT, "8")
                                .run(SELECT)
                                .run(INSERT, "9")
                                .sync()
                                .await("Z")),
                script(
                        "a failed write drops what follows it",
                        w -> w.run(INSERT, "7")
                                .run(DUPLICATE)
                                .run(INSERT, "8")
                                .parse("s", SELECT)
                                .sync()
                                .bind("", "s")
                                .sync()
                                .await("ZZ")),
                script(
                        "the earlier error wins",
                        w -> w.run(DUPLICATE).run(INSERT, "seven").sync().await("Z")),
                script(
                        "a later error undoes writes",
                        w -> w.run(INSERT, "7").run(INSERT, "seven").sync().await("Z")),
                script(
                        "a block in one piece",
                        w -> w.run("BEGIN")
                                .run(INSERT, "7")
                                .run(INSERT, "8")
                                .run("COMMIT")
                                .run(INSERT, "9")
                                .sync()
                                .await("Z")),
                script(
                        "a failed block",
                        w -> w.run("BEGIN")
                                .run(INSERT, "7")
                                .run(DUPLICATE)
                                .run("COMMIT")
                                .sync()
                                .run(SELECT)
                                .sync()
                                .run("COMMIT")
                                .sync()
                                .await("ZZZ")),
                script(
                        "pipelined transactions",
                        w -> w.run(INSERT, "7")
                                .sync()
                                .run(DUPLICATE)
                                .sync()
                                .run(INSERT, "8")
                                .sync()
                                .await("ZZZ")),
                script(
                        "flush",
                        w -> w.run(INSERT, "7")
                                .add('H')
                                .await("C")
                                .run(DUPLICATE)
                                .add('H')
                                .await("E")
                                .sync()
                                .await("Z")),
                script(
                        "row limits",
                        w -> w.parse("", SELECT)
                                .bind("p", "")
                                .execute("p", 2)
                                .execute("p", 1)
                                .execute("p", 1)
                                .execute("p", 0)
                                .sync()
                                .execute("p", 1)
                                .sync()
                                .await("ZZ")),
                script(
                        "a portal outlives a Sync in a block",
                        w -> w.run("BEGIN")
                                .parse("", SELECT)
                                .bind("p", "")
                                .execute("p", 1)
                                .sync()
                                .run(INSERT, "7")
                                .execute("p", 0)
                                .add('C', "Pp")
                                .run("END")
                                .sync()
                                .await("ZZ")),
                script(
                        "a write runs once",
                        w -> w.run(INSERT, "7").execute("", 0).sync().await("Z")),
                script(
                        "bad names and counts",
                        w -> w.parse("s", INSERT)
                                .parse("s", INSERT)
                                .sync()
                                .bind("", "s")
                                .sync()
                                .describe('S', "t")
                                .sync()
                                .add('C', "St")
                                .parse("", "SELECT 1; SELECT 2")
                                .sync()
                                .await("ZZZZ")),
                script(
                        "a cursor is a portal",
                        w -> w.query("BEGIN; DECLARE c CURSOR FOR " + SELECT)
                                .describe('P', "c")
                                .execute("c", 1)
                                .run("FETCH 5 FROM c")
                                .run("END")
                                .sync()
                                .await("ZZ")),
                script(
                        "copy",
                        w -> w.query(COPY)
                                .await("G")
                                .copyData("7\ts")
                                .copyData("even\n8\t\\N\n")
                                .add('c')
                                .await("Z")),
                script(
                        "a Parse after a failed write is skipped",
                        w -> w.run("SELECT 'earlier'")
                                .sync()
                                .run(DUPLICATE)
                                .parse("", "SELECT 'later'")
                                .sync()
                                .await("ZZ")
                                .bind("", "")
                                .execute("", 0)
                                .sync()
                                .await("Z")),
                script(
                        "a Parse that fails after a failed write leaves the statement",
                        w -> w.run(INSERT, "7")
                                .run(DUPLICATE)
                                .parse("", "SELEC")
                                .sync()
                                .await("Z")
                                .describe('S', "")
                                .sync()
                                .await("Z")),
                script(
                        "a Close after a failed write is skipped",
                        w -> w.query("DECLARE held CURSOR WITH HOLD FOR " + SELECT)
                                .await("Z")
                                .run(DUPLICATE)
                                .add('C', "Pheld")
                                .sync()
                                .query("FETCH held")
                                .await("ZZ")),
                script(
                        "a Query after a failed write is skipped",
                        w -> w.run(DUPLICATE)
                                .query("SELECT 'skipped'")
                                .sync()
                                .query("SELECT 'run'")
                                .awaitRow("run")),
                script(
                        "a Query after a write runs",
                        w -> w.query("BEGIN").run(INSERT, "7").query("COMMIT").await("ZZ")),
                script(
                        "a portal reads what there was at its Bind",
                        w -> w.query("BEGIN")
                                .parse("all", SELECT)
                                .bind("early", "all")
                                .run(INSERT, "7")
                                .bind("late", "all")
                                .run(INSERT, "8")
                                .execute("early", 0)
                                .execute("late", 1)
                                .execute("late", 0)
                                .sync()
                                .query("COMMIT")
                                .await("ZZZ")),
                script(
                        "a portal fails when it is executed",
                        w -> w.query("BEGIN")
                                .parse("bad", "SELECT 1 / (id - 1) FROM orders.wire ORDER BY 1")
                                .bind("p", "bad")
                                .run("SELECT 2")
                                .execute("p", 0)
                                .sync()
                                .query("ROLLBACK")
                                .await("ZZZ")),
                script(
                        "copy, extended",
                        w -> w.run(COPY)
                                .sync()
                                .await("G")
                                .copyData("7\tx\n")
                                .add('c')
                                .sync()
                                .await("Z")),
                script(
                        "copy given up",
                        w -> w.query(COPY)
                                .await("G")
                                .copyData("7\tx\n")
                                .add('f', "no")
                                .await("Z")),
                script(
                        "copy of a bad row",
                        w -> w.query(COPY)
                                .await("G")
                                .copyData("7\tx\n1\tx\n")
                                .add('c')
                                .await("Z")));
    }

    private static DynamicTest script(String name, Script script) {
        return dynamicTest(name, () -> {
            Properties credentials = new Properties();
            credentials.setProperty("user", TestCluster.shared().gateway(1).user());
            credentials.setProperty("password", TestCluster.shared().gateway(1).password());
            String gateway = "jdbc:postgresql://" + TestCluster.shared().gateway(1) + "/freshet";
            assertThat(String.join("\n", play(script, gateway, credentials)))
                    .isEqualTo(String.join("\n", play(script, postgresUrl, new Properties())));
        });
    }

    private static List<String> play(Script script, String url, Properties credentials) throws Exception {
        try (Wire wire = new Wire(url, credentials)) {
            wire.query("TRUNCATE orders.wire; INSERT INTO orders.wire VALUES (1, 'a'), (2, 'b'), (3, NULL)")
                    .await("Z");
            script.play(wire);
            return wire.query(SELECT).await("Z").transcript();
        }
    }
}
