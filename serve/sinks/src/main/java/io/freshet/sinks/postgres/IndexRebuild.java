package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.List;

/** The statements that drop one of a table's other unique indexes, with the foreign keys that refer to it, and that make it again as it was. */
record IndexRebuild(String drop, String create) {
    /**
     * It leaves out an index with anything that its definition doesn't tell, and one on which rests anything but foreign keys. A key that
     * acts on an update, or isn't checked when it is made, gets a guard: that fails if one of its rows refers to a value that changes.
     */
    private static final String OF_INDEXES = """
            SELECT coalesce(referrers.drops, '') || CASE WHEN c.oid IS NULL THEN format('DROP INDEX %s;', i.oid::regclass)
                    ELSE format('ALTER TABLE %s DROP CONSTRAINT %I;', indrelid::regclass, conname) END,
                CASE WHEN c.oid IS NULL THEN pg_get_indexdef(i.oid)
                    ELSE format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
                        indrelid::regclass, conname, pg_get_constraintdef(c.oid), obj_description(c.oid, 'pg_constraint')) END
                    || format('; COMMENT ON INDEX %s IS %L;', i.oid::regclass, obj_description(i.oid, 'pg_class')) || coalesce(referrers.adds, '')
            FROM pg_index JOIN pg_class i ON i.oid = indexrelid LEFT JOIN pg_constraint c ON conindid = i.oid AND contype <> 'f',
              LATERAL (SELECT array_agg(f.oid) AS oids,
                  string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname) || CASE WHEN confupdtype = 'a' AND convalidated THEN ''
                    ELSE format('SELECT 1 / (NOT EXISTS (SELECT FROM %s r, %s t, %s AND %s AND (%s)))::int;',
                      conrelid::regclass, confrelid::regclass, ?::text, refers, changes) END, '') FILTER (WHERE conparentid = 0) AS drops,
                  string_agg(format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L;',
                    conrelid::regclass, conname, pg_get_constraintdef(f.oid), obj_description(f.oid, 'pg_constraint')), '') FILTER (WHERE conparentid = 0) AS adds
                FROM pg_constraint f, LATERAL (SELECT string_agg(format('r.%I = t.%I', r.attname, t.attname), ' AND ') AS refers,
                    string_agg(CASE WHEN t.attname = ANY (?) THEN format('ROW(t.%1$I)::text <> ROW(s.%1$I)::text', t.attname) ELSE 'true' END, ' OR ') AS changes
                  FROM unnest(f.conkey, f.confkey) pairs(referring, referred) JOIN pg_attribute r ON (r.attrelid, r.attnum) = (f.conrelid, referring)
                    JOIN pg_attribute t ON (t.attrelid, t.attnum) = (f.confrelid, referred)) columns
                WHERE conindid = i.oid AND contype = 'f' AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = f.oid AND tgenabled <> 'O')) referrers
            WHERE indrelid = to_regclass(?) AND relname = ANY (?) AND relkind = 'i' AND NOT relispartition AND indimmediate AND indisvalid
                AND NOT indisclustered AND NOT indisreplident AND reltablespace = 0 AND (c.oid IS NULL OR reloptions IS NULL)
                AND NOT EXISTS (SELECT FROM pg_depend WHERE deptype = 'n' AND (classid = 'pg_constraint'::regclass AND objid = ANY (referrers.oids)) IS NOT TRUE
                    AND (refclassid, refobjid) IN (('pg_class'::regclass, i.oid), ('pg_constraint'::regclass, c.oid)))""";

    /**
     * Runs an update without those indexes, and says whether that worked. Readers of the table wait until the transaction ends.
     *
     * @param differing what follows its FROM: the new version {@code s} of each row {@code t} that it changes
     */
    static boolean around(String update, String differing, TargetTable table, TargetConnection connection)
            throws SQLException {
        List<IndexRebuild> rebuilds = connection.query(
                OF_INDEXES,
                row -> new IndexRebuild(row.getString(1), row.getString(2)),
                differing,
                DigestRow.Subject.of(table).columns().toArray(String[]::new),
                table.quoted(),
                table.otherIndexes().stream().map(TableLayout.Index::name).toArray(String[]::new));
        // A table with checks pending can't be altered, and while the lock is awaited every new reader waits too.
        return !rebuilds.isEmpty()
                && connection.attempt("SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL lock_timeout = '1s';"
                        + rebuilds.stream().map(IndexRebuild::drop).collect(joining())
                        + "SET CONSTRAINTS ALL DEFERRED;" + update + "; SET CONSTRAINTS ALL IMMEDIATE;"
                        + rebuilds.stream().map(IndexRebuild::create).collect(joining()));
    }
}
