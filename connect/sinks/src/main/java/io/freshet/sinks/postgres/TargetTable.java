package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.connect.sinks.SinkColumns;
import io.freshet.connect.sinks.TargetException;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SinkDef;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A sink's table, as the server describes it.
 *
 * @param columns one for each of the view's, in the view's order. The table may have more.
 * @param isIndexed whether the key has a unique index
 * @param enforcesKey whether that also refuses a second key with nulls in it
 */
record TargetTable(String schema, String name, List<Column> columns, boolean isIndexed, boolean enforcesKey) {
    /**
     * @param name as SQL
     * @param type as SQL, without a modifier or a domain: a cast to those would cut a long string, where storing it refuses
     */
    record Column(int place, String name, String type, boolean isKey, boolean notNull) {}

    /** The search path decides only where a table is first looked for, or made. */
    static String schemaOf(SinkDef.Table table, TargetConnection connection) throws SQLException, TargetException {
        if (table.schema() != null) {
            return table.schema();
        }
        return connection.query("""
                SELECT nspname FROM pg_namespace WHERE oid = (SELECT relnamespace FROM pg_class WHERE oid = to_regclass(?))
                UNION ALL SELECT current_schema() WHERE current_schema() IS NOT NULL""", row -> row.getString(1), Session.identifier(table.name())).stream()
                .findFirst()
                .orElseThrow(() -> refusal("the role's search path has no schema to make the table in"));
    }

    static String quoted(String schema, String name) {
        return Session.identifier(schema) + "." + Session.identifier(name);
    }

    static boolean exists(String table, TargetConnection connection) throws SQLException {
        return connection
                .query("SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), table)
                .getFirst();
    }

    /** Its index is built at the end of the first load, which is much quicker. A key may be null, so it can't be the replica identity. */
    static void create(String table, SinkColumns view, TargetConnection connection) throws SQLException {
        connection.execute("CREATE TABLE " + table
                + view.all().stream()
                        .map(column -> Session.identifier(column.name()) + " " + ColumnTypes.chosenFor(column.type()))
                        .collect(joining(", ", " (", ")"))
                + "; ALTER TABLE " + table + " REPLICA IDENTITY FULL");
    }

    /** Refuses a table that can't hold the view. */
    static TargetTable describe(String schema, String name, SinkColumns view, TargetConnection connection)
            throws SQLException, TargetException {
        record Found(String name, String declared, String bare, boolean notNull, boolean isEnum) {}
        String table = quoted(schema, name);
        if (connection
                .query(
                        "SELECT FROM pg_class WHERE oid = to_regclass(?) AND relkind IN ('r', 'p') AND relpersistence = 'p'",
                        _ -> true,
                        table)
                .isEmpty()) {
            throw refusal("it must be an ordinary or partitioned table, and not unlogged");
        }
        if (connection.query("""
                SELECT WHERE has_schema_privilege(?, 'CREATE')
                AND (SELECT bool_and(has_table_privilege(?, needed)) FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) needed)""", _ -> true, schema, table).isEmpty()) {
            throw refusal("the role needs SELECT, INSERT, UPDATE and DELETE on it, and CREATE on its schema");
        }
        List<Found> found = connection.query(
                """
                WITH RECURSIVE typed AS (
                    SELECT attname, atttypid AS type, atttypmod AS modifier, attnotnull FROM pg_attribute
                    WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped
                    UNION ALL SELECT attname, typbasetype, typtypmod, attnotnull FROM typed JOIN pg_type ON oid = type AND typtype = 'd')
                SELECT attname, format_type(type, modifier), format_type(type, -1), attnotnull, typtype = 'e'
                FROM typed JOIN pg_type ON oid = type AND typtype <> 'd'""",
                row -> new Found(
                        row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4), row.getBoolean(5)),
                table);
        List<Column> columns = new ArrayList<>();
        for (ColumnDef wanted : view.all()) {
            String column = Session.identifier(wanted.name());
            Found match = found.stream()
                    .filter(each -> each.name().equals(wanted.name()))
                    .findFirst()
                    .orElseThrow(() -> refusal("it has no column " + column));
            if (!match.isEnum() && !ColumnTypes.holds(match.declared(), match.bare(), wanted.type())) {
                throw refusal("its column " + column + " is of type " + match.declared() + ", which can't hold every "
                        + wanted.type() + " exactly");
            }
            columns.add(new Column(
                    columns.size(), column, match.bare(), view.key().contains(columns.size()), match.notNull()));
        }
        String[] key = view.ofKey().stream().map(ColumnDef::name).toArray(String[]::new);
        List<Boolean> indexes = connection.query("""
                SELECT indnullsnotdistinct FROM pg_index
                WHERE indrelid = to_regclass(?) AND indisunique AND indisvalid AND indpred IS NULL AND indnkeyatts = ?
                AND ?::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]))""", row -> row.getBoolean(1), table, key.length, key);
        boolean hasNoNulls = columns.stream().filter(Column::isKey).allMatch(Column::notNull);
        return new TargetTable(
                schema,
                name,
                columns,
                !indexes.isEmpty(),
                indexes.contains(true) || (!indexes.isEmpty() && hasNoNulls));
    }

    static TargetException refusal(String reason) {
        return new TargetException(TargetException.Kind.REFUSED, reason);
    }

    static String list(List<Column> columns, String separator, Function<Column, String> each) {
        return columns.stream().map(each).collect(joining(separator));
    }

    String quoted() {
        return quoted(schema, name);
    }

    List<Column> key() {
        return columns.stream().filter(Column::isKey).toList();
    }

    String columnNames() {
        return list(columns, ", ", Column::name);
    }

    /** Until the transaction ends, no other table can take its name. */
    String lock() {
        return "LOCK TABLE ONLY " + quoted() + " IN ACCESS SHARE MODE";
    }

    String indexDefinition() {
        return "CREATE UNIQUE INDEX ON " + quoted() + " (" + list(key(), ", ", Column::name) + ") NULLS NOT DISTINCT";
    }
}
