package io.freshet.postgres.server;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a server says of a publication.
 *
 * @param layout the tables and columns that can be followed
 * @param problems why other tables can't be, and which writes the publication makes PostgreSQL refuse; each with its remedy
 * @param omissions the columns and inheriting tables that the server does not send
 * @param asText the columns that are followed as text, with their types
 * @param relations the oids of all that was looked at, whose catalog rows any change to this must touch
 * @param types likewise
 */
public record Publication(
        Layout layout,
        List<String> problems,
        List<String> omissions,
        List<String> asText,
        Set<Long> relations,
        Set<Long> types) {
    /** Begins a transaction in which the catalog stands still. The server ends it if this node is paused. */
    public static final String BEGIN =
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; " + LeaderMark.LIMIT_SILENCE.replace("SET", "SET LOCAL");

    /**
     * Asks a server, which may be a standby.
     *
     * @throws SQLException also if the publication is missing, or leaves some kind of change out
     */
    public static Publication describe(Session session, String name) throws SQLException {
        session.execute(BEGIN);
        Publication publication = describeWithin(session, name);
        session.execute("COMMIT");
        return publication;
    }

    /** The publication as the session's snapshot has it. */
    public static Publication describeWithin(Session session, String name) throws SQLException {
        return new Description(session, name).publication();
    }

    /** All that an operator should know of. */
    public List<String> leftOut() {
        return Stream.concat(problems.stream(), omissions.stream()).toList();
    }
}
