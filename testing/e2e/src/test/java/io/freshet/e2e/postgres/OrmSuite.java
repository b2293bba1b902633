package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.Program;
import io.freshet.testkit.Tool;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Follows the schemas that real ORMs make through their own migrations, with a view of every column. It needs Django in
 * {@code FRESHET_PYTHON} and Active Record 6.1 in {@code FRESHET_RUBY}, so it runs only when it is named.
 */
class OrmSuite {
    private static final int STEPS = 5;
    /** For each column, a name that outlasts any renaming, and a query that shows its values and their order. */
    private static final String QUERIES = """
            SELECT format('c%s_%s', attrelid, attnum),
                   format('SELECT %1$I AS v, rank() OVER (ORDER BY %1$I%2$s) FROM $.%3$I', attname,
                          CASE WHEN typname IN ('hstore', 'macaddr', 'point', 'tsvector') OR attndims > 1 THEN '::text' END, relname)
            FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
            WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace AND attnum > 0""";

    @ParameterizedTest
    @CsvSource({
        "PYTHON, django_shop.py, false",
        "PYTHON, django_shop.py, true",
        "RUBY, rails_shop.rb, false",
        "RUBY, rails_shop.rb, true"
    })
    void everyViewEqualsPostgresAfterEachMigration(Tool tool, String script, boolean icu) {
        String name = script.replaceAll("_.*", icu ? "_icu" : "_libc");
        try (Following source = Following.inEnglish(name, Following.shared(2), icu)) {
            Set<String> views = new TreeSet<>();
            for (int step = 1; step <= STEPS; step++) {
                Program.run(List.of(
                                tool.path(),
                                Program.ROOT
                                        .resolve("testing/e2e/src/test/resources/orms/" + script)
                                        .toString(),
                                source.primary.url(name),
                                Integer.toString(step)))
                        .succeeded();
                if (step == 1) {
                    source.awaitStandby();
                    run(source.servers.createSource(name));
                }
                compare(source, views);
            }
            assertThat(source.status("left_out")).isEqualTo("{}");
        }
    }

    /** Views that were made before a migration are compared as they stand, and each new column gets one. */
    private static void compare(Following source, Set<String> views) {
        Map<String, String> queries = source.query(source.primary, QUERIES).stream()
                .map(row -> row.split("\\|", 2))
                .collect(Collectors.toMap(row -> row[0], row -> row[1]));
        for (String view : List.copyOf(views)) {
            if (queries.containsKey(view)) {
                source.assertSame(view, queries.get(view));
            } else {
                assertThatThrownBy(() -> source.read("TABLE " + view))
                        .hasMessageContainingAll("55000", "has been dropped");
                run("DROP MATERIALIZED VIEW " + view);
                views.remove(view);
            }
        }
        List<String> added = queries.keySet().stream().filter(views::add).toList();
        added.forEach(view -> source.createView(view, queries.get(view)));
        added.forEach(view -> source.assertSame(view, queries.get(view)));
        for (String table :
                source.query(source.primary, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
            source.assertSame(source.name + "." + table, "TABLE " + table);
        }
    }
}
