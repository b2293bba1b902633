package io.freshet.catalog.access;

import java.util.List;

/**
 * A REVOKE on a followed table whose name may have passed to another in PostgreSQL already. It applies to each table that
 * gets the name, until the source has caught up.
 *
 * @param tickMicros the catalog has all that was done before the statement once the source has a moment of this tick or later
 */
public record Revocation(String source, String table, List<Privilege> privileges, long tickMicros) {
    public Revocation {
        privileges = List.copyOf(privileges);
    }

    /** Whether this does all that another does, for at least as long. */
    boolean covers(Revocation other) {
        return table.equals(other.table)
                && privileges.containsAll(other.privileges)
                && other.isSettledBy(source, tickMicros);
    }

    /** Whether a moment of a source shows that this has nothing more to wait for. */
    public boolean isSettledBy(String ofSource, long momentsTickMicros) {
        return source.equals(ofSource) && tickMicros <= momentsTickMicros;
    }
}
