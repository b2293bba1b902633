package io.freshet.postgres.server;

import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A publication's tables as a server's catalog has them. Logical decoding says nothing of DDL, so this holds all that
 * DDL could change under Freshet's copy. A stamp is the version of some catalog rows. It changes whenever they do, and no
 * later statement can change it back.
 *
 * @param stamp of the publication itself
 */
public record Layout(String stamp, List<Table> tables) {
    /**
     * A table that can be followed.
     *
     * @param stamp of its name and storage, and of its partitions'
     * @param highestColumn the number of the last column that it has ever had
     * @param droppedColumns how many it has lost
     * @param key empty if its rows are known only by all their values
     * @param leaves its partitions, or else itself
     * @param senders the relations under whose names its changes come
     * @param collation its database's default, or null for C
     * @param encoding its database's, or null for UTF-8
     * @param otherKey its primary key, if that is published and is not {@code key}
     * @param birth null if the role may not read the server's identifier
     */
    public record Table(
            long oid,
            String schema,
            String name,
            String stamp,
            boolean partitioned,
            int highestColumn,
            int droppedColumns,
            List<Column> columns,
            List<String> key,
            List<Leaf> leaves,
            List<Sender> senders,
            List<Heir> heirs,
            @Nullable Collation collation,
            @Nullable String encoding,
            @Nullable List<String> otherKey,
            @Nullable Birth birth) {
        public String sqlName() {
            return Session.identifier(schema) + "." + Session.identifier(name);
        }

        /** What follows FROM to read its rows. An inheriting table is followed by itself. */
        public String from() {
            return (partitioned ? "" : "ONLY ") + sqlName();
        }

        public Optional<Column> column(String columnName) {
            return columns.stream()
                    .filter(column -> column.name().equals(columnName))
                    .findFirst();
        }

        public Optional<Column> column(int number) {
            return columns.stream().filter(column -> column.number() == number).findFirst();
        }

        /** Whether it is partitioned, and each change says which partition it is to. */
        public boolean namesItsLeaves() {
            return partitioned
                    && (leaves.isEmpty()
                            || senders.stream()
                                    .map(Sender::oid)
                                    .toList()
                                    .equals(leaves.stream().map(Leaf::oid).toList()));
        }

        public Optional<Leaf> leaf(long leafOid) {
            return leaves.stream().filter(leaf -> leaf.oid() == leafOid).findFirst();
        }

        /** The {@linkplain Leaf#entries entries} of all its leaves. */
        public Set<String> entries() {
            return leaves.stream().flatMap(leaf -> leaf.entries().stream()).collect(Collectors.toSet());
        }

        /** Those of all its columns. */
        public Set<String> typeStamps() {
            return columns.stream()
                    .flatMap(column -> column.typeStamps().stream())
                    .collect(Collectors.toSet());
        }

        @Override
        public String toString() {
            return schema + "." + name;
        }
    }

    /**
     * A column that can be followed.
     *
     * @param typeStamps of every enum label and composite's field within its type
     * @param inOlderRows the text of its value in rows that are older than it, or null
     * @param differsByLeaf true if the table's partitions don't agree on that value, or else null
     */
    public record Column(
            String name,
            int number,
            SqlType type,
            long typeOid,
            String stamp,
            List<String> typeStamps,
            @Nullable String inOlderRows,
            @Nullable Boolean differsByLeaf) {
        /** Whether the server writes a value of that type as it would for this column. */
        public boolean isWrittenAs(long otherOid) {
            return typeOid == otherOid || (isString(typeOid) && isString(otherOid));
        }

        private static boolean isString(long oid) {
            return oid == SqlType.TEXT.oid() || oid == SqlType.VARCHAR.oid();
        }
    }

    /**
     * A relation that stores rows.
     *
     * @param stamp of all that puts it in its table and in the publication
     * @param filter the oid of the publication's entry whose condition its rows must meet, or 0
     * @param ownKey its key, if its table has none and its changes come under its own name
     * @param keyIndex the oid of the index that keeps its rows' key unique, if they have one. Under another, or in between, two rows may
     *     have had the same.
     */
    public record Leaf(
            long oid,
            String stamp,
            long filter,
            Storage storage,
            @Nullable List<String> ownKey,
            @Nullable Long keyIndex) {
        /** The publication's entries that name it, an ancestor or one of their schemas. Each is its oid and its stamp. */
        public Set<String> entries() {
            return Families.entriesIn(stamp);
        }

        /** See {@link Families#DETACHING}. The end of that changes its stamp. */
        public boolean isBesideADetachment() {
            return stamp.startsWith(Families.DETACHING);
        }

        /** Whether it is no partition, and only an entry of its own publishes it. */
        public boolean isListedAlone() {
            return Families.isListedAlone(stamp);
        }
    }

    /**
     * Where a leaf's rows are.
     *
     * @param file changes when they are rewritten or truncated
     * @param toast the oid of the table for its long values, or 0. {@code ALTER TABLE} makes a new one whenever it
     *     rewrites the rows, and {@code TRUNCATE} and {@code VACUUM FULL} never do.
     * @param truncatedLast whether an index got the very next file number. A rewrite spends some in between on a
     *     temporary table's types, so only {@code TRUNCATE} leaves that, or a move to another tablespace.
     */
    public record Storage(
            long file,
            long toast,
            boolean truncatedLast,
            @Nullable Long tablespace) {}

    /**
     * With its oid, this tells a table from any other on any server.
     *
     * @param database its cluster's system identifier, and its oid there
     * @param xid the transaction that made the table
     */
    public record Birth(String database, long xid) {}

    /** A relation under whose name changes come, and the columns that it sends, in its own order. */
    public record Sender(long oid, List<String> fields) {}

    /** A table that inherits from another, whether or not it is published. */
    public record Heir(long oid, String name) {}

    public boolean hasFilters() {
        return tables.stream().flatMap(table -> table.leaves().stream()).anyMatch(leaf -> leaf.filter() != 0);
    }

    public Optional<Table> table(long oid) {
        return tables.stream().filter(table -> table.oid() == oid).findFirst();
    }
}
