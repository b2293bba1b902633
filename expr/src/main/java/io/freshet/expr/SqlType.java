package io.freshet.expr;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, exactly as a RowDescription carries it; -1 for none. An array has
 *     its element's.
 * @param element the type of an array's elements; null for every other kind
 */
public record SqlType(TypeKind kind, int modifier, @Nullable SqlType element) {
    public static final int NO_MODIFIER = -1;

    public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);
    public static final SqlType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final SqlType INT2 = of(TypeKind.INT2);
    public static final SqlType INT4 = of(TypeKind.INT4);
    public static final SqlType INT8 = of(TypeKind.INT8);
    public static final SqlType NUMERIC = of(TypeKind.NUMERIC);
    public static final SqlType FLOAT4 = of(TypeKind.FLOAT4);
    public static final SqlType FLOAT8 = of(TypeKind.FLOAT8);
    public static final SqlType OID = of(TypeKind.OID);
    public static final SqlType TEXT = of(TypeKind.TEXT);
    public static final SqlType VARCHAR = of(TypeKind.VARCHAR);
    public static final SqlType BPCHAR = of(TypeKind.BPCHAR);
    public static final SqlType NAME = of(TypeKind.NAME);
    public static final SqlType CHAR = of(TypeKind.CHAR);
    public static final SqlType DATE = of(TypeKind.DATE);
    public static final SqlType TIME = of(TypeKind.TIME);
    public static final SqlType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final SqlType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final SqlType INTERVAL = of(TypeKind.INTERVAL);
    public static final SqlType UUID = of(TypeKind.UUID);
    public static final SqlType BYTEA = of(TypeKind.BYTEA);
    public static final SqlType JSON = of(TypeKind.JSON);
    public static final SqlType JSONB = of(TypeKind.JSONB);

    /** The scalar type of this kind, without a modifier. */
    public static SqlType of(TypeKind kind) {
        return new SqlType(kind, NO_MODIFIER, null);
    }

    /**
     * The type that SQL text names, such as ("character varying", [20]), ("int8", []) or ("interval day to second",
     * [3]). As in PostgreSQL, {@code char} and {@code character} mean {@code char(1)}; the one-byte type is spelled
     * with its quotes.
     *
     * @param name in lower case, words separated by single spaces, with or without {@code pg_catalog.}
     * @throws io.freshet.core.SqlException if there is no such type, or the modifiers don't suit it
     */
    public static SqlType named(String name, List<Integer> modifiers) {
        return TypeNames.lookup(name, modifiers);
    }

    /** The type with this OID, if it is supported. OID 0, which a client sends for "you decide", is unknown. */
    public static Optional<SqlType> ofOid(int oid) {
        if (oid == 0) {
            return Optional.of(UNKNOWN);
        }
        for (TypeKind kind : TypeKind.values()) {
            if (kind != TypeKind.ARRAY && (kind.oid() == oid || kind.arrayOid() == oid)) {
                return Optional.of(kind.oid() == oid ? of(kind) : of(kind).array());
            }
        }
        return Optional.empty();
    }

    public static SqlType numeric(int precision, int scale) {
        return named("numeric", List.of(precision, scale));
    }

    public static SqlType varchar(int length) {
        return named("varchar", List.of(length));
    }

    /** The type of arrays of this type. As in PostgreSQL, {@code int[][]} is {@code int[]}. */
    public SqlType array() {
        return isArray() ? this : new SqlType(TypeKind.ARRAY, modifier, this);
    }

    public boolean isArray() {
        return kind == TypeKind.ARRAY;
    }

    /** The element type of what is known to be an array. */
    public SqlType elementType() {
        return Objects.requireNonNull(element, "not an array");
    }

    public int oid() {
        return element == null ? kind.oid() : element.kind.arrayOid();
    }

    public boolean hasModifier() {
        return modifier != NO_MODIFIER;
    }

    public SqlType withoutModifier() {
        if (!hasModifier()) {
            return this;
        }
        return element == null ? of(kind) : element.withoutModifier().array();
    }

    /** The most characters of a {@code varchar(n)} or {@code char(n)}. */
    public int maxLength() {
        return modifier - TypeNames.HEADER;
    }

    /** The {@code p} of {@code numeric(p, s)}. */
    public int numericPrecision() {
        return (modifier - TypeNames.HEADER) >>> 16;
    }

    /** The {@code s} of {@code numeric(p, s)}, which may be negative. */
    public int numericScale() {
        return (((modifier - TypeNames.HEADER) & 0x7ff) ^ 1024) - 1024;
    }

    /** The digits after the seconds' point that a time, timestamp or interval keeps. */
    public int secondsPrecision() {
        return Math.min(modifier & 0xffff, 6);
    }

    /** The fields that an interval keeps. */
    public IntervalFields intervalFields() {
        return hasModifier() ? IntervalFields.ofMask(modifier >>> 16) : IntervalFields.ALL;
    }

    /** Whether values can be compared, sorted and grouped. */
    public boolean isComparable() {
        return element == null ? kind != TypeKind.JSON : element.isComparable();
    }

    /**
     * Whether equal values of this very type always have the same encoding. If not, hash and group by
     * {@code Exprs.key}. {@code numeric(p, s)} has, but only among values of one scale.
     */
    public boolean hasUniqueEncoding() {
        return switch (kind) {
            case NUMERIC, BPCHAR -> hasModifier();
            case ARRAY -> elementType().hasUniqueEncoding();
            default -> kind.isPlainWord() || kind.isPlainBytes();
        };
    }

    /** The name as PostgreSQL's {@code format_type} gives it, such as {@code numeric(12,2)}. */
    @Override
    public String toString() {
        return TypeNames.format(this);
    }
}
