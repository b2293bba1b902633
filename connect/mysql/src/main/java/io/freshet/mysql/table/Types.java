package io.freshet.mysql.table;

import io.freshet.expr.Collated;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.locale.Collations;
import io.freshet.mysql.table.Column.Kind;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives each of MySQL's types one of Freshet's that holds all its values. */
final class Types {
    private static final Pattern LABEL = Pattern.compile("'((?:[^']++|'')*+)'");
    private static final SqlType UNSIGNED_64 = SqlType.numeric(20, 0);

    /**
     * A row of {@code information_schema.COLUMNS}.
     *
     * @param type the whole of it, such as {@code int unsigned}
     * @param length in characters, or for numbers in digits
     */
    record Declared(String name, String base, String type, long length, int scale, String charset, String collation) {}

    /** @param type null if the column is left out, and otherwise the reason is empty */
    record Mapped(Column column, @Nullable SqlType type, String reason) {}

    private Types() {}

    /** @param identity the column's, from which its labels get theirs */
    static Mapped map(Declared column, String source, String table, long identity) {
        boolean unsigned = column.type().contains(" unsigned");
        Kind whole = unsigned ? Kind.UNSIGNED : Kind.SIGNED;
        return switch (column.base()) {
            case "tinyint" -> plain(column, whole, SqlType.INT2);
            case "smallint" -> plain(column, whole, unsigned ? SqlType.INT4 : SqlType.INT2);
            case "mediumint" -> plain(column, whole, SqlType.INT4);
            case "int" -> plain(column, whole, unsigned ? SqlType.INT8 : SqlType.INT4);
            case "bigint" -> plain(column, whole, unsigned ? UNSIGNED_64 : SqlType.INT8);
            case "bit" -> plain(column, Kind.BITS, column.length() == Long.SIZE ? UNSIGNED_64 : SqlType.INT8);
            case "decimal" -> plain(column, Kind.DECIMAL, SqlType.numeric((int) column.length(), column.scale()));
            case "float" -> plain(column, Kind.FLOATING, SqlType.FLOAT4);
            case "double" -> plain(column, Kind.FLOATING, SqlType.FLOAT8);
            case "year" -> plain(column, Kind.YEAR, SqlType.INT2);
            case "date" -> plain(column, Kind.DATE, SqlType.DATE);
            case "datetime" -> plain(column, Kind.DATETIME, SqlType.TIMESTAMP);
            case "timestamp" -> plain(column, Kind.TIMESTAMP, SqlType.TIMESTAMPTZ);
            case "time" -> plain(column, Kind.TIME, SqlType.INTERVAL);
            case "char", "varchar" ->
                text(column, column.length() == 0 ? SqlType.TEXT : SqlType.varchar((int) column.length()), 0);
            case "tinytext", "text" -> text(column, SqlType.TEXT, 0);
            case "mediumtext", "longtext" -> text(column, SqlType.TEXT, Column.UNBOUNDED);
            case "binary" -> sized(column, Kind.BYTES, (int) column.length(), SqlType.BYTEA);
            case "mediumblob", "longblob" -> sized(column, Kind.BYTES, Column.UNBOUNDED, SqlType.BYTEA);
            case "varbinary", "tinyblob", "blob", "vector" -> plain(column, Kind.BYTES, SqlType.BYTEA);
            case "geometry",
                    "point",
                    "linestring",
                    "polygon",
                    "multipoint",
                    "multilinestring",
                    "multipolygon",
                    "geomcollection" -> plain(column, Kind.BYTES, SqlType.BYTEA);
            case "json" -> sized(column, Kind.JSON, Column.UNBOUNDED, SqlType.JSONB);
            case "enum", "set" -> labelled(column, source, table, identity);
            default -> leftOut(column, "its type, " + column.base() + ", is not supported");
        };
    }

    static Mapped leftOut(Declared column, String reason) {
        return new Mapped(new Column(column.name(), Kind.LEFT_OUT, 0, "", List.of()), null, reason);
    }

    private static Mapped plain(Declared column, Kind kind, SqlType type) {
        return sized(column, kind, 0, type);
    }

    private static Mapped sized(Declared column, Kind kind, int size, SqlType type) {
        return new Mapped(new Column(column.name(), kind, size, column.collation(), List.of()), type, "");
    }

    private static Mapped text(Declared column, SqlType type, int size) {
        SqlType collated = type.with(new Collated(Collations.ofMysql(column.collation()), Collated.Strength.IMPLICIT));
        return switch (column.charset()) {
            case "utf8mb4", "utf8mb3", "ascii" -> sized(column, Kind.UTF8, size, collated);
            case "latin1" -> sized(column, Kind.LATIN1, size, collated);
            default -> leftOut(column, "its character set, " + column.charset() + ", is not supported");
        };
    }

    /** The catalog has a question mark for any character beyond U+FFFF. */
    private static Mapped labelled(Declared column, String source, String table, long identity) {
        List<String> labels = LABEL.matcher(column.type())
                .results()
                .map(label -> label.group(1).replace("''", "'"))
                .toList();
        if (column.type().matches("(?s).*[?\\\\].*|\\w+\\((.*,)?x'.*")
                || labels.stream().distinct().count() < labels.size()) {
            return leftOut(column, "MySQL's catalog may not give its labels exactly");
        }
        boolean isSet = column.base().equals("set");
        return new Mapped(
                new Column(column.name(), isSet ? Kind.SET : Kind.ENUM, 0, "", labels),
                isSet
                        ? SqlType.of(TypeKind.OPAQUE)
                                .withDetail(new TypeDetail.Opaque(source, "set", false, false, null, null))
                        : SqlType.of(TypeKind.ENUM)
                                .withDetail(new TypeDetail.Enumeration(
                                        source,
                                        table + "_" + column.name(),
                                        labels,
                                        labels.stream()
                                                .map(label -> Identities.of(identity, label))
                                                .toList())),
                "");
    }
}
