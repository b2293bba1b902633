package io.freshet.postgres.server;

import io.freshet.core.ClusterVersion;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Notices DDL on the published tables, with a query that takes no locks and is cheap enough to follow every batch of
 * changes. It belongs to one session.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
public final class CatalogWatch {
    /** Any change to a catalog row gives it a new {@code xmin}. Vacuum's updates in place don't. */
    private static final String FINGERPRINT = """
            PREPARE fingerprint AS SELECT pg_is_in_recovery() || ' ' || (%5$s) || ' ' || count(*) || ' ' || sum(hashtextextended(x::text, 0)) FROM (
              SELECT xmin FROM pg_publication UNION ALL SELECT xmin FROM pg_publication_rel UNION ALL SELECT xmin FROM pg_publication_namespace
              UNION ALL SELECT xmin FROM pg_class WHERE oid = ANY (%1$s)
              UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (%2$s) AND attnum > 0
              UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (%1$s)
              UNION ALL SELECT xmin FROM pg_inherits WHERE inhparent = ANY (%1$s)
              UNION ALL SELECT xmin FROM pg_type WHERE oid = ANY (%3$s)
              UNION ALL SELECT xmin FROM pg_namespace WHERE oid = ANY (%4$s)
              UNION ALL SELECT xmin FROM pg_enum WHERE enumtypid = ANY (%3$s)) AS rows(x)""";

    /** A hash, since the name need not be in the database's encoding. */
    private static final String DATABASE = "SELECT hashtextextended(current_database(), 0)";

    private static final String SCHEMAS = """
            SELECT relnamespace FROM pg_class WHERE oid = ANY (%s) UNION SELECT typnamespace FROM pg_type WHERE oid = ANY (%s)""";

    /** Finds what can wait: new tables, and grants that let one be followed. */
    private static final String CENSUS = """
            SELECT concat(sum(hashtextextended(xmin::text, 0)), ' ', (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_namespace),
                          ' ', (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_auth_members),
                          ' ', (SELECT rolbypassrls FROM pg_roles WHERE rolname = current_user))
            FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence = 'p'""";

    private static final Duration CENSUS_PERIOD = Duration.ofSeconds(1);

    private final Session session;
    private final String name;
    private final String database;
    private final ParentWatch parents;
    private Publication publication;
    private String fingerprint = "";
    private String census = "";
    private long censusAtNanos;

    /** The cluster's at the last description, which says more at a later one. */
    private int version;

    public CatalogWatch(Session session, String name) throws SQLException {
        this.session = session;
        this.name = name;
        this.database = text(DATABASE);
        this.parents = new ParentWatch(session);
        this.publication = describe();
    }

    public Publication publication() {
        return publication;
    }

    /**
     * Describes the publication again if it may have changed.
     *
     * @param thorough whether new tables are looked for even if they were a moment ago
     */
    public Layout refresh(boolean thorough) throws SQLException {
        parents.ask();
        boolean due = thorough || System.nanoTime() - censusAtNanos >= CENSUS_PERIOD.toNanos();
        if (!text("EXECUTE fingerprint").equals(fingerprint)
                || version != ClusterVersion.spoken()
                || (due && !takeCensus().equals(census))) {
            publication = describe();
        }
        return publication.layout();
    }

    /** Whether the server was a primary at the last look. */
    public boolean isOnPrimary() {
        return fingerprint.startsWith("false");
    }

    /** The oids of the tables that may have had a partition or child which no description has shown, as the refreshes since the last call have found. */
    public Set<Long> takeVisited() {
        return parents.takeStirred();
    }

    /** In one snapshot with its fingerprint, so that no change falls between the two. */
    private Publication describe() throws SQLException {
        version = ClusterVersion.spoken();
        session.execute(Publication.BEGIN);
        Publication described = Publication.describeWithin(session, name);
        // A partition's columns change only with its table's.
        Set<Long> withOwnColumns = new TreeSet<>(described.relations());
        described.layout().tables().stream()
                .filter(Layout.Table::partitioned)
                .forEach(table -> table.leaves().forEach(leaf -> withOwnColumns.remove(leaf.oid())));
        parents.watch(described.relations());
        List<Long> schemas = session.all(
                SCHEMAS.formatted(Session.oids(described.relations()), Session.oids(described.types())),
                row -> row.getLong(1));
        session.execute((fingerprint.isEmpty() ? "" : "DEALLOCATE fingerprint; ")
                + FINGERPRINT.formatted(
                        Session.oids(described.relations()),
                        Session.oids(withOwnColumns),
                        Session.oids(described.types()),
                        Session.oids(schemas),
                        DATABASE));
        census = takeCensus();
        fingerprint = text("EXECUTE fingerprint; COMMIT");
        // A standby replays a renaming without ending its sessions, and another database may have the name by now.
        if (!text(DATABASE).equals(database)) {
            throw new SQLException("the database has been renamed");
        }
        return described;
    }

    private String takeCensus() throws SQLException {
        censusAtNanos = System.nanoTime();
        return text(CENSUS);
    }

    private String text(String sql) throws SQLException {
        return session.one(sql, row -> String.valueOf(row.getString(1)));
    }
}
