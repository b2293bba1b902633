package io.freshet.e2e.client;

import static io.freshet.e2e.client.WireScripts.INSERT;
import static io.freshet.e2e.client.WireScripts.SELECT;
import static io.freshet.e2e.client.WireScripts.script;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The short path for prepared writes answers as the ordinary one does. */
class PreparedCommitsTest {
    private static final String TAKEN = "freshet_gateway_prepared_commits_total";

    /** The driver prepares a statement at its fifth run. */
    private static final int RUNS = 20;

    @TestFactory
    Stream<DynamicTest> asInPostgres() {
        return Stream.of(
                script("one", wire -> inserts(prepared(wire), "7").await("Z")),
                script("several", wire -> inserts(prepared(wire), "7", "8", "9").await("Z")),
                script(
                        "the only one fails",
                        wire -> inserts(prepared(wire), "1").await("Z")),
                script(
                        "the middle one fails",
                        wire -> inserts(prepared(wire), "7", "1", "9").await("Z")),
                script(
                        "the last one fails",
                        wire -> inserts(prepared(wire), "7", "7").await("Z")),
                script("a bad value", wire -> inserts(prepared(wire), "7", "x").await("Z")),
                script(
                        "a bad value after a failure",
                        wire -> inserts(prepared(wire), "1", "x").await("Z")),
                script(
                        "too few values",
                        wire -> prepared(wire)
                                .bind("", "i")
                                .execute("", 0)
                                .sync()
                                .await("Z")),
                script(
                        "a pipeline",
                        wire -> inserts(inserts(inserts(prepared(wire), "7"), "7"), "8")
                                .query(SELECT)
                                .await("ZZZZ")),
                script("a long pipeline with failures", wire -> {
                    prepared(wire);
                    for (int i = 0; i < 300; i++) {
                        inserts(wire, i % 41 == 40 ? "x" : "" + (100 + i), "" + (i % 29 == 3 ? 99 + i : 1000 + i));
                    }
                    wire.query(SELECT).await("Z".repeat(301));
                }),
                script("a pipeline that prepares, opens a block and rolls it back", wire -> {
                    inserts(inserts(inserts(wire.parse("i", INSERT), "7"), "8"), "9")
                            .query("BEGIN");
                    inserts(inserts(wire, "10"), "11").query("ROLLBACK");
                    inserts(inserts(wire, "11"), "12").query(SELECT).await("Z".repeat(10));
                }),
                script(
                        "a pipeline whose last transaction has no Sync yet",
                        wire -> inserts(inserts(prepared(wire), "7"), "8")
                                .bind("", "i", "9")
                                .execute("", 0)
                                .await("ZZ")
                                .bind("", "i", "7")
                                .execute("", 0)
                                .sync()
                                .await("Z")),
                script(
                        "described",
                        wire -> prepared(wire)
                                .bind("", "i", "7")
                                .describe('P', "")
                                .execute("", 1)
                                .bind("", "i", "7")
                                .describe('P', "")
                                .execute("", 0)
                                .sync()
                                .await("Z")),
                script(
                        "in a block",
                        wire -> inserts(prepared(wire).query("BEGIN").await("Z"), "7")
                                .await("Z")
                                .query("ROLLBACK")
                                .await("Z")),
                script(
                        "read only",
                        wire -> inserts(
                                        prepared(wire)
                                                .query("SET default_transaction_read_only = on")
                                                .await("Z"),
                                        "7")
                                .await("Z")));
    }

    @Test
    void privilegesAndMigrationsApplyToIt() throws Exception {
        try (Client owner = Client.of(1)) {
            owner.run(
                    "CREATE TABLE orders.quick (id int PRIMARY KEY)",
                    "CREATE ROLE quick LOGIN PASSWORD 'quick'",
                    "GRANT INSERT ON orders.quick TO quick");
            long before = MovingSessionsTest.counter(2, TAKEN);
            try (Client client = Client.as("quick", "quick");
                    PreparedStatement insert = client.jdbc().prepareStatement("INSERT INTO orders.quick VALUES (?)")) {
                for (int id = 0; id < 2 * RUNS; id++) {
                    if (id == RUNS) {
                        owner.run("ALTER TABLE orders.quick ADD n int NOT NULL DEFAULT 1");
                    }
                    insert.setInt(1, id);
                    assertThat(insert.executeUpdate()).isOne();
                }
                assertThat(MovingSessionsTest.counter(2, TAKEN) - before).isGreaterThanOrEqualTo(RUNS);
                SQLException duplicate = catchThrowableOfType(SQLException.class, insert::executeUpdate);
                assertThat(duplicate.getSQLState()).isEqualTo("23505");
                assertThat(duplicate.getMessage()).doesNotContain("Detail");

                owner.run("REVOKE INSERT ON orders.quick FROM quick");
                insert.setInt(1, -1);
                assertThat(catchThrowableOfType(SQLException.class, insert::executeUpdate)
                                .getSQLState())
                        .isEqualTo("42501");
            }
            assertThat(owner.value("SELECT sum(n) FROM orders.quick")).isEqualTo(String.valueOf(2 * RUNS));
        }
    }

    private static Wire prepared(Wire wire) throws IOException {
        return wire.parse("i", INSERT).sync().await("Z");
    }

    private static Wire inserts(Wire wire, String... ids) {
        for (String id : ids) {
            wire.bind("", "i", id).execute("", 0);
        }
        return wire.sync();
    }
}
