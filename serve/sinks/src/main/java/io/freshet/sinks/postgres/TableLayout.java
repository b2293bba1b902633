package io.freshet.sinks.postgres;

import io.freshet.sinks.run.TargetException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A table as the server's catalog has it, whatever view it is meant for.
 *
 * @param storage changes when the table or one of its partitions is truncated, rewritten or made again
 * @param fingerprint changes with that, and with its columns, unique indexes, children and triggers, which foreign keys have too
 * @param partitionKey the columns by which it or a partition is partitioned, with an empty name for an expression
 * @param isLogged whether it and all its partitions are ordinary or partitioned tables, and none is unlogged
 * @param hasHeirs whether a table other than a partition inherits from it
 * @param hasRules whether it has any
 * @param hasTriggers whether it has any but those of constraints and the {@link TableGuard}
 * @param isReferredTo whether a foreign key refers to it or to a partition
 * @param refersToItself whether one of those is its own
 * @param isFullyIdentified whether its replica identity is the whole row
 * @param isOwned whether the role may alter it
 * @param mayBeGuarded whether the role may make triggers on it and on its partitions
 */
record TableLayout(
        String schema,
        String name,
        long storage,
        long fingerprint,
        List<Attribute> attributes,
        List<Index> indexes,
        List<String> partitionKey,
        boolean isLogged,
        boolean hasHeirs,
        boolean hasRules,
        boolean hasTriggers,
        boolean isReferredTo,
        boolean refersToItself,
        boolean isFullyIdentified,
        boolean isOwned,
        boolean isWritable,
        boolean mayBeGuarded) {
    private static final String STORAGE_OF_T =
            "coalesce(pg_relation_filenode(t)::int8, (SELECT sum(pg_relation_filenode(relid)::int8)::int8 FROM pg_partition_tree(t)), 0)";

    /** Of the table that is its parameter. */
    static final String FINGERPRINT = "(SELECT hashtextextended(concat(t::oid, ' ', " + STORAGE_OF_T + """
            , ARRAY(SELECT (attname, atttypid, atttypmod, attcollation, attnotnull) FROM pg_attribute WHERE attrelid = t AND attnum > 0 ORDER BY attnum),
            ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = t AND indisvalid AND (indisunique OR indisexclusion) ORDER BY 1),
            ARRAY(SELECT (oid, tgenabled) FROM pg_trigger WHERE tgrelid = ANY (t::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(t))) ORDER BY oid),
            ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = t ORDER BY 1)) COLLATE "C", 0) FROM to_regclass(?) t)""";

    /** The table that is its parameter, and all its partitions. */
    static final String TREE =
            "WITH root AS (SELECT to_regclass(?) AS t), tree AS (SELECT t AS relid FROM root UNION SELECT relid FROM root, pg_partition_tree(t)) ";

    /**
     * A column.
     *
     * @param id outlasts a renaming and a change of type, but not a dump. A column that replaces it has another.
     * @param declared its type, or the one under its domain
     * @param bare the same without its modifier
     * @param isBuiltIn whether that type comes with PostgreSQL
     * @param needsValue whether an insert that leaves it out is refused
     * @param isAlwaysIdentity whether it is an identity that no update may set
     * @param equality the operator by which an index compares its values. An extension's may be outside the search path.
     * @param isDeterministic whether its collation, if it has one, tells all texts apart
     */
    record Attribute(
            long id,
            String name,
            String declared,
            String bare,
            boolean isEnum,
            boolean isBuiltIn,
            boolean notNull,
            boolean needsValue,
            boolean isGenerated,
            boolean isAlwaysIdentity,
            String equality,
            boolean isDeterministic) {
        /** Whether that is the id of another column of the same table. */
        boolean isSiblingOf(long other) {
            return other != id && other >> Short.SIZE == id >> Short.SIZE;
        }
    }

    /**
     * An index of the table or of a partition that refuses some pairs of rows.
     *
     * @param columns with an empty name for an expression
     * @param isWhole whether it is a valid unique index of all of the table's rows
     */
    record Index(
            String name,
            List<String> columns,
            boolean isWhole,
            boolean takesNullsAsEqual,
            boolean isDeferrable,
            boolean isConstraint) {}

    /** Empty if there is no such table. */
    static Optional<TableLayout> read(String schema, String name, TargetConnection connection) throws SQLException {
        String table = TargetTable.quoted(schema, name);
        // Read first, so that whatever changes meanwhile makes it out of date.
        long fingerprint = connection
                .query("SELECT " + FINGERPRINT, row -> row.getLong(1), table)
                .getFirst();
        List<Attribute> attributes = attributesOf(table, connection);
        List<Index> indexes = indexesOf(table, connection);
        return connection
                .query(
                        TREE + "SELECT " + STORAGE_OF_T + """
                        , ARRAY(SELECT coalesce(attname::text, '') FROM tree JOIN pg_partitioned_table ON partrelid = relid
                            CROSS JOIN unnest(partattrs::int2[]) part LEFT JOIN pg_attribute ON attrelid = relid AND attnum = part),
                        (SELECT bool_and(relkind IN ('r', 'p') AND relpersistence = 'p') FROM tree JOIN pg_class ON oid = relid),
                        relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = t), relhasrules,
                        EXISTS (SELECT FROM tree JOIN pg_trigger ON tgrelid = relid AND NOT tgisinternal AND NOT starts_with(tgname, ?)),
                        EXISTS (SELECT FROM tree JOIN pg_constraint ON confrelid = relid),
                        EXISTS (SELECT FROM tree JOIN pg_constraint ON confrelid = relid AND conrelid IN (SELECT relid FROM tree)),
                        relreplident = 'f', pg_has_role(relowner, 'USAGE'), has_schema_privilege(relnamespace, 'CREATE')
                            AND (SELECT bool_and(has_table_privilege(t, needed)) FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) needed),
                        (SELECT bool_and(has_table_privilege(relid, 'TRIGGER')) FROM tree)
                        FROM root JOIN pg_class ON oid = t""",
                        row -> new TableLayout(
                                schema,
                                name,
                                row.getLong(1),
                                fingerprint,
                                attributes,
                                indexes,
                                strings(row, 2),
                                row.getBoolean(3),
                                row.getBoolean(4),
                                row.getBoolean(5),
                                row.getBoolean(6),
                                row.getBoolean(7),
                                row.getBoolean(8),
                                row.getBoolean(9),
                                row.getBoolean(10),
                                row.getBoolean(11),
                                row.getBoolean(12)),
                        table,
                        TableGuard.NAME)
                .stream()
                .findFirst();
    }

    static List<Attribute> attributesOf(String table, TargetConnection connection) throws SQLException {
        return connection.query(
                """
                WITH RECURSIVE typed AS (
                    SELECT attnum, atttypid AS type, atttypmod AS modifier, false AS has_default FROM pg_attribute
                    WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped
                    UNION ALL SELECT attnum, typbasetype, typtypmod, has_default OR typdefaultbin IS NOT NULL
                    FROM typed JOIN pg_type ON oid = type AND typtype = 'd')
                SELECT attname, format_type(type, modifier), format_type(type, -1), typtype = 'e', typnamespace = 'pg_catalog'::regnamespace,
                    attnotnull, attnotnull AND NOT (atthasdef OR has_default) AND attidentity = '', attgenerated <> '', attidentity = 'a',
                    (attrelid::int8 << 16) + attnum,
                    coalesce((SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_opclass
                        JOIN pg_am m ON m.oid = opcmethod JOIN pg_amop ON amopfamily = opcfamily JOIN pg_operator o ON o.oid = amopopr
                        WHERE opcintype = type AND opcdefault AND amname = 'btree' AND (amoplefttype, amoprighttype, amopstrategy) = (type, type, 3)
                            AND typnamespace <> 'pg_catalog'::regnamespace), '='),
                    NOT EXISTS (SELECT FROM pg_collation c WHERE c.oid = attcollation AND NOT collisdeterministic)
                FROM typed JOIN pg_type ON oid = type AND typtype <> 'd' JOIN pg_attribute USING (attnum)
                WHERE attrelid = to_regclass(?) ORDER BY attnum""",
                row -> new Attribute(
                        row.getLong(10),
                        row.getString(1),
                        row.getString(2),
                        row.getString(3),
                        row.getBoolean(4),
                        row.getBoolean(5),
                        row.getBoolean(6),
                        row.getBoolean(7),
                        row.getBoolean(8),
                        row.getBoolean(9),
                        row.getString(11),
                        row.getBoolean(12)),
                table,
                table);
    }

    static List<String> strings(ResultSet row, int column) throws SQLException {
        return Arrays.stream((Object[]) row.getArray(column).getArray())
                .map(String::valueOf)
                .toList();
    }

    /** A partition's share of its table's index is not listed. */
    private static List<Index> indexesOf(String table, TargetConnection connection) throws SQLException {
        return connection.query(
                TREE + """
                SELECT relname, ARRAY(SELECT coalesce(attname::text, '') FROM unnest((indkey::int2[])[0:indnkeyatts - 1]) part
                        LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = part),
                    indrelid = t AND indisunique AND indisvalid AND indpred IS NULL, indnullsnotdistinct, NOT indimmediate,
                    EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')
                FROM root, tree JOIN pg_index ON indrelid = relid JOIN pg_class ON oid = indexrelid
                WHERE (indisunique OR indisexclusion) AND (indrelid = t OR NOT relispartition) ORDER BY 1""",
                row -> new Index(
                        row.getString(1),
                        strings(row, 2),
                        row.getBoolean(3),
                        row.getBoolean(4),
                        row.getBoolean(5),
                        row.getBoolean(6)),
                table);
    }

    String quoted() {
        return TargetTable.quoted(schema, name);
    }

    Optional<Attribute> attribute(String column) {
        return attributes.stream().filter(each -> each.name().equals(column)).findFirst();
    }

    /** A foreign key to itself needs all changes in one statement, which rules don't allow. A sink that runs already may go on. */
    void requireNoRulesBesideOwnKey() throws TargetException {
        if (hasRules && refersToItself) {
            throw TargetException.refusal("it has both a rule and a foreign key to itself: use a trigger for the rule");
        }
    }

    /** Refuses what no view could be kept in, before anything reads its rows. */
    void requireUsable() throws TargetException {
        if (!isLogged) {
            throw TargetException.refusal(
                    "it must be an ordinary or partitioned table, and neither it nor a partition may be unlogged or foreign");
        }
        if (!isWritable) {
            throw TargetException.refusal(
                    "the role needs SELECT, INSERT, UPDATE and DELETE on it, and CREATE on its schema");
        }
        if (!mayBeGuarded) {
            throw TargetException.refusal(
                    "the role needs TRIGGER on it and on each partition, to keep others from changing the view's columns");
        }
        if (hasHeirs) {
            throw TargetException.refusal(
                    "another table inherits from it, whose rows would be deleted: use partitions");
        }
    }
}
