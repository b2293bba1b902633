package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;
import static java.util.stream.Collectors.joining;

import io.freshet.sinks.postgres.TargetConnection.Write;
import io.freshet.sinks.postgres.TargetTable.Column;
import io.freshet.sinks.run.KeyedChanges.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The SQL that changes a table's rows and its written keys. Each query gives the number of rows, whether they were stored as given, and
 * the digests of the new rows and of the old.
 */
record ChangeStatements(TargetTable table, WrittenKeys keys) {
    private static final String NO_HASHES = "SELECT 0::int8 AS k, 0::int8 AS v, NULL::int8[] AS c WHERE false";

    /** Rows that are changed alike. No index serves IS NOT DISTINCT FROM, so each pattern of nulls in the key has its own. */
    record Group(Operation operation, List<Column> nullKeys) {}

    /** @param given a query for their texts, in columns that {@link #textOf} names */
    record Rows(Group group, String given, List<Object> parameters, long count) {}

    static String textOf(Column column) {
        return "c" + column.place();
    }

    /** A condition that is true, once these items of its WITH have run to their end. Without it they run in no defined order. */
    static String after(List<String> items) {
        return items.isEmpty()
                ? "true"
                : items.stream()
                        .map(item -> "(SELECT count(*) FROM " + item + ") >= 0")
                        .collect(joining(" AND "));
    }

    /** One statement, which changes them in this order. Foreign keys act, and are checked, only at its end. */
    Write atOnce(List<Rows> all) {
        List<String> items = new ArrayList<>();
        List<String> changed = new ArrayList<>();
        List<String> before = new ArrayList<>();
        List<String> made = new ArrayList<>();
        List<String> wanted = new ArrayList<>();
        for (Rows rows : all) {
            Operation operation = rows.group().operation();
            String given = "given" + changed.size();
            String result = "changed" + changed.size();
            items.add(given + " AS (" + rows.given() + ")");
            items.add(result + " AS (" + change(rows.group(), given) + " AND " + after(changed) + " RETURNING "
                    + Digest.hashesOf(table, "t") + ")");
            changed.add(result);
            if (operation == Operation.DELETE) {
                before.add("TABLE " + result);
            } else {
                made.add("TABLE " + result);
                wanted.add(wanted(given));
            }
            if (operation == Operation.UPDATE) {
                before.add(present(rows.group(), given));
            }
        }
        String count = changed.stream()
                .map(item -> "(SELECT count(*) FROM " + item + ")")
                .collect(joining(" + "));
        return new Write(
                "WITH " + String.join(", ", items) + tally(count, before, made, wanted),
                all.stream().flatMap(rows -> rows.parameters().stream()).toList(),
                all.stream().mapToLong(Rows::count).sum());
    }

    /** For a table with rules: a WITH can't hold a statement that a rule rewrites. */
    List<Write> plainly(Rows rows) {
        String with = "WITH given AS (" + rows.given() + ")";
        List<String> present = List.of(present(rows.group(), "given"));
        List<String> statements = new ArrayList<>();
        if (rows.group().operation() != Operation.INSERT) {
            statements.add(with + tally("lost.n", present, List.of(), List.of()));
        }
        statements.add(change(rows.group(), "(" + rows.given() + ")"));
        if (rows.group().operation() != Operation.DELETE) {
            statements.add(with + tally("made.n", List.of(), present, List.of(wanted("given"))));
        }
        return statements.stream()
                .map(sql -> new Write(sql, rows.parameters(), rows.count()))
                .toList();
    }

    /** Those of some rows that find, or that don't find, one of the table's rows which others of the same pattern find. */
    Rows sharing(Rows rows, Rows others, boolean shares, Operation operation, long count) {
        String found = "SELECT t.tableoid, t.ctid FROM " + table.quoted() + " t, (" + others.given() + ") given WHERE "
                + match(others.group());
        return new Rows(
                new Group(operation, rows.group().nullKeys()),
                "SELECT * FROM (%s) given WHERE %s EXISTS (SELECT FROM %s t JOIN (%s) found(part, place) ON (found.part, found.place) = (t.tableoid, t.ctid) WHERE %s)"
                        .formatted(rows.given(), shares ? "" : "NOT", table.quoted(), found, match(rows.group())),
                Stream.concat(rows.parameters().stream(), others.parameters().stream())
                        .toList(),
                count);
    }

    /** It ends in a WHERE. */
    private String change(Group group, String given) {
        List<Column> columns = table.columns();
        return switch (group.operation()) {
            case DELETE -> "DELETE FROM " + table.quoted() + " t USING " + given + " given WHERE " + match(group);
            case UPDATE ->
                "UPDATE " + table.quoted() + " t SET "
                        + list(columns, ", ", column -> column.name() + " = " + value(column)) + " FROM " + given
                        + " given WHERE " + match(group);
            case INSERT ->
                "INSERT INTO " + table.quoted() + " AS t (" + table.columnNames() + ") SELECT "
                        + list(columns, ", ", ChangeStatements::value) + " FROM " + given + " given WHERE true";
        };
    }

    private String match(Group group) {
        return table.key().stream()
                .flatMap(column -> table.keyIndex().lookups(column).stream()
                        .map(form -> form.apply("t." + column.name())
                                + (group.nullKeys().contains(column)
                                        ? " IS NULL"
                                        : " " + column.equality() + " " + form.apply(value(column)))))
                .collect(joining(" AND "));
    }

    private String present(Group group, String given) {
        return "SELECT " + Digest.hashesOf(table, "t") + " FROM " + table.quoted() + " t, " + given + " given WHERE "
                + match(group);
    }

    /** The sum that the hashes of these rows must have, once they are stored. */
    private String wanted(String given) {
        return "(SELECT sum(" + Digest.hashOf(table.columns().stream().map(ChangeStatements::value)) + ") FROM " + given
                + " given)";
    }

    /** The rest of a query, from queries for the hashes of the old rows and of the new. */
    private String tally(String count, List<String> before, List<String> made, List<String> wanted) {
        return ", old_rows AS (" + union(before) + "), new_rows AS (" + union(made) + "), "
                + keys.following("old_rows", "new_rows") + " SELECT " + count + ", made.v = "
                + Stream.concat(Stream.of("0"), wanted.stream()).collect(joining(" + ")) + ", made.*, lost.* FROM ("
                + Digest.sumOf(table, "new_rows") + ") made, (" + Digest.sumOf(table, "old_rows") + ") lost";
    }

    private static String union(List<String> queries) {
        return queries.isEmpty() ? NO_HASHES : String.join(" UNION ALL ", queries);
    }

    private static String value(Column column) {
        return "given." + textOf(column) + "::" + column.exactType();
    }
}
