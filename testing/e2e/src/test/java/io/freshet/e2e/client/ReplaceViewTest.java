package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Frontier;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.postgresql.copy.CopyOut;

class ReplaceViewTest {
    private Client admin;
    private Client reader;
    private String view;
    private String table;

    @BeforeEach
    void createViews(TestInfo test) throws SQLException {
        admin = Client.of(1);
        reader = Client.of(2);
        view = "rep_" + Integer.toHexString(test.getDisplayName().hashCode());
        table = "orders." + view;
        run("CREATE TABLE @t (id int PRIMARY KEY, n int)");
        admin.write(sql("INSERT INTO @t VALUES (1, 1), (2, 2), (3, 3)"));
        run("CREATE MATERIALIZED VIEW @v AS SELECT id, n FROM @t WHERE n < 3");
        run("CREATE MATERIALIZED VIEW @v_sum AS SELECT sum(n) FROM @v");
        reader.run(sql("SELECT * FROM @v, @v_sum"));
    }

    @AfterEach
    void disconnect() throws SQLException {
        admin.close();
        reader.close();
    }

    private String sql(String text) {
        return text.replace("@t", table).replace("@v", view);
    }

    private void run(String text) throws SQLException {
        admin.run(sql(text));
    }

    private void replace(String query) throws SQLException {
        run("CREATE OR REPLACE MATERIALIZED VIEW @v AS " + query);
    }

    private CopyOut subscribe(Client client, String what) throws SQLException {
        return client.driver().getCopyAPI().copyOut(sql("COPY (SUBSCRIBE " + what + ") TO STDOUT"));
    }

    private void forEachOf300(String statement) throws SQLException {
        run(IntStream.range(0, 300)
                .mapToObj(statement::formatted)
                .collect(Collectors.joining("; ", "BEGIN; ", "; COMMIT")));
    }

    @Test
    void oneTransactionRestatesHundredsOfViews() throws SQLException {
        forEachOf300("CREATE MATERIALIZED VIEW @v_%d AS SELECT 1 AS n");
        try {
            assertThatCode(() -> forEachOf300("CREATE OR REPLACE MATERIALIZED VIEW @v_%d AS SELECT 1 AS n"))
                    .doesNotThrowAnyException();
        } finally {
            forEachOf300("DROP MATERIALIZED VIEW @v_%d");
        }
    }

    /** The lines of the next frontier that changes a row, each as its diff and values. */
    private static List<String> nextChanges(CopyOut stream) throws SQLException {
        List<String> changes = new ArrayList<>();
        while (true) {
            String line = new String(stream.readFromCopy(), StandardCharsets.UTF_8)
                    .stripTrailing()
                    .split("\t", 2)[1];
            if (!line.startsWith("0")) {
                changes.add(line.replace('\t', '|'));
            } else if (!changes.isEmpty()) {
                return changes;
            }
        }
    }

    private static void assertFails(ThrowingCallable action, String state) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }

    @Test
    void subscribersOfTheViewAndOfItsDependentGetTheDifference() throws SQLException {
        try (Client second = Client.of(1)) {
            CopyOut rows = subscribe(reader, "@v");
            CopyOut sum = subscribe(second, "@v_sum");
            assertThat(nextChanges(rows)).containsExactlyInAnyOrder("1|1|1", "1|2|2");
            assertThat(nextChanges(sum)).containsExactly("1|3");

            replace("SELECT id, n FROM @t WHERE n > 1");

            assertThat(admin.value(sql("SELECT * FROM @v_sum"))).isEqualTo("5");
            assertThat(nextChanges(rows)).containsExactlyInAnyOrder("-1|1|1", "1|3|3");
            assertThat(nextChanges(sum)).containsExactlyInAnyOrder("-1|3", "1|5");
            run("INSERT INTO @t VALUES (4, 4)");
            assertThat(nextChanges(rows)).containsExactly("1|4|4");
        }
    }

    @Test
    void aTransactionThatBeganEarlierKeepsTheOldDefinitions() throws SQLException {
        reader.run("BEGIN READ ONLY");
        assertThat(reader.rows(sql("SELECT * FROM @v ORDER BY id"))).containsExactly("1|1", "2|2");

        replace("SELECT 'new' AS label, n FROM @t");

        assertThat(reader.value(sql("SELECT * FROM @v_sum"))).isEqualTo("3");
        assertThat(reader.rows(sql("SELECT id FROM @v ORDER BY id"))).containsExactly("1", "2");
        reader.run("COMMIT", "BEGIN READ ONLY");
        assertThat(reader.value(sql("SELECT * FROM @v_sum"))).isEqualTo("6");
        assertThat(reader.value(sql("SELECT DISTINCT label FROM @v"))).isEqualTo("new");
    }

    @Test
    void transactionsNeverFailOrMixDefinitionsWhileTheViewIsReplacedUnderWrites() throws Exception {
        CompletableFuture<Void> replacing = CompletableFuture.runAsync(() -> {
            try {
                for (int factor = 2; factor < 7; factor++) {
                    run("UPDATE @t SET n = n + 1");
                    replace("SELECT id, n * " + factor + " AS n FROM @t");
                }
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
        Frontier last = Frontier.EMPTY;
        while (!replacing.isDone()) {
            reader.run("BEGIN READ ONLY");
            assertThat(reader.value(sql("SELECT sum(n) FROM @v"))).isEqualTo(reader.value(sql("SELECT * FROM @v_sum")));
            reader.run("COMMIT", sql("SELECT * FROM @v"));
            Frontier now = Frontier.parse(reader.reported("freshet.frontier"));
            assertThat(now.covers(last)).isTrue();
            last = now;
        }
        replacing.join();
        assertThat(reader.value(sql("SELECT * FROM @v_sum"))).isEqualTo("126");
    }

    @Test
    void aFrontierResumesAcrossTheSwitchUnlessBothDefinitionsPublishedIt() throws SQLException {
        admin.run(sql("SELECT * FROM @v"));
        String earlier = admin.reported("freshet.frontier");
        String last = admin.write(sql("INSERT INTO @t VALUES (0, 0)"));
        run("SELECT * FROM @v");
        replace("SELECT id, n FROM @t WHERE n <> 1");

        assertFails(() -> nextChanges(subscribe(admin, "@v AFTER '" + last + "'")), "72000");
        assertThat(nextChanges(subscribe(reader, "@v AFTER '" + earlier + "'")))
                .containsExactlyInAnyOrder("1|0|0", "-1|1|1", "1|3|3");
    }

    @Test
    void otherSourcesAndColumnsCarryTheGrantsIndexesAndDependentsAlong() throws SQLException {
        run("CREATE TABLE shipments.@v (id int PRIMARY KEY, weight int)");
        run("INSERT INTO shipments.@v VALUES (3, 30)");
        run(
                "CREATE ROLE @v LOGIN PASSWORD 'secret'; GRANT SELECT ON @v_sum TO @v; CREATE INDEX ON @v (n); CREATE INDEX ON @v (id)");
        CopyOut rows = subscribe(reader, "@v");
        nextChanges(rows);

        replace("SELECT weight, n FROM @t JOIN shipments.@v USING (id)");

        assertFails(() -> nextChanges(rows), "72000");
        try (Client dispatcher = Client.as(view, "secret")) {
            assertThat(dispatcher.value(sql("SELECT * FROM @v_sum"))).isEqualTo("3");
            assertThat(Frontier.parse(dispatcher.reported("freshet.frontier")).sources())
                    .containsExactly("orders", "shipments");
        }
        assertThat(admin.error(sql("DROP INDEX @v_id_idx"))).isEqualTo("42704");
        run("DROP INDEX @v_n_idx");
    }

    @Test
    void whatADependentCannotFollowIsRefusedUnlessItIsReplacedToo() throws SQLException {
        String replace = "CREATE OR REPLACE MATERIALIZED VIEW @v AS ";
        assertThat(admin.error(sql(replace + "SELECT id FROM @t"))).isEqualTo("2BP01");
        assertThat(admin.error(sql(replace + "SELECT id, n::text FROM @t"))).isEqualTo("0A000");
        assertThat(admin.error(sql(replace + "SELECT 1 AS id, sum::int AS n FROM @v_sum")))
                .isEqualTo("42P17");

        run("BEGIN");
        run("CREATE OR REPLACE MATERIALIZED VIEW @v_sum AS SELECT count(*) AS sum FROM @v");
        replace("SELECT id, n * 10 AS tens FROM @t");
        run("CREATE OR REPLACE MATERIALIZED VIEW @v_sum AS SELECT sum(tens) FROM @v");
        assertThat(admin.value(sql("SELECT * FROM @v_sum"))).isEqualTo("60");
        assertThat(reader.value(sql("SELECT * FROM @v_sum"))).isEqualTo("3");
        run("COMMIT");

        assertThat(reader.value(sql("SELECT * FROM @v_sum"))).isEqualTo("60");
        run("DROP TABLE @t CASCADE");
        assertThat(reader.error(sql("SELECT * FROM @v"))).isEqualTo("42P01");
    }

    @Test
    void aReplacementThatIsGivenUpLeavesTheViewAsItWas() throws SQLException {
        run("SET statement_timeout = '100ms'");
        String slow = "SELECT count(*)::int AS id, 1 AS n FROM generate_series(1, 20000000) g, @t WHERE g % 7 = n";

        String state = admin.error(sql("CREATE OR REPLACE MATERIALIZED VIEW @v AS " + slow));

        assertThat(state).isIn("57014", "40003");
        assertThat(reader.rows(sql("SELECT * FROM @v ORDER BY id"))).containsExactly("1|1", "2|2");
    }
}
