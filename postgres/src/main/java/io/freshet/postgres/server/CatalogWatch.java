package io.freshet.postgres.server;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Notices DDL on the published tables, with a query that takes no locks and is cheap enough to follow every batch of
 * changes. It belongs to one session.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
public final class CatalogWatch {
    /** Any change to a catalog row gives it a new {@code xmin}. Vacuum's updates in place don't. */
    private static final String FINGERPRINT = """
            PREPARE fingerprint AS SELECT count(*) || ' ' || sum(hashtextextended(x::text, 0)) FROM (
              SELECT xmin FROM pg_publication UNION ALL SELECT xmin FROM pg_publication_rel UNION ALL SELECT xmin FROM pg_publication_namespace
              UNION ALL SELECT xmin FROM pg_class WHERE oid = ANY (%1$s)
              UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (%2$s) AND attnum > 0
              UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (%2$s)
              UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid = ANY (%1$s)
              UNION ALL SELECT xmin FROM pg_inherits WHERE inhparent = ANY (%1$s || ARRAY(SELECT partrelid FROM pg_partitioned_table))
              UNION ALL SELECT xmin FROM pg_enum WHERE %3$b) AS rows(x)""";

    /** Finds what can wait: new tables, and grants that let one be followed. */
    private static final String CENSUS = """
            SELECT concat(sum(hashtextextended(xmin::text, 0)), ' ', (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_namespace))
            FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence = 'p'""";

    private static final Duration CENSUS_PERIOD = Duration.ofSeconds(1);

    private final Session session;
    private final String name;
    private Publication publication;
    private String fingerprint = "";
    private String census = "";
    private long censusAtNanos = System.nanoTime();

    public CatalogWatch(Session session, String name) throws SQLException {
        this.session = session;
        this.name = name;
        this.publication = Publication.describe(session, name);
        settle();
    }

    public Publication publication() {
        return publication;
    }

    /** Describes the publication again if it may have changed, and says whether its layout has. */
    public boolean refresh() throws SQLException {
        boolean due = System.nanoTime() - censusAtNanos >= CENSUS_PERIOD.toNanos();
        if (text("EXECUTE fingerprint").equals(fingerprint)
                && (!due || takeCensus().equals(census))) {
            return false;
        }
        Layout before = publication.layout();
        settle();
        return !publication.layout().equals(before);
    }

    /** The fingerprint depends on the description and must not be newer than it, so they alternate until they agree. */
    private void settle() throws SQLException {
        for (Layout watched = null;
                !publication.layout().equals(watched);
                publication = Publication.describe(session, name)) {
            watched = publication.layout();
            List<Layout.Table> tables = watched.tables();
            Stream<Long> leaves =
                    tables.stream().flatMap(table -> table.leaves().stream()).map(Layout.Leaf::oid);
            session.execute("DEALLOCATE ALL; "
                    + FINGERPRINT.formatted(
                            Publication.oids(Stream.concat(tables.stream().map(Layout.Table::oid), leaves)
                                    .distinct()),
                            Publication.oids(tables.stream().map(Layout.Table::oid)),
                            tables.stream()
                                    .flatMap(table -> table.columns().stream())
                                    .anyMatch(column -> !column.labels().isEmpty())));
            census = takeCensus();
            fingerprint = text("EXECUTE fingerprint");
        }
    }

    private String takeCensus() throws SQLException {
        censusAtNanos = System.nanoTime();
        return text(CENSUS);
    }

    private String text(String sql) throws SQLException {
        return session.one(sql, row -> String.valueOf(row.getString(1)));
    }
}
