package io.freshet.expr;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, exactly as a RowDescription carries it; -1 for none. An array has
 *     its element's.
 * @param element the type of an array's elements; null for every other kind
 * @param collated a string's collation; null for C. An array's is on its element, as its detail is.
 */
public record SqlType(
        TypeKind kind,
        int modifier,
        @Nullable SqlType element,
        @Nullable Collated collated,
        @Nullable TypeDetail detail) {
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

    public static final SqlType XID8 = of(TypeKind.XID8);
    public static final SqlType MONEY = of(TypeKind.MONEY);

    /** Enums' OIDs are drawn from their names, in pairs from here on: far above any that is built in. */
    private static final int FIRST_ENUM_OID = 1 << 30;

    /** A type with no collation and no detail. */
    public SqlType(TypeKind kind, int modifier, @Nullable SqlType element) {
        this(kind, modifier, element, null, null);
    }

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

    /** Whether {@link #named} knows the name. */
    public static boolean isNamed(String name) {
        return TypeNames.isKnown(name);
    }

    /** The type with this OID, if it is supported. OID 0, which a client sends for "you decide", is unknown. */
    public static Optional<SqlType> ofOid(int oid) {
        if (oid == 0) {
            return Optional.of(UNKNOWN);
        }
        for (TypeKind kind : TypeKind.values()) {
            if (kind.isComplete() && (kind.oid() == oid || kind.arrayOid() == oid)) {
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

    /** The type itself, or an array's element. */
    public SqlType scalar() {
        return element == null ? this : element;
    }

    /** The OID that clients are told. */
    public int oid() {
        if (scalar().detail instanceof TypeDetail.Enumeration named) {
            int pair = Math.floorMod((named.schema() + "." + named.name()).hashCode(), FIRST_ENUM_OID / 2);
            return FIRST_ENUM_OID + 2 * pair + (element == null ? 0 : 1);
        }
        if (isVector()) {
            return scalar().kind == TypeKind.OID ? CatalogTypes.OID_VECTOR_OID : CatalogTypes.INT2_VECTOR_OID;
        }
        return element == null ? kind.oid() : element.kind.arrayOid();
    }

    /** Whether it is an {@code int2vector} or an {@code oidvector}. */
    public boolean isVector() {
        return detail instanceof TypeDetail.FromZero(boolean isVector) && isVector;
    }

    /** The index of an array's first element. */
    public int firstIndex() {
        return detail instanceof TypeDetail.FromZero ? 0 : 1;
    }

    /** Whether SQL calls them one type, whatever their modifiers and collations. */
    public boolean isSameType(SqlType other) {
        TypeKind own = scalar().kind;
        return kind == other.kind
                && own == other.scalar().kind
                && ((own.isComplete() && own != TypeKind.MONEY)
                        || Objects.equals(scalar().detail, other.scalar().detail));
    }

    /** Whether it is a string or an array of them. */
    public boolean isCollatable() {
        return scalar().kind.isString();
    }

    /** The collation of a string, or of an array's strings. */
    public Collation collation() {
        Collated own = scalar().collated;
        return own == null ? Collation.C : own.collation();
    }

    /** With this collation, if it can have one. */
    public SqlType with(@Nullable Collated newCollated) {
        return !isCollatable() || Objects.equals(scalar().collated, newCollated)
                ? this
                : withScalar(new SqlType(scalar().kind, modifier, null, newCollated, scalar().detail));
    }

    public SqlType withDetail(@Nullable TypeDetail newDetail) {
        return withScalar(new SqlType(scalar().kind, modifier, null, scalar().collated, newDetail));
    }

    private SqlType withScalar(SqlType scalar) {
        return isArray() ? scalar.array() : scalar;
    }

    /** The collation of the database that a {@code citext} or {@code jsonb} value belongs to. */
    public Collation databaseCollation() {
        return scalar().detail instanceof TypeDetail.DatabaseCollation(Collation collation) ? collation : Collation.C;
    }

    public TypeDetail.Currency currency() {
        return detail instanceof TypeDetail.Currency currency ? currency : TypeDetail.Currency.C;
    }

    /** Whether its text depends on the time zone. */
    public boolean holdsInstants() {
        return scalar().kind == TypeKind.TIMESTAMPTZ || scalar().kind == TypeKind.TSTZRANGE;
    }

    /** As it is read and written in this time zone, where null is UTC. */
    public SqlType inZone(@Nullable String zone) {
        return holdsInstants() && !Objects.equals(zone, zone())
                ? withDetail(zone == null ? null : new TypeDetail.Zone(zone))
                : this;
    }

    /** Null for UTC. */
    public @Nullable String zone() {
        return scalar().detail instanceof TypeDetail.Zone(String name) ? name : null;
    }

    /**
     * A type that reads a server's text for this one into the same encoding. Types that differ only in what their values
     * mean, such as in a collation, a varchar's length or an enum's labels, have the same.
     */
    public SqlType storedAs() {
        return withScalar(
                switch (scalar().kind) {
                    case VARCHAR, CITEXT, ENUM, OPAQUE -> TEXT;
                    case MONEY -> MONEY.withDetail(TypeDetail.Currency.ANY);
                    default -> new SqlType(scalar().kind, modifier, null);
                });
    }

    /** The type that computes on a followed column's values, if Freshet has one for their text. Otherwise this type. */
    public SqlType computedAs() {
        return scalar().detail instanceof TypeDetail.Opaque opaque
                        && opaque.schema().equals("pg_catalog")
                ? Stream.of(TypeKind.values())
                        .filter(each ->
                                each.isFollowedAsText() && each.catalogName().equals(opaque.name()))
                        .findFirst()
                        .map(each -> withScalar(of(each)))
                        .orElse(this)
                : this;
    }

    public boolean hasModifier() {
        return modifier != NO_MODIFIER;
    }

    public SqlType withoutModifier() {
        if (!hasModifier()) {
            return this;
        }
        return withScalar(new SqlType(scalar().kind, NO_MODIFIER, null, scalar().collated, scalar().detail));
    }

    /** Its name for a statement, in which a bare {@code character} would have a length of 1. */
    public String toSql() {
        return scalar().kind == TypeKind.BPCHAR && !scalar().hasModifier()
                ? toString().replace("character", "bpchar")
                : toString();
    }

    /** Only what naming the type says: no modifier, collation or time zone. A currency and an enum's labels are part of it. */
    public SqlType bare() {
        SqlType plain = withoutModifier().with(null).inZone(null);
        return scalar().detail instanceof TypeDetail.DatabaseCollation ? plain.withDetail(null) : plain;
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

    /** Whether values have an equality, and so can be grouped. Then they also have an order, if only Freshet's own. */
    public boolean isComparable() {
        return scalar().kind != TypeKind.JSON
                && scalar().kind != TypeKind.JSONPATH
                && !scalar().kind.isShape()
                && !(scalar().detail instanceof TypeDetail.Opaque opaque && !opaque.exactEquality());
    }

    /** Refuses a type whose equality in PostgreSQL can't be reproduced. */
    public void requireEquality() {
        if (scalar().kind == TypeKind.OPAQUE && !isComparable()) {
            throw refusal("comparing or grouping");
        }
        if (scalar().kind == TypeKind.CITEXT) {
            databaseCollation().requireLetters();
        }
        collation().requireEquality();
    }

    /** Refuses a type whose order in PostgreSQL can't be reproduced. */
    public void requireOrder() {
        if (scalar().kind == TypeKind.OPAQUE) {
            throw refusal("ordering");
        }
        orderingCollation().requireOrder();
        requireEquality();
    }

    /** The collation that orders the strings in a value. */
    public Collation orderingCollation() {
        return scalar().kind == TypeKind.JSONB ? databaseCollation() : collation();
    }

    /** The error for doing something, such as "ordering", with a type of which Freshet has only the text. */
    public SqlException refusal(String doing) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                doing + " values of type " + this + " is not supported; cast them with ::text to use their text");
    }

    /** Whether every value is BYTES, and SQL's order and equality are those of unsigned bytes. */
    public boolean isPlainBytes() {
        return kind.isPlainBytes() && (collated == null || collated.collation().isBytewise());
    }

    /**
     * Whether equal values of this very type always have the same encoding. If not, hash and group by
     * {@code Exprs.key}. {@code numeric(p, s)} has, but only among values of one scale.
     */
    public boolean hasUniqueEncoding() {
        return collation().deterministic()
                && switch (kind) {
                    case NUMERIC, BPCHAR -> hasModifier();
                    case ENUM, OPAQUE, INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE -> true;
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
