package io.freshet.pgcatalog;

import io.freshet.catalog.QualifiedName;
import io.freshet.expr.IntervalFields;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How {@code information_schema} describes a type. */
final class StandardTypes {
    /** What PostgreSQL gives as the most bytes of a string of any length. */
    private static final int UNLIMITED_OCTETS = 1 << 30;

    private static final int MOST_BYTES_OF_A_CHARACTER = 4;

    /** Each figure, by its column's name. It is null for a type that has none. */
    static final Map<String, Function<SqlType, @Nullable Object>> FIGURES = Map.of(
            "character_maximum_length", StandardTypes::length,
            "character_octet_length", StandardTypes::octets,
            "numeric_precision", StandardTypes::precision,
            "numeric_precision_radix", StandardTypes::radix,
            "numeric_scale", StandardTypes::scale,
            "datetime_precision", StandardTypes::secondsPrecision,
            "interval_type", StandardTypes::intervalFields);

    private StandardTypes() {}

    /** @param prefix of the columns for the type's own name */
    static Sheet describe(Image image, long oid, SqlType type, String prefix, Sheet sheet) {
        QualifiedName name =
                Types.find(image, oid).map(found -> Types.nameOf(image, found)).orElse(null);
        if (name != null && name.schema().equals(Schemas.STANDARD)) {
            return describe(image, type.oid(), type, prefix, sheet.setName("domain", name.schema(), name.name()));
        }
        String own = name == null || oid == type.oid() ? type.kind().sqlName() : name.name();
        boolean isUsers = type.kind() == TypeKind.ENUM || type.kind() == TypeKind.CITEXT;
        return (name == null ? sheet : sheet.setName(prefix, name.schema(), name.name()))
                .set("data_type", type.isArray() ? "ARRAY" : isUsers ? "USER-DEFINED" : own);
    }

    static void describeColumn(Image image, Relation.Column column, Sheet sheet) {
        SqlType type = column.type();
        describe(image, column.typeOid(), type, "udt", sheet);
        FIGURES.forEach((name, figure) -> sheet.set(name, figure.apply(type)));
        if (type.scalar().collated() != null) {
            sheet.setName("collation", Schemas.SYSTEM, type.collation().name());
        }
    }

    private static @Nullable Integer length(SqlType type) {
        return (type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.BPCHAR) && type.hasModifier()
                ? type.maxLength()
                : null;
    }

    private static @Nullable Integer octets(SqlType type) {
        return switch (type.kind()) {
            case TEXT, VARCHAR, BPCHAR ->
                type.hasModifier() ? type.maxLength() * MOST_BYTES_OF_A_CHARACTER : UNLIMITED_OCTETS;
            default -> null;
        };
    }

    private static @Nullable Integer precision(SqlType type) {
        return switch (type.kind()) {
            case INT2, INT4, INT8 -> type.kind().length() * Byte.SIZE;
            case FLOAT4 -> Float.PRECISION;
            case FLOAT8 -> Double.PRECISION;
            case NUMERIC -> type.hasModifier() ? type.numericPrecision() : null;
            default -> null;
        };
    }

    private static @Nullable Integer radix(SqlType type) {
        return switch (type.kind()) {
            case INT2, INT4, INT8, FLOAT4, FLOAT8 -> 2;
            case NUMERIC -> 10;
            default -> null;
        };
    }

    private static @Nullable Integer scale(SqlType type) {
        return switch (type.kind()) {
            case INT2, INT4, INT8 -> 0;
            case NUMERIC -> type.hasModifier() ? type.numericScale() : null;
            default -> null;
        };
    }

    private static @Nullable Integer secondsPrecision(SqlType type) {
        return switch (type.kind()) {
            case DATE -> 0;
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> type.secondsPrecision();
            default -> null;
        };
    }

    private static @Nullable String intervalFields(SqlType type) {
        return type.kind() == TypeKind.INTERVAL && type.intervalFields() != IntervalFields.ALL
                ? type.toString().substring("interval ".length()).toUpperCase(Locale.ROOT)
                : null;
    }
}
