package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import io.freshet.testkit.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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

    void reset() throws SQLException {
        execute("DEALLOCATE ALL");
        execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s");
        execute("CREATE FUNCTION s.now() RETURNS timestamptz STABLE RETURN current_setting('test.now')::timestamptz");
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

    /** Runs a write. One that a constraint refuses changes nothing, like any other write that matches no row. */
    void write(String sql) throws SQLException {
        try {
            execute(sql);
        } catch (SQLException refusal) {
            if (!refusal.getSQLState().startsWith("23")) {
                throw refusal;
            }
        }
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

    /** Throws if PostgreSQL can't even plan the view, as when it folds a constant that fails. */
    Answer read(String view, List<Type> types) throws SQLException {
        try {
            return Answer.of(Lists.map(query("EXECUTE " + view), row -> Answer.row(row, types)));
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
