package io.freshet.bench.drive;

import io.freshet.bench.data.Table;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The database behind one source, which the writers go to. */
public sealed interface Primary permits PostgresPrimary, MysqlPrimary {
    /**
     * What the database's own log says.
     *
     * @param count its commits since the load
     * @param positions gives a commit's position for the id that its writer was told
     */
    record Commits(long count, LongUnaryOperator positions) {}

    /** Takes statements in PostgreSQL's SQL. */
    void createTables(List<String> statements) throws SQLException;

    /** Takes lines in COPY's text format. */
    void load(Table table, String lines) throws SQLException, IOException;

    /** Makes a source of it once it has been loaded, and gives its position. */
    long follow(Endpoint gateway) throws SQLException;

    /** Notes, until interrupted, how many acknowledged commits the end of its log holds. */
    void mark(Acks acks, Duration period) throws SQLException, InterruptedException;

    /** For when the writers have stopped. */
    Commits commits() throws SQLException;
}
