package io.freshet.bench.drive;

import io.freshet.bench.data.Batch;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.verify.History;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLState;

/** Sends the big statements and the small ones that conflict with them, and tells the history what each did to the batch. */
public final class BigWriter implements AutoCloseable {
    /** A big statement's acknowledgement. */
    public record Saved(Frontier position, long rows) {}

    private final Run run;
    private final Writers writers;
    private final BatchFiles files;
    private final int rows;
    private final Connection connection;

    /** The position at which each row was deleted alone, since the batch was last loaded. */
    private final Map<Integer, Long> deletions = new HashMap<>();

    private int nextToDelete;
    private int addedKg;

    public BigWriter(Run run, Writers writers, Gateways gateways, BatchFiles files, int rows) throws SQLException {
        this.run = run;
        this.writers = writers;
        this.files = files;
        this.rows = rows;
        this.connection = gateways.pick(0).connect();
    }

    /** Returns at the statement's acknowledgement, or with nothing if it was cancelled. */
    public Optional<Saved> send(BigStatement statement) throws SQLException, IOException {
        try (Statement sql = connection.createStatement()) {
            long changed = statement == BigStatement.COPY
                    ? files.send(
                            connection.unwrap(PGConnection.class).getCopyAPI().copyIn(statement.sql()))
                    : sql.executeLargeUpdate(statement.sql());
            Frontier position = Setup.lastCommit(connection);
            writers.savedElsewhere(List.of(), position);
            return Optional.of(new Saved(position, changed));
        } catch (SQLException e) {
            if (!PSQLState.QUERY_CANCELED.getState().equals(e.getSQLState())) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Asks the server to end the statement that another thread has sent. */
    public void cancel() throws SQLException {
        connection.unwrap(PGConnection.class).cancelQuery();
    }

    /** Deletes one of the batch's first rows by its key, if it is there. Each call takes another. */
    void deleteOne(Connection through) throws SQLException {
        int id = Batch.FIRST_ID + nextToDelete++;
        try (Statement sql = through.createStatement()) {
            if (sql.executeUpdate("DELETE FROM " + Table.SHIPMENTS.qualifiedName() + " WHERE id = " + id) > 0) {
                Frontier position = Setup.lastCommit(through);
                writers.savedElsewhere(List.of(), position);
                deletions.put(id, positionOf(position));
                history().edited(new History.BatchEdit(positionOf(position), true, 0, "id = " + id));
            }
        }
    }

    /** Call it once {@link #deleteOne} has stopped, when it is known which rows the statement can have found. */
    public void record(BigStatement statement, Saved saved) {
        long position = positionOf(saved.position());
        if (statement == BigStatement.COPY) {
            deletions.values().removeIf(deleted -> deleted < position);
            addedKg = 0;
        }
        addedKg += statement == BigStatement.UPDATE ? 1 : 0;
        List<String> gone = deletions.entrySet().stream()
                .filter(deleted -> deleted.getValue() < position)
                .map(deleted -> deleted.getKey().toString())
                .toList();
        if (saved.rows() != rows - gone.size()) {
            run.findings()
                    .wrong("the %s of %d rows changed %d"
                            .formatted(statement.name(), rows - gone.size(), saved.rows()));
        }
        String condition = gone.isEmpty() ? "true" : "id NOT IN (" + String.join(", ", gone) + ")";
        history().edited(new History.BatchEdit(position, statement == BigStatement.DELETE, addedKg, condition));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private History history() {
        return Check.notNull(run.history(), "the history");
    }

    private static long positionOf(Frontier commit) {
        return commit.position(Source.SHIPMENTS.sqlName());
    }
}
