package io.freshet.sinks.postgres;

import io.freshet.catalog.SinkDef;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.util.List;

/** The other tables that have a foreign key to or from a sink's. No transaction spans two sinks, so each could wait for the other for ever. */
final class Relatives {
    /** A key of a partition binds the tables that it is a part of too. */
    private static final String QUERY = TableLayout.TREE + """
            SELECT DISTINCT nspname, relname FROM tree JOIN pg_constraint ON contype = 'f' AND relid IN (conrelid, confrelid),
                unnest(ARRAY[conrelid, confrelid]) ends(one),
                LATERAL (SELECT one UNION SELECT whole FROM pg_partition_ancestors(one) wholes(whole)) others(other)
                JOIN pg_class c ON c.oid = other JOIN pg_namespace n ON n.oid = relnamespace
            WHERE one NOT IN (SELECT relid FROM tree) ORDER BY 1, 2""";

    private Relatives() {}

    /** Lists them. It refuses one that a sink writes by its progress, which covers other clusters and other names of the server. */
    static List<SinkDef.Destination> of(TableSession session, SinkDef.Table table)
            throws SQLException, TargetException {
        List<SinkDef.Table> relatives = session.connection()
                .query(
                        QUERY,
                        row -> new SinkDef.Table(table.server(), row.getString(1), row.getString(2)),
                        session.quoted());
        for (SinkDef.Table relative : relatives) {
            if (ProgressRow.isHeld(relative, session.connection())) {
                throw TargetException.tiedTo(relative);
            }
        }
        return List.copyOf(relatives);
    }
}
