package io.freshet.e2e.client;

import static io.freshet.e2e.client.WireScripts.COPY;
import static io.freshet.e2e.client.WireScripts.DUPLICATE;
import static io.freshet.e2e.client.WireScripts.INSERT;
import static io.freshet.e2e.client.WireScripts.SELECT;
import static io.freshet.e2e.client.WireScripts.script;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The same messages go to PostgreSQL and to a gateway, and the same messages must come back. */
class ProtocolTest {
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
                                "COMMIT AND CHAIN",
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
                        List.of("SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 2"),
                        List.of("PREPARE p AS SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE", "ROLLBACK"),
                        List.of("BEGIN READ ONLY; CLOSE ALL", "SET TRANSACTION READ WRITE", "ROLLBACK"),
                        List.of("SET LOCAL my.x = 1", "SET TRANSACTION READ ONLY", "SET LOCAL my.x = 1; SHOW my.x"),
                        List.of(
                                "SET my.y = 1; DISCARD ALL",
                                "SET my.y = 2; DECLARE c CURSOR FOR SELECT 1",
                                "SHOW my.y"),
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
                        "a write's tag counts the rows of each Execute",
                        w -> w.run("UPDATE orders.wire SET note = 'x' RETURNING note")
                                .execute("", 0)
                                .run("INSERT INTO orders.wire SELECT id + 10 FROM orders.wire RETURNING note")
                                .execute("", 0)
                                .parse("", "DELETE FROM orders.wire WHERE id < 10 RETURNING note")
                                .bind("", "")
                                .execute("", 2)
                                .execute("", 2)
                                .execute("", 2)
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
                script(
                        "DISCARD ALL stands though a later message fails",
                        w -> w.query("SET statement_timeout = 60000")
                                .await("Z")
                                .run("DISCARD ALL")
                                .run("TABLE orders.none")
                                .sync()
                                .run("SELECT current_setting('statement_timeout') = '1min'")
                                .sync()
                                .await("ZZ")),
                script(
                        "a pipeline is a block from its second statement on",
                        w -> w.run("SHOW transaction_isolation")
                                .run("DISCARD ALL")
                                .sync()
                                .run("DECLARE c CURSOR FOR SELECT 1")
                                .run("FETCH c")
                                .sync()
                                .run("SET my.x = 1")
                                .run("DECLARE c CURSOR FOR SELECT 1")
                                .sync()
                                .await("ZZZ")),
                script(
                        "a query that is only parsed fixes the modes",
                        w -> w.run("BEGIN")
                                .parse("s", SELECT)
                                .run("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
                                .sync()
                                .run("END")
                                .sync()
                                .await("ZZ")),
                script(
                        "a failed block binds nothing, and describes no rows",
                        w -> w.parse("s", SELECT)
                                .run("BEGIN")
                                .run(DUPLICATE)
                                .sync()
                                .run("")
                                .sync()
                                .describe('S', "s")
                                .sync()
                                .run("END")
                                .sync()
                                .await("ZZZZ")),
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
}
