package io.freshet.postgres.server;

import io.freshet.core.Hashing;
import io.freshet.core.codec.Codec;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.plan.SourceDef;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A publication's tables as a server's catalog has them. Logical decoding says nothing of DDL, so this holds all that
 * DDL could change under Freshet's copy. A stamp is the identity of some catalog rows, which changes when they do.
 */
public record Layout(String stamp, List<Table> tables) {
    public static final Codec<Layout> CODEC = Codec.of(Layout.class);

    /**
     * A table that can be followed.
     *
     * @param stamp of its membership in the publication
     * @param filter the publication's condition on its rows
     * @param highestColumn the number of the last column that it has ever had
     * @param leaves its partitions, or else itself
     */
    public record Table(
            long oid,
            String schema,
            String name,
            String stamp,
            String filter,
            boolean partitioned,
            int highestColumn,
            List<Column> columns,
            List<String> key,
            List<Leaf> leaves) {
        public String sqlName() {
            return Session.identifier(schema) + "." + Session.identifier(name);
        }

        /** What follows FROM to read its rows. An inheriting table is published by itself. */
        public String from() {
            return (partitioned ? "" : "ONLY ") + sqlName();
        }

        public Optional<Column> column(String columnName) {
            return columns.stream()
                    .filter(column -> column.name().equals(columnName))
                    .findFirst();
        }

        /** The same for as long as it has the same name, and its rows the same keys. */
        public long idIn(SourceDef source) {
            long hash =
                    Hashing.combine(Hashing.combine(source.id(), oid), sqlName().hashCode());
            for (String part : key) {
                Column column = column(part).orElseThrow();
                hash = Hashing.combine(
                        Hashing.combine(hash, column.number()),
                        column.storedAs().toString().hashCode());
            }
            // Lower ids are kept for what is built in.
            return hash >>> 2 | 1L << 62;
        }

        @Override
        public String toString() {
            return schema + "." + name;
        }
    }

    /**
     * A column that can be followed.
     *
     * @param inOlderRows the text of its value in rows that are older than it, or null
     * @param labels those of an enum, each with its identity
     */
    public record Column(
            String name,
            int number,
            SqlType type,
            String stamp,
            @Nullable String inOlderRows,
            List<String> labels) {
        /** Strings of any length are stored alike, so a column can be widened under its views. */
        public SqlType storedAs() {
            return storedAs(type);
        }

        public static SqlType storedAs(SqlType type) {
            return type.kind() == TypeKind.VARCHAR ? SqlType.TEXT : type;
        }
    }

    /**
     * A relation that stores rows.
     *
     * @param file changes when its rows are rewritten or truncated
     * @param stamp of its place in a partitioned table
     */
    public record Leaf(long oid, long file, String stamp) {}

    public Optional<Table> table(long oid) {
        return tables.stream().filter(table -> table.oid() == oid).findFirst();
    }
}
