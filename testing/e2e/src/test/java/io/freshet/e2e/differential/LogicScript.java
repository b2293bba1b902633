package io.freshet.e2e.differential;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.dataflow.Dataflow;
import io.freshet.plan.TableDef;
import io.freshet.sql.rel.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs one sqllogictest file. Its statements run in PostgreSQL, and its queries become views over copies of the tables.
 * Each table's copy gets a primary key, which a view with the table's name hides.
 */
final class LogicScript {
    /** What became of the queries that PostgreSQL answered. */
    static final class Tally {
        final Map<String, Integer> refused = new TreeMap<>();
        final List<String> wrong = new ArrayList<>();
        long right;

        synchronized void add(Tally other) {
            other.refused.forEach((reason, count) -> refused.merge(reason, count, Integer::sum));
            wrong.addAll(other.wrong);
            right += other.right;
        }
    }

    private record Expectation(ViewDef view, Answer answer) {}

    private static final int VIEWS_IN_A_GROUP = 40;
    private static final long FIRST_QUERY_ID = 1L << 32;
    private static final Pattern CREATE_TABLE = Pattern.compile("(?is)CREATE TABLE (\\w+).*");

    private final Oracle oracle;
    private final Database database = new Database();
    private final List<Expectation> pending = new ArrayList<>();
    private final Tally tally = new Tally();
    private boolean tablesChanged;
    private int groups;

    private LogicScript(Oracle oracle) {
        this.oracle = oracle;
    }

    /** Runs every statement, and one query in every {@code stride}. */
    static Tally run(String text, int stride, Oracle oracle) throws SQLException {
        oracle.reset();
        LogicScript script = new LogicScript(oracle);
        int queries = 0;
        for (String record : text.replace("\r", "").split("\n\n+", -1)) {
            List<String> lines = record.lines()
                    .filter(line -> !line.startsWith("#"))
                    .takeWhile(line -> !line.equals("----"))
                    .toList();
            List<String> conditions = lines.stream()
                    .takeWhile(line -> line.matches("(skipif|onlyif) .*"))
                    .toList();
            if (lines.size() < conditions.size() + 2
                    || conditions.stream().anyMatch(c -> c.startsWith("skipif") == c.contains("if postgresql"))) {
                continue;
            }
            String kind = lines.get(conditions.size());
            String sql = String.join("\n", lines.subList(conditions.size() + 1, lines.size()));
            if (kind.startsWith("statement ok")) {
                script.statement(sql);
            } else if (kind.startsWith("query") && queries++ % stride == 0) {
                script.query(sql);
            }
        }
        script.check();
        return script.tally;
    }

    private void statement(String sql) throws SQLException {
        check();
        try {
            oracle.execute(sql);
        } catch (SQLException onlyForSqlite) {
            return;
        }
        Matcher table = CREATE_TABLE.matcher(sql);
        if (table.matches()) {
            String name = table.group(1);
            List<String> columns = oracle.columns(name);
            String names = columns.stream()
                    .map(column -> column.substring(0, column.indexOf(' ')))
                    .collect(Collectors.joining(", "));
            database.define(
                    "CREATE TABLE s." + name + " (row_key bigint PRIMARY KEY, " + String.join(", ", columns) + ")");
            database.define("CREATE MATERIALIZED VIEW " + name + " AS SELECT " + names + " FROM s." + name);
        } else if (sql.matches("(?is)(CREATE|DROP) VIEW .*")) {
            database.define(sql.replaceFirst("(?i)VIEW", "MATERIALIZED VIEW"));
        } else if (sql.startsWith("DROP TABLE")) {
            database.define(sql.replaceFirst("(\\w+)\\W*$", "s.$1 CASCADE"));
        } else {
            tablesChanged = true;
        }
    }

    private void query(String sql) throws SQLException {
        Oracle.Table expected;
        try {
            expected = oracle.table(sql);
        } catch (SQLException notForPostgres) {
            return;
        }
        String columns =
                IntStream.range(0, expected.width()).mapToObj(i -> "c" + i).collect(Collectors.joining(", "));
        try {
            ViewDef view = database.bindView(
                    "CREATE MATERIALIZED VIEW query (" + columns + ") AS " + sql, FIRST_QUERY_ID + pending.size());
            Dataflow.check(view);
            pending.add(new Expectation(
                    view, Answer.of(Lists.map(expected.rows(), row -> Answer.row(row, List.of())))));
        } catch (SqlException refusal) {
            tally.refused.merge(
                    refusal.state().code() + " " + refusal.getMessage().replaceAll("\"[^\"]*\"", "_"), 1, Integer::sum);
        }
        if (pending.size() == VIEWS_IN_A_GROUP) {
            check();
        }
    }

    /** Fills the pending views, takes half of the rows away, puts them back, and compares. */
    private void check() throws SQLException {
        if (pending.isEmpty()) {
            return;
        }
        List<Engine.Change> rows = new ArrayList<>();
        for (TableDef table : database.catalog().tables()) {
            if (tablesChanged) {
                database.replace(table, oracle.query("SELECT row_number() OVER (), * FROM " + table.name()));
            }
            database.rows(table).forEach(row -> rows.add(new Engine.Change(table, 1, row)));
        }
        tablesChanged = false;
        List<Engine.Change> half = rows.stream()
                .filter(change -> change.row().getFirst().word() % 2 == 0)
                .toList();
        Engine engine =
                new Engine(Lists.map(pending, Expectation::view), database.catalog(), 1 + groups++ % 2, Map.of());
        for (List<Engine.Change> step : List.of(
                rows,
                Lists.<Engine.Change, Engine.Change>map(half, c -> new Engine.Change(c.table(), -1, c.row())),
                half)) {
            engine.feed(step);
            engine.finishStep();
        }
        for (Expectation expectation : pending) {
            Answer actual = engine.read(expectation.view, List.of());
            if (actual.equals(expectation.answer)) {
                tally.right++;
            } else {
                tally.wrong.add(
                        expectation.view.sql() + "\n  Freshet    " + actual + "\n  PostgreSQL " + expectation.answer);
            }
        }
        pending.clear();
    }
}
