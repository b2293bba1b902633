package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.Pushdown;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.print.Export;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Makes random views and functions, changes what they read at random, and runs the export in an empty catalog. Each view must then have
 * the same columns and rows. {@code -Dexport.cases} sets how many seeds there are.
 */
class ExportTest {
    private static final long CASES = Long.getLong("export.cases", 500);
    private static final List<String> COLUMNS = List.of("a", "b", "c", "d", "n", "f", "x", "y");
    private static final int ROWS = 4;

    /** In each, R and S are relations, J is a kind of join, and C is a column that they may have. */
    private static final List<String> QUERIES = List.of(
            "TABLE R",
            "SELECT /* all */ * FROM R",
            "SELECT R.* FROM R, S",
            "SELECT * FROM R r (k, p) WHERE k > 1",
            "WITH q (k, p, q) AS (SELECT * FROM R) SELECT k, q FROM q",
            "SELECT id FROM (SELECT C AS unread, id FROM R) q",
            "SELECT id FROM (TABLE R) q WHERE C IS NOT NULL",
            "SELECT * FROM R NATURAL J S",
            "SELECT k, p FROM (SELECT * FROM R J S USING (id)) q (k, p)",
            "SELECT k, p, q FROM (R r J S s ON r.id = s.id) j (k, p, q)",
            "SELECT k, p FROM (SELECT * FROM (R r J S s ON r.id = s.id) j) q (k, o, p)",
            "SELECT * FROM R, (SELECT 1 AS one), generate_series(1, 2) g",
            "SELECT r.*, count(*) FROM R r JOIN S s ON s.id <= r.id GROUP BY r.id",
            "SELECT id + 1 AS y, count(*) FROM R GROUP BY y",
            "SELECT id, (SELECT max(id) FROM S s WHERE s.id < x) FROM (SELECT id, id AS x FROM R) r",
            "SELECT count(*) FROM (SELECT DISTINCT * FROM R) q",
            "SELECT id, to_json(q)::text AS whole FROM (TABLE R) q",
            "SELECT to_json(ROW(r.*, 1))::text AS whole FROM R r",
            "SELECT R.id, S.C FROM R J S ON R.id = S.id",
            "SELECT id FROM R r WHERE EXISTS (SELECT * FROM S WHERE id = r.C)",
            "SELECT id, f(C) FROM R ORDER BY f, id LIMIT 2",
            "SELECT f(f(id)), abs(-id), (SELECT g(id)) FROM R",
            "SELECT many.id, f FROM many(2), f(1)",
            "WITH unread AS (TABLE S) SELECT id FROM R WHERE true OR EXISTS (SELECT C FROM S s)");

    /** A materialized view follows a row's new columns only when a gateway plans it again. */
    private static final List<String> OVER_WHOLE_ROWS = List.of(
            "SELECT r.*, (SELECT json_agg(s ORDER BY id)::text FROM S s WHERE s.id <= r.id) AS others FROM R r",
            "SELECT r.id, to_json(s.*)::text AS whole FROM R r LEFT JOIN s.u s (k) ON k = r.id + 1");

    @Test
    void anExportGivesTheSameColumnsAndRowsWhateverHasChanged() {
        int compared = 0;
        for (long seed = 0; seed < CASES; seed++) {
            History history = new History(new Dice(seed));
            String script = "seed " + seed + ":\n" + history.log;
            Database copy = assertDoesNotThrow(() -> exported(history.database), script);
            for (String view : history.relations) {
                assertThat(contents(copy, view))
                        .as("%s after%n%s", view, script)
                        .isEqualTo(contents(history.database, view));
                compared++;
            }
        }
        assertThat(compared).isGreaterThan((int) CASES * 8);
    }

    @Test
    void theDifferentialTestsViewsAreExportedOverOtherColumns() {
        for (long seed = 0; seed < CASES; seed++) {
            Case subject = CaseGenerator.generate(seed);
            Database database = new Database();
            subject.tables().forEach(database::run);
            subject.views().forEach(view -> attempt(database, view.definition(0)));
            for (TableDef table : database.catalog().tables()) {
                for (String change : List.of("ADD c0 text", "ADD r0 int", "DROP a", "DROP b", "DROP c", "ADD b date")) {
                    attempt(database, "ALTER TABLE " + table.qualifiedName() + " " + change);
                }
            }
            Catalog copy =
                    assertDoesNotThrow(() -> exported(database), "seed " + seed).catalog();
            assertThat(copy.views().stream().map(ViewDef::columns))
                    .containsExactlyInAnyOrderElementsOf(database.catalog().views().stream()
                            .map(ViewDef::columns)
                            .toList());
        }
    }

    private static Database exported(Database original) {
        Database copy = new Database();
        Export.of(original.catalog(), SystemCatalog.OBJECTS).whole().forEach(copy::run);
        return copy;
    }

    private static boolean attempt(Database database, String sql) {
        try {
            database.run(sql);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    /** The statements that are refused are left out. */
    private static final class History {
        final Database database = new Database();
        final List<String> relations = new ArrayList<>(List.of("s.t", "s.u", "public.m", "other.m"));
        final StringBuilder log = new StringBuilder();
        private final Dice dice;

        /** The views of whole rows, over which a materialized view would be outdated too. */
        private final Set<String> unread = new HashSet<>();

        History(Dice dice) {
            this.dice = dice;
            database.run("""
                    CREATE TABLE s.t (id int PRIMARY KEY, a int NOT NULL, b int, c int); CREATE SCHEMA other;
                    CREATE TABLE s.u (id int PRIMARY KEY, d int, b int NOT NULL);
                    CREATE MATERIALIZED VIEW m AS SELECT id, id * 2 AS a, id % 2 AS d FROM s.t;
                    CREATE VIEW other.m AS SELECT id, -id AS n FROM s.u ORDER BY id DESC;
                    CREATE FUNCTION f(n numeric) RETURNS numeric RETURN 10 - f.n / 2;
                    CREATE FUNCTION g(n int, m int DEFAULT 3) RETURNS int RETURN n * m;
                    CREATE FUNCTION many(x int) RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM s.t WHERE id > x'""");
            for (int step = 0; step < 30; step++) {
                if (dice.percent(step < 15 ? 90 : 20)) {
                    create(dice.oneOf("public", "other") + ".v" + step);
                } else {
                    change(step);
                }
            }
        }

        private boolean run(String sql) {
            boolean done = attempt(database, sql);
            database.renew();
            log.append(done ? sql + ";\n" : "");
            return done;
        }

        private void create(String name) {
            boolean isPlain = dice.percent(50);
            String query = dice.pick(isPlain ? Lists.concat(QUERIES, OVER_WHOLE_ROWS) : QUERIES)
                    .replaceAll("\\bR\\b", relation())
                    .replaceAll("\\bS\\b", relation())
                    .replaceAll("\\bC\\b", dice.pick(COLUMNS.subList(0, 4)))
                    .replaceAll("\\bJ\\b", dice.oneOf("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"));

            if (run("CREATE " + (isPlain ? "" : "MATERIALIZED ") + "VIEW " + name + " AS " + query)) {
                relations.add(name);
                if (query.contains("json")) {
                    unread.add(name);
                }
            }
        }

        private String relation() {
            return dice.pick((dice.percent(75) ? relations.subList(0, 4) : relations)
                    .stream().filter(name -> !unread.contains(name)).toList());
        }

        private void change(int step) {
            String table = dice.oneOf("s.t", "s.u");
            switch (dice.below(9)) {
                case 0, 1 -> run("ALTER TABLE " + table + " ADD " + dice.pick(COLUMNS) + " int");
                case 2, 3 -> run("ALTER TABLE " + table + " DROP " + dice.pick(COLUMNS.subList(0, 4)));
                case 4 ->
                    run("CREATE OR REPLACE MATERIALIZED VIEW " + relations.get(2) + " AS SELECT "
                            + String.join(
                                    ", ",
                                    dice.shuffled(List.of(
                                            "id",
                                            "id * 2 AS a",
                                            dice.oneOf("id % 2 AS d", "7 AS e"),
                                            "id + 5 AS " + dice.oneOf("x", "n", "b"))))
                            + " FROM s.t");
                case 5 -> rename(dice.between(2, relations.size() - 1), "w" + step);
                case 6 ->
                    run("ALTER FUNCTION " + dice.oneOf("f(numeric)", "g(int, int)", "many(int)") + " RENAME TO h"
                            + step);
                default ->
                    run("CREATE FUNCTION "
                            + dice.oneOf(
                                    "f(int)",
                                    "f(numeric, int DEFAULT 1)",
                                    "g(int)",
                                    "many(int, int DEFAULT 1)",
                                    "abs(int)",
                                    "count(int)")
                            + " RETURNS int RETURN 99");
            }
        }

        private void rename(int place, String name) {
            String old = relations.get(place);
            if (run("ALTER TABLE " + old + " RENAME TO " + name)) {
                relations.set(place, old.substring(0, old.indexOf('.') + 1) + name);
                if (unread.contains(old)) {
                    unread.add(relations.get(place));
                }
            }
        }
    }

    /** Its columns, and then its sorted rows. */
    private static List<String> contents(Database database, String relation) {
        Catalog catalog = database.catalog();
        Bound.Select select = (Bound.Select) Sql.bind(
                        Sql.parse("TABLE " + relation).getFirst(),
                        new Environment(catalog, SystemCatalog.OBJECTS, () -> 0),
                        List.of())
                .statement();
        Bag rows = new Bag();
        rows.add(OneShot.evaluate(
                Pushdown.apply(withoutViews(select.plan(), catalog)),
                scan -> List.of(rowsOf(((Plan.TableScan) scan).table())),
                Limits.NONE));
        List<SqlType> types = ColumnDef.types(select.columns());
        return Stream.concat(
                        select.columns().stream().map(column -> column.name() + " " + column.type()),
                        rows.rows().stream()
                                .map(row -> IntStream.range(0, types.size())
                                        .mapToObj(i -> row.get(i).isNull()
                                                ? "NULL"
                                                : ValueType.of(types.get(i)).format(row.get(i)))
                                        .collect(Collectors.joining("|")))
                                .sorted())
                .toList();
    }

    private static Plan withoutViews(Plan plan, Catalog catalog) {
        return plan instanceof Plan.ViewScan scan
                ? withoutViews(catalog.view(scan.viewId()).orElseThrow().plan(), catalog)
                : plan.mapInputs(input -> withoutViews(input, catalog));
    }

    /** A value depends on its column's name, and not on its place. */
    private static RowBatch rowsOf(TableDef table) {
        RowBatch.Builder rows = RowBatch.builder();
        for (int id = 1; id <= ROWS; id++) {
            int key = id;
            rows.add(
                    1,
                    Datum.toRow(Lists.map(
                            table.columns(),
                            column -> Datum.of(
                                    column.name().equals("id")
                                            ? key
                                            : Math.floorMod(key * column.name().hashCode() / 3, ROWS + 1)))));
        }
        return rows.build();
    }
}
