package io.freshet.e2e.differential;

import io.freshet.servers.PostgresServer;
import io.freshet.sql.rel.Lists;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.postgresql.PGConnection;

/** A PostgreSQL database that holds one case at a time, with its views as plain views. */
final class Oracle implements AutoCloseable {
    private final Connection connection;

    Oracle() throws SQLException {
        connection = PostgresServer.shared().newDatabase();

        execute(
                "SET search_path = s, pg_catalog; SET jit = off; SET statement_timeout = '5s'; SET client_min_messages = error");
    }

    Connection connection() {
        return connection;
    }

    void reset() throws SQLException {
        execute("DEALLOCATE ALL; DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s;"
                + "CREATE FUNCTION s.now() RETURNS timestamptz STABLE RETURN current_setting('test.now')::timestamptz");
    }

    /** Sets what {@code now()} gives, which here is a function that hides PostgreSQL's own. */
    void setTime(Instant time) throws SQLException {
        execute("SET test.now = '" + time + "'");
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Making files is most of what a small table costs, and one whose values stay in their rows needs half as many. */
    void defineTable(String sql) throws SQLException {
        execute(sql.replaceAll(
                "\\b(text|varchar\\(20\\)|numeric(\\(30, 2\\))?|bytea|jsonb|bigint\\[])(?=[ ,])", "$1 STORAGE PLAIN"));
    }

    /**
     * Runs a write, and gives the table's rows after it. One that a constraint refuses changes nothing, like any other write
     * that matches no row.
     */
    List<List<String>> write(String sql, String table) throws SQLException {
        try {
            return queries(sql.replace("TRUNCATE", "DELETE FROM") + "; TABLE " + table)
                    .getLast();
        } catch (SQLException refusal) {
            if (!refusal.getSQLState().startsWith("23")) {
                throw refusal;
            }
            return query("TABLE " + table);
        }
    }

    /** The rows of each statement that has some, in one round trip. */
    private List<List<List<String>>> queries(String sql) throws SQLException {
        List<List<List<String>>> results = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            for (boolean rows = statement.execute(sql);
                    rows || statement.getUpdateCount() >= 0;
                    rows = statement.getMoreResults()) {
                if (rows) {
                    results.add(rows(statement.getResultSet()));
                }
            }
        }
        return results;
    }

    void copy(String sql, String data) throws SQLException, IOException {
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(data));
    }

    /** A query's rows, in text form. */
    record Table(int width, List<List<String>> rows) {}

    List<List<String>> query(String sql) throws SQLException {
        return table(sql).rows();
    }

    Table table(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return new Table(result.getMetaData().getColumnCount(), rows(result));
        }
    }

    static List<List<String>> rows(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                row.add(result.getString(i));
            }
            rows.add(row);
        }
        return rows;
    }

    List<String> columns(String view) throws SQLException {
        String sql = "SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute"
                + " WHERE attrelid = '" + view + "'::regclass AND attnum > 0 ORDER BY attnum";
        return Lists.map(query(sql), List::getFirst);
    }

    /** Defines a view, and a statement that reads it, so that it is planned only once. */
    void defineView(String name, String query) throws SQLException {
        execute("CREATE VIEW " + name + " AS " + query + "; PREPARE " + name + " AS TABLE " + name);
    }

    /** Reads views with their types, all at once unless one fails. */
    List<Answer> read(SequencedMap<String, List<Type>> views) throws SQLException {
        List<Answer> answers = new ArrayList<>();
        try {
            Iterator<List<List<String>>> results = queries("EXECUTE " + String.join("; EXECUTE ", views.keySet()))
                    .iterator();
            views.values().forEach(types -> answers.add(Answer.of(results.next(), types)));
        } catch (SQLException _) {
            for (Map.Entry<String, List<Type>> view : views.entrySet()) {
                answers.add(read(view.getKey(), view.getValue()));
            }
        }
        return answers;
    }

    /** Throws if PostgreSQL can't even plan the view, as when it folds a constant that fails. */
    Answer read(String view, List<Type> types) throws SQLException {
        try {
            return Answer.of(query("EXECUTE " + view), types);
        } catch (SQLException failure) {
            if (!failure.getSQLState().startsWith("2")) {
                throw failure;
            }
            query("EXPLAIN SELECT * FROM " + view);
            return new Answer(List.of(), Set.of(failure.getSQLState()));
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
