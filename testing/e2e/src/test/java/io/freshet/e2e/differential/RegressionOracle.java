package io.freshet.e2e.differential;

import io.freshet.core.Check;
import io.freshet.servers.PostgresServer;
import io.freshet.sql.rel.Lists;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/** A PostgreSQL database that runs one regression file, and tells what its tables hold at each point. */
final class RegressionOracle implements AutoCloseable {
    /** {@code columns} are as in CREATE TABLE. */
    record Table(String name, List<String> names, List<String> columns, List<String> key, List<List<String>> rows) {}

    record Timed(Reply reply, Instant now) {}

    /** Both sides keep their default settings. The others only steer PostgreSQL's own planner. */
    private static final Pattern IGNORED = Pattern.compile("(?is)(set|reset|explain|vacuum|copy\\s.*\\sto)\\b.*");

    private static final String OWN_NAMES = """
            SELECT proname FROM pg_proc WHERE oid >= 16384 UNION SELECT typname FROM pg_type WHERE oid >= 16384
            UNION SELECT oprname FROM pg_operator WHERE oid >= 16384 UNION SELECT collname FROM pg_collation WHERE oid >= 16384
            UNION SELECT nspname FROM pg_namespace WHERE oid >= 16384 UNION SELECT relname FROM pg_class WHERE oid >= 16384""";

    private static final String COLLATE =
            " || CASE WHEN attcollation IN (0, 100) OR atttypid = 'name'::regtype THEN '' ELSE ' COLLATE ' || attcollation::regcollation END";

    private final Connection connection;
    private final Map<String, Optional<Table>> tables = new HashMap<>();

    RegressionOracle(String database, String template) throws SQLException {
        PostgresServer server = PostgresServer.shared();
        server.execute("postgres", "CREATE DATABASE " + database + " TEMPLATE " + template);
        connection = DriverManager.getConnection(server.jdbcUrl(database) + "&preferQueryMode=simple&autosave=always");
        execute(
                "SET statement_timeout = '30s'; SET client_min_messages = error; SET max_parallel_workers_per_gather = 0");
    }

    /** Runs a statement that is no query. Many are meant to fail. */
    void run(PsqlScript.Step step) throws IOException {
        if (step.data() == null && IGNORED.matcher(step.sql()).matches()) {
            return;
        }
        tables.clear();
        try {
            if (step.data() == null) {
                execute(step.sql());
            } else {
                connection.unwrap(PGConnection.class).getCopyAPI().copyIn(step.sql(), new StringReader(step.data()));
            }
        } catch (SQLException refusal) {
            refusal(refusal);
        }
    }

    void forgetTables() {
        tables.clear();
    }

    Timed ask(String query) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("SELECT now(); " + query);
            ResultSet clock = statement.getResultSet();
            clock.next();
            Instant now = clock.getTimestamp(1).toInstant();
            statement.getMoreResults();
            ResultSet result = statement.getResultSet();
            List<String> columns = new ArrayList<>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                columns.add(result.getMetaData().getColumnLabel(i) + " "
                        + result.getMetaData()
                                .getColumnTypeName(i)
                                .replace("smallserial", "int2")
                                .replace("bigserial", "int8")
                                .replace("serial", "int4"));
            }
            return new Timed(new Reply.Rows(columns, Oracle.rows(result), List.of()), now);
        } catch (SQLException refusal) {
            return new Timed(refusal(refusal), Instant.now());
        }
    }

    /** The answer when the tables hold the same rows in the order of some keys over a row {@code t}, where * is all its columns. */
    Reply askReordered(String query, List<Table> read, String order) throws SQLException {
        execute("CREATE SCHEMA reordered");
        for (Table table : read) {
            String keys = order.replace("*", String.join(", ", table.names));
            try {
                execute("CREATE TABLE reordered.%1$s AS SELECT * FROM %1$s t ORDER BY %2$s"
                        .formatted(table.name, keys));
            } catch (SQLException unsortable) {
                refusal(unsortable);
            }
        }
        execute("SET search_path = reordered, public, pg_temp");
        Reply reply = ask(query).reply;
        execute("RESET search_path; DROP SCHEMA reordered CASCADE");
        return reply;
    }

    /** The tables and views of the file that are among these names. */
    List<Table> tables(Set<String> words) throws SQLException {
        List<Table> found = new ArrayList<>();
        String visible =
                "SELECT relname FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm') AND pg_table_is_visible(oid)";
        for (String name : column(visible)) {
            if (words.contains(name)) {
                if (!tables.containsKey(name)) {
                    tables.put(name, read(name));
                }
                tables.get(name).ifPresent(found::add);
            }
        }
        return found;
    }

    private Optional<Table> read(String name) throws SQLException {
        String attributes =
                " FROM pg_attribute WHERE attrelid = '\"" + name + "\"'::regclass AND attnum > 0 AND NOT attisdropped";
        String key =
                " AND attnum = ANY (SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = attrelid AND contype = 'p'"
                        + " AND attrelid NOT IN (SELECT inhparent FROM pg_inherits))";
        return !(ask("TABLE \"" + name + "\"").reply instanceof Reply.Rows rows)
                ? Optional.empty()
                : Optional.of(new Table(
                        '"' + name + '"',
                        column("SELECT quote_ident(attname)" + attributes + " ORDER BY attnum"),
                        column("SELECT format('%I %s', attname, format_type(atttypid, atttypmod))" + COLLATE
                                + attributes + " ORDER BY attnum"),
                        column("SELECT quote_ident(attname)" + attributes + key),
                        rows.rows()));
    }

    /** The names of all that the file has made. */
    List<String> ownNames() throws SQLException {
        return column(OWN_NAMES);
    }

    /** The type of a table's column, or with null of its first; none if there is no such table. */
    Optional<String> typeOf(String table, String column) throws SQLException {
        return column("SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = to_regclass('" + table
                        + "') AND " + (column == null ? "attnum = 1" : "attname = lower('" + column + "')"))
                .stream()
                .findFirst();
    }

    private List<String> column(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return Lists.map(Oracle.rows(statement.executeQuery(sql)), List::getFirst);
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }

    private static Reply refusal(SQLException refusal) {
        Check.that(
                !String.valueOf(refusal.getSQLState()).matches("08.*|57P.*|25P02"), "the oracle is gone: %s", refusal);
        return new Reply.Refusal(String.valueOf(refusal.getSQLState()), refusal.getMessage());
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
