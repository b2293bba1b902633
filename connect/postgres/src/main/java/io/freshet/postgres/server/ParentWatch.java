package io.freshet.postgres.server;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notices that a table may have had a partition or child for a while. One that came and went, and was then dropped, leaves
 * no row in the catalog and nothing in the stream. But its coming made the server, a standby too, parse again every
 * prepared statement that names the parent, and the literal {@code 'now'} says when a statement was last parsed.
 */
final class ParentWatch {
    private final Session session;
    private List<String> parents = List.of();
    private String parsedAt = "";

    ParentWatch(Session session) {
        this.session = session;
    }

    /** Watches those of these tables that have had a member. A table's first changes its own row in the catalog. */
    void watch(Set<Long> relations) throws SQLException {
        List<String> found = session.all(
                "SELECT oid FROM pg_class WHERE relhassubclass AND oid = ANY (" + Session.oids(relations)
                        + ") ORDER BY 1",
                row -> row.getString(1));
        if (found.equals(parents)) {
            return;
        }
        if (!parents.isEmpty()) {
            session.execute("DEALLOCATE parents");
        }
        if (!found.isEmpty()) {
            // A regclass names a table without locking it.
            session.execute("PREPARE parents AS SELECT 'now'::timestamptz WHERE ARRAY["
                    + found.stream().map(oid -> "'" + oid + "'::regclass").collect(Collectors.joining(", "))
                    + "] IS NOT NULL");
        }
        parents = found;
        parsedAt = "";
    }

    /** Whether a parent may have been altered since the last call, or was not watched for all of that time. */
    boolean hasStirred() throws SQLException {
        String before = parsedAt;
        parsedAt = parents.isEmpty() ? before : session.one("EXECUTE parents", row -> row.getString(1));
        return !parsedAt.equals(before);
    }
}
