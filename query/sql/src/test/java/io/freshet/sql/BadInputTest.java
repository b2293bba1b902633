package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import io.freshet.sql.ast.Command;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the text, the answer is a bound statement or a {@link SqlException}, on a thread with an ordinary stack. */
class BadInputTest {
    private static final TestCatalog CATALOG = TestCatalog.withSchema();
    private static final List<String> STATEMENTS = TestCatalog.lines("statements.sql");
    private static final int STACK_BYTES = 1 << 20;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT % FROM s.t | (%) | a
            SELECT % FROM s.t | % + a | a
            SELECT % FROM s.t | NOT % | f
            SELECT % FROM s.t | abs(%) | a
            SELECT % FROM s.t | CASE WHEN f THEN (%)::text::int END | a
            SELECT % FROM s.t | CASE % WHEN 1 THEN 2 WHEN 2 THEN 1 END | a
            SELECT % FROM s.t | nullif(%, 1) | a
            SELECT % FROM s.t | (% BETWEEN f AND f) | f
            SELECT % FROM s.t | (% IN (f, NOT f)) | f
            SELECT % FROM s.t | (% IN (SELECT f FROM s.t)) | f
            SELECT % FROM s.t | (SELECT % FROM s.t z WHERE z.a > t.a) | a
            % | SELECT a + 1 AS a FROM (%) z WHERE a > 0 | SELECT a FROM s.t
            % | SELECT a FROM s.t z WHERE z.a NOT IN (%) | SELECT a FROM s.t
            % | WITH c AS (%) SELECT c.a FROM c, c d | SELECT a FROM s.t
            % | % UNION SELECT 1 EXCEPT SELECT 2 | SELECT a FROM s.t
            SELECT FROM % | (% NATURAL JOIN (SELECT)) | s.t
            """)
    void deepNestingIsRefusedBeforeItOverflowsAnything(String statement, String level, String core) throws Exception {
        FutureTask<Integer> deepest = new FutureTask<>(() -> {
            String nested = core;
            for (int depth = 0; depth < 2000; depth++, nested = level.replace("%", nested)) {
                try {
                    storeAsView(statement.replace("%", nested));
                } catch (SqlException refusal) {
                    assertThat(refusal.state()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
                    return depth;
                }
            }
            return -1;
        });
        Thread.ofPlatform().stackSize(STACK_BYTES).start(deepest);
        assertThat(deepest.get()).isGreaterThan(5);
    }

    private static void storeAsView(String query) {
        Bound.Define define = (Bound.Define)
                CATALOG.bind("CREATE MATERIALIZED VIEW deep AS " + query).statement();
        Codec<CatalogChange> codec = Codec.of(CatalogChange.class);
        assertThat(codec.decode(codec.encode(define.changes().getFirst())))
                .isInstanceOf(CatalogChange.CreateView.class);
    }

    @Test
    void longFlatListsAreNotNesting() {
        assertThat(CATALOG.outcome("SELECT 1 FROM s.t WHERE a = 0" + " OR a = 1".repeat(20_000)))
                .isEqualTo("ok");
        assertThat(CATALOG.outcome("SELECT 1 FROM s.t WHERE a IN (0" + ", 1".repeat(100_000) + ")"))
                .isEqualTo("ok");
        assertThat(CATALOG.outcome("SELECT 0" + " UNION ALL SELECT a FROM s.t".repeat(2000)))
                .isEqualTo("ok");
        assertThat(CATALOG.outcome("INSERT INTO s.t VALUES (0)" + ", (1)".repeat(100_000)))
                .isEqualTo("ok");
        assertThat(CATALOG.outcome("SELECT 0" + ", 1".repeat(2000))).isEqualTo("54011");
    }

    /** {@code -Dsplices.first} and {@code -Dsplices.count} choose other seeds. */
    @Test
    void splicedStatementsNeverCrash() {
        long first = Long.getLong("splices.first", 0);
        for (long seed = first; seed < first + Long.getLong("splices.count", 20_000); seed++) {
            bindSplice(new SplittableRandom(seed));
        }
    }

    private static void bindSplice(SplittableRandom random) {
        List<String> words = new ArrayList<>(words(random));
        for (int edits = 1 + random.nextInt(2); edits > 0 && !words.isEmpty(); edits--) {
            List<String> donor = words(random);
            int from = random.nextInt(donor.size());
            int at = random.nextInt(words.size());
            words.subList(at, Math.min(words.size(), at + random.nextInt(3))).clear();
            words.addAll(at, donor.subList(from, Math.min(donor.size(), from + random.nextInt(6))));
        }
        String text = String.join(" ", words);
        try {
            Sql.template(text);
            Sql.parse(text).stream()
                    .filter(parsed -> !(parsed.statement() instanceof Command))
                    .forEach(parsed -> CATALOG.bind(parsed.text()));
        } catch (SqlException refusal) {
            assertThat(refusal.state()).as(text).isNotEqualTo(SqlState.INTERNAL_ERROR);
        } catch (RuntimeException crash) {
            throw new AssertionError(text, crash);
        }
    }

    private static List<String> words(SplittableRandom random) {
        return List.of(STATEMENTS.get(random.nextInt(STATEMENTS.size())).split(" +|(?=[,)])|(?<=\\()", -1));
    }
}
