package io.freshet.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.state.TestOverflow;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.io.InputStream;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Keeps the views of {@code views/big-steps.txt} through steps of 100,000 changes and more, at the sizes of production, once in
 * memory and once mostly in files. After each step they must agree with PostgreSQL.
 */
class BigStepsTest {
    private static final String TABLES = """
            CREATE TABLE s.n (id bigint PRIMARY KEY, p bigint NOT NULL, g int NOT NULL, v int, s text NOT NULL);
            CREATE TABLE s.d (g int PRIMARY KEY, w int, t text);
            CREATE TABLE s.e (id bigint PRIMARY KEY, a bigint NOT NULL, b bigint NOT NULL);""";

    /** The table n is a tree in which half of the rows share one g, and e is a graph with cycles. */
    private static final List<String> STEPS = List.of("""
            INSERT INTO s.n SELECT i, i / 2, CASE WHEN i % 2 = 0 THEN 1 ELSE i % 3001 END, nullif(i * 613 % 9001, 7), 'x' || i % 5003
                FROM generate_series(1::bigint, 100000) i;
            INSERT INTO s.d SELECT i, i * 7 % 9001, 't' || i % 50 FROM generate_series(1, 2500) i;
            INSERT INTO s.e SELECT i, i * 7919 % 10007, i * i % 10009 FROM generate_series(1::bigint, 25000) i""", """
            UPDATE s.n SET p = 3 WHERE id = 2;
            UPDATE s.n SET v = (v * 31 + 5) % 9001 WHERE id % 3 > 0;
            DELETE FROM s.e WHERE id % 40 = 0""", """
            UPDATE s.n SET g = v % 2000, p = id / 3 WHERE id % 2 = 1 AND id > 3 AND v IS NOT NULL;
            DELETE FROM s.d WHERE g % 4 = 1;
            UPDATE s.e SET b = b + 1 WHERE id % 9 = 0""", """
            DELETE FROM s.n WHERE id > 20000 AND id % 4 > 0;
            UPDATE s.n SET p = 1, s = s || 'y' WHERE id IN (2, 9) OR id % 4 = 0;
            UPDATE s.d SET w = w + 11, t = t || 'y';
            INSERT INTO s.d VALUES (1, 4500, 'back')""");

    /** A view's rows in a form that is cheap to keep: how many there are, and the sum of their lines' hashes. */
    private record Digest(long rows, long hashes) {
        static Digest of(String line, long count) {
            return new Digest(count, count * Hashing.hash(line.getBytes(UTF_8)));
        }

        Digest plus(Digest other) {
            return new Digest(rows + other.rows, hashes + other.hashes);
        }
    }

    private final Schema schema = new Schema("s").define(TABLES);
    private final Map<Long, ViewDef> views = new HashMap<>();

    private final class Build {
        private final Ranges ranges;
        private final Map<String, Digest> digests = new HashMap<>();

        Build(int count, Limits limits) {
            this.ranges = new Ranges(Dataflow.compile(schema.views(), schema.views(), count, Map.of()), count, limits);
        }

        Map<String, Digest> step(Map<TableDef, RowBatch> changes) {
            schema.tables().forEach(table -> ranges.feed(table, changes.get(table)));
            ranges.completeStep(this::add);
            return digests;
        }

        private void add(ViewDelta delta) {
            ViewDef view = views.get(delta.viewId());
            assertThat(delta.errors().isEmpty())
                    .as("%s has no errors", view.name())
                    .isTrue();
            for (RowBatch.Cursor row = delta.rows().cursor(); row.next(); ) {
                String line = Contents.line(Datum.fromRow(row.copyRow()), view.types());
                digests.merge(view.name(), Digest.of(line, row.diff()), Digest::plus);
            }
        }
    }

    @Test
    void viewsEqualPostgresAfterEveryStep() throws IOException, SQLException {
        try (Oracle oracle = new Oracle()) {
            oracle.execute("SET jit = off; SET work_mem = '100MB'; CREATE SCHEMA s; " + TABLES);
            oracle.execute("CREATE INDEX ON s.n (p); CREATE INDEX ON s.n (g, v DESC, id); CREATE INDEX ON s.n (v, id)");
            for (TableDef table : schema.tables()) {
                oracle.execute("CREATE TABLE old_%1$s (LIKE s.%1$s)".formatted(table.name()));
            }
            defineViews(oracle);
            TestOverflow disk = new TestOverflow(1);
            List<Build> builds = List.of(
                    new Build(3, Limits.NONE),
                    new Build(1, new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, disk.overflow(1 << 20, 1 << 30))));
            for (String step : STEPS) {
                oracle.execute(step + "; ANALYZE");
                Map<TableDef, RowBatch> changes = new HashMap<>();
                for (TableDef table : schema.tables()) {
                    changes.put(table, takeChanges(table, oracle));
                }
                assertThat(changes.get(schema.table("n")).size()).isGreaterThan(99_000);
                List<CompletableFuture<Map<String, Digest>>> answers = builds.stream()
                        .map(build -> CompletableFuture.supplyAsync(() -> build.step(changes)))
                        .toList();
                Map<String, Digest> expected = digests(oracle);
                answers.forEach(answer -> expected.forEach(
                        (view, digest) -> assertThat(answer.join().get(view))
                                .as("%s after %s", view, step)
                                .isEqualTo(digest)));
            }
            assertThat(disk.filesMade()).isPositive();
        }
    }

    private void defineViews(Oracle oracle) throws IOException, SQLException {
        try (InputStream in = getClass().getResourceAsStream("/views/big-steps.txt")) {
            for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
                String[] parts = line.split(": ", 2);
                ViewDef view = schema.view(parts[0], parts[1]);
                views.put(view.id(), view);
                oracle.execute("CREATE VIEW " + parts[0] + " AS " + parts[1]);
            }
        }
    }

    /** What has changed since the last call, with the two halves of an update side by side. */
    private static RowBatch takeChanges(TableDef table, Oracle oracle) throws SQLException {
        RowBatch.Builder changes = RowBatch.builder();
        try (Statement statement = oracle.connection().createStatement();
                ResultSet rows = statement.executeQuery("""
                        SELECT -1, * FROM (TABLE old_%1$s EXCEPT TABLE s.%1$s) gone
                        UNION ALL SELECT 1, * FROM (TABLE s.%1$s EXCEPT TABLE old_%1$s) come ORDER BY 2, 1""".formatted(table.name()))) {
            while (rows.next()) {
                List<Datum> row = new ArrayList<>();
                for (int i = 0; i < table.types().size(); i++) {
                    String text = rows.getString(i + 2);
                    row.add(
                            text == null
                                    ? Datum.NULL
                                    : ValueType.of(table.types().get(i)).parse(text));
                }
                changes.add(rows.getLong(1), Datum.toRow(row));
            }
        }
        oracle.execute("TRUNCATE old_%1$s; INSERT INTO old_%1$s TABLE s.%1$s".formatted(table.name()));
        return changes.build();
    }

    private Map<String, Digest> digests(Oracle oracle) {
        Map<String, Digest> digests = new HashMap<>();
        for (ViewDef view : views.values()) {
            oracle.lines(view.name()).forEach(line -> digests.merge(view.name(), Digest.of(line, 1), Digest::plus));
        }
        return digests;
    }
}
