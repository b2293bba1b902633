package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.rows;
import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Big transactions are logged while they are open. Whatever becomes of them, and whatever commits meanwhile, views are exact. */
class PostgresDraftsTest {
    private static final int ROWS = 6000;
    private static final int WRITERS = 2;
    private static final String TOTALS = """
            SELECT 't' AS name, id % 7 AS part, count(*), sum(n::int8 * id) FROM $.t GROUP BY 2
            UNION ALL SELECT 'e', id % 7, count(*), sum(n::int8 * id) FROM $.e GROUP BY 2
            UNION ALL SELECT 'bag', n, count(*), 0 FROM $.bag GROUP BY 2""";

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void openTransactionsOvertakeEachOtherAndAreUndoneInPart(int seed) throws SQLException {
        Random random = new Random(seed + Long.getLong("drafts.first", 0));
        String name = "drafts_" + seed;
        try (Following source = Following.prepare(name, Following.shared(1), """
                        CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE e (LIKE t INCLUDING ALL);
                        CREATE TABLE bag (n int); ALTER TABLE bag REPLICA IDENTITY FULL; CREATE TABLE other (id int PRIMARY KEY);
                        INSERT INTO t SELECT i, 0 FROM generate_series(0, %d) i""".formatted((WRITERS + 1) * ROWS));
                Connection first = source.connect(source.primary);
                Connection second = source.connect(source.primary)) {
            run(seed == 1 ? source.servers.createSource(name) : source.servers.createSourceOnPrimary(name));
            source.createView(name + "_v", TOTALS);
            source.assertSame(name + "_v", TOTALS);
            List<Connection> writers = List.of(first, second);
            for (Connection writer : writers) {
                rows(writer, "BEGIN; SAVEPOINT s");
            }
            for (int step = 0; step < Integer.getInteger("drafts.steps", 100); step++) {
                int writer = random.nextInt(4) == 0 ? 1 : 0;
                String own = "id / %d = %d".formatted(ROWS, writer);
                String fill = "SELECT i, %d FROM generate_series(%d, %d) i ON CONFLICT DO NOTHING"
                        .formatted(step, writer * ROWS, (writer + 1) * ROWS - 1);
                Connection open = writers.get(writer);
                switch (random.nextInt(13)) {
                    case 0, 1, 2 -> rows(open, "UPDATE t SET n = n + 1 WHERE " + own);
                    case 3 -> rows(open, "DELETE FROM t WHERE " + own, "INSERT INTO t " + fill);
                    case 4 -> rows(open, "INSERT INTO e " + fill, "DELETE FROM e WHERE id % 2 = 0 AND " + own);
                    case 5 -> rows(open, "DELETE FROM e WHERE " + own);
                    case 6 -> rows(open, "INSERT INTO bag VALUES (1)");
                    case 7 -> {
                        rows(open, random.nextBoolean() ? "ROLLBACK TO s" : "ROLLBACK; BEGIN; SAVEPOINT s");
                        source.write("UPDATE t SET n = n + 1000 WHERE id = " + (writer * ROWS + 1));
                    }
                    case 8 ->
                        source.write(
                                random.nextBoolean() ? "TRUNCATE other" : "ALTER TABLE other ADD c" + step + " int");
                    default -> rows(open, "COMMIT; BEGIN; SAVEPOINT s");
                }
                source.write(
                        "INSERT INTO bag VALUES (1); UPDATE t SET n = n + 1 WHERE id = " + (WRITERS * ROWS + step));
                source.assertSame(name + "_v", TOTALS);
            }
            source.assertSame("(" + TOTALS.replace("$", name) + ") totals", TOTALS);
            assertThat(source.copies()).isEmpty();
            assertThat(Following.logs()
                            .filter(line -> line.contains(name) && line.contains("logged when it committed")))
                    .isNotEmpty();
        }
    }
}
