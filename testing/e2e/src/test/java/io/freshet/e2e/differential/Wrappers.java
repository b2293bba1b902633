package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts parts of a case's queries into plain views and functions. Both sides get the same statements. */
final class Wrappers {
    private static final List<String> TYPES = List.of(
            "smallint",
            "integer",
            "bigint",
            "numeric",
            "float8",
            "text",
            "varchar",
            "boolean",
            "date",
            "timestamp",
            "timestamptz",
            "interval",
            "uuid",
            "bytea",
            "jsonb",
            "bigint[]");

    /** Each gives its argument back. One has it inlined as an expression, one as a subquery, and one drops a second argument. */
    private static final List<String> FUNCTIONS = List.of(
            "same(x %1$s) RETURNS %1$s STABLE RETURN x",
            "found(x %1$s) RETURNS %1$s STABLE LANGUAGE sql AS 'SELECT x FROM generate_series(1, 2) g'",
            "first(x %1$s, y %1$s DEFAULT NULL) RETURNS %1$s STABLE LANGUAGE sql AS 'SELECT first.x'");

    private static final Pattern COLUMN = Pattern.compile("\\br\\d+\\.\\w+");
    private static final Pattern RELATION = Pattern.compile("\\b(s\\.t\\d|v\\d_\\d)(?= r\\d)");
    private static final Pattern LIMITED = Pattern.compile("(SELECT .* ORDER BY [^()]*) (LIMIT \\d( OFFSET \\d)?)");

    private final Oracle oracle;
    private final Database database;
    private final long seed;
    private final List<String> definitions = new ArrayList<>();

    Wrappers(Oracle oracle, Database database, long seed) {
        this.oracle = oracle;
        this.database = database;
        this.seed = seed;
    }

    /** A query with the same rows. */
    String wrapped(String name, String query) throws SQLException {
        if (definitions.isEmpty()) {
            for (String function : FUNCTIONS) {
                define(Lists.map(TYPES, type -> "FUNCTION " + function.formatted(type)));
            }
        }
        // A column is wrapped in all its uses or in none, so that it still matches a key of GROUP BY.
        String text = COLUMN.matcher(query)
                .replaceAll(column -> diceFor(column.group())
                        .oneOf(
                                "%s",
                                "%s", "%s", "%s", "%s", "same(%s)", "found(%s)", "first(%1$s, %1$s)", "same(first(%s))")
                        .formatted(column.group()));
        StringBuilder outer = new StringBuilder();
        Matcher relation = RELATION.matcher(text);
        while (relation.find()) {
            String part = name + "_" + relation.start();
            relation.appendReplacement(
                    outer, diceFor(part).percent(40) ? stored(part, "TABLE " + relation.group()) : "$0");
        }
        text = relation.appendTail(outer).toString();
        Matcher limited = LIMITED.matcher(text);
        String whole = limited.matches()
                ? "SELECT * FROM " + stored(name + "_sorted", limited.group(1)) + " q " + limited.group(2)
                : text;
        return diceFor(name).percent(70) ? "SELECT * FROM " + stored(name + "_whole", whole) + " q" : whole;
    }

    /** Each gets a new text that means the same, so that all the views over it are planned again. */
    void replaceSome() {
        for (String definition : definitions) {
            if (diceFor(definition)
                    .percent(definition.contains("RETURNS TABLE") || definition.startsWith("VIEW") ? 60 : 5)) {
                database.run("CREATE OR REPLACE "
                        + definition.replaceFirst("\\b(SELECT|TABLE(?= \\w)|RETURN)\\b", "$1 /* again */"));
            }
        }
    }

    /** What to write in FROM for a query's rows. */
    private String stored(String name, String query) throws SQLException {
        int kind = diceFor(name + " kind").below(4);
        if (kind < 2) {
            define(List.of("VIEW " + name + " AS " + query));
            return name;
        }
        oracle.execute("CREATE VIEW " + name + " AS " + query);
        String body = kind == 2 ? "LANGUAGE sql AS $$" + query + "$$" : "BEGIN ATOMIC " + query + "; END";
        define(List.of("FUNCTION " + name + "() RETURNS TABLE (" + String.join(", ", oracle.columns(name)) + ") STABLE "
                + body));
        return name + "()";
    }

    private void define(List<String> objects) throws SQLException {
        String sql = "CREATE " + String.join("; CREATE ", objects);
        oracle.execute(sql);
        database.run(sql);
        definitions.addAll(objects);
    }

    private Dice diceFor(String part) {
        return new Dice(seed * 31 + part.hashCode());
    }
}
