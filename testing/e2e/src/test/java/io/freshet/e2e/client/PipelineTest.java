package io.freshet.e2e.client;

import static io.freshet.e2e.client.WireScripts.DUPLICATE;
import static io.freshet.e2e.client.WireScripts.INSERT;
import static io.freshet.e2e.client.WireScripts.SELECT;
import static io.freshet.e2e.client.WireScripts.script;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A gateway sends writes on in batches, so it learns of an error late. Clients must not be able to tell. */
class PipelineTest {
    @TestFactory
    Stream<DynamicTest> pipelines() {
        return Stream.of(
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
                                .await("ZZZ")));
    }
}
