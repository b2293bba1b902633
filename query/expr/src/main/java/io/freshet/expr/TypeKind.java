package io.freshet.expr;

import io.freshet.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** A type without its modifier, with its facts from PostgreSQL's {@code pg_type} and its form in a row. */
public enum TypeKind {
    /** A quoted literal, NULL or parameter whose type its context has yet to decide. BYTES: UTF-8. */
    @Tag(1)
    UNKNOWN(705, 0, "unknown", "unknown", 'X', -2),
    /** WORD: 0 or 1. */
    @Tag(2)
    BOOLEAN(16, 1000, "bool", "boolean", 'B', 1),
    /** WORD. */
    @Tag(3)
    INT2(21, 1005, "int2", "smallint", 'N', 2),
    /** WORD. */
    @Tag(4)
    INT4(23, 1007, "int4", "integer", 'N', 4),
    /** WORD. */
    @Tag(5)
    INT8(20, 1016, "int8", "bigint", 'N', 8),
    /** WORD when digits and scale fit one, else BYTES. See {@code Numerics}. */
    @Tag(6)
    NUMERIC(1700, 1231, "numeric", "numeric", 'N', -1),
    /** WORD: the bits of the equal double. */
    @Tag(7)
    FLOAT4(700, 1021, "float4", "real", 'N', 4),
    /** WORD: the double's bits. */
    @Tag(8)
    FLOAT8(701, 1022, "float8", "double precision", 'N', 8),
    /** WORD: unsigned 32 bits. */
    @Tag(9)
    OID(26, 1028, "oid", "oid", 'N', 4),
    /** BYTES: UTF-8. */
    @Tag(10)
    TEXT(25, 1009, "text", "text", 'S', -1),
    /** BYTES: UTF-8. */
    @Tag(11)
    VARCHAR(1043, 1015, "varchar", "character varying", 'S', -1),
    /** {@code char(n)}. BYTES: UTF-8, padded with spaces that comparisons ignore. */
    @Tag(12)
    BPCHAR(1042, 1014, "bpchar", "character", 'S', -1),
    /** BYTES: at most 63 bytes of UTF-8. */
    @Tag(13)
    NAME(19, 1003, "name", "name", 'S', 64),
    /** The catalogs' one-byte {@code "char"}. WORD: the unsigned byte. */
    @Tag(14)
    CHAR(18, 1002, "char", "\"char\"", 'Z', 1),
    /** WORD: days since 2000-01-01; the extreme longs are the infinities. */
    @Tag(15)
    DATE(1082, 1182, "date", "date", 'D', 4),
    /** WORD: microseconds since midnight. */
    @Tag(16)
    TIME(1083, 1183, "time", "time without time zone", 'D', 8),
    /** WORD: microseconds since 2000-01-01; the extreme longs are the infinities. */
    @Tag(17)
    TIMESTAMP(1114, 1115, "timestamp", "timestamp without time zone", 'D', 8),
    /** WORD: as {@link #TIMESTAMP}, in UTC. */
    @Tag(18)
    TIMESTAMPTZ(1184, 1185, "timestamptz", "timestamp with time zone", 'D', 8),
    /** BYTES: microseconds, days and months, as in PostgreSQL's binary format. */
    @Tag(19)
    INTERVAL(1186, 1187, "interval", "interval", 'T', 16),
    /** BYTES: the 16 bytes. */
    @Tag(20)
    UUID(2950, 2951, "uuid", "uuid", 'U', 16),
    /** BYTES. */
    @Tag(21)
    BYTEA(17, 1001, "bytea", "bytea", 'U', -1),
    /** BYTES: the text as it was given. It has no equality and no order. */
    @Tag(22)
    JSON(114, 199, "json", "json", 'U', -1),
    /** BYTES: the normalised text. */
    @Tag(23)
    JSONB(3802, 3807, "jsonb", "jsonb", 'U', -1),
    /** WORD, below 2^63. */
    @Tag(24)
    XID8(5069, 271, "xid8", "xid8", 'U', 8),
    /** WORD: a count of the currency's smallest unit. */
    @Tag(25)
    MONEY(790, 791, "money", "money", 'N', 8),
    /** BYTES: see {@code Network}. */
    @Tag(26)
    INET(869, 1041, "inet", "inet", 'I', -1),
    /** BYTES: as {@link #INET}. */
    @Tag(27)
    CIDR(650, 651, "cidr", "cidr", 'I', -1),
    /** BYTES, as for all shapes: see {@code Coordinates}. */
    @Tag(39)
    POINT(600, 1017, "point", "point", 'G', 16),
    @Tag(40)
    BOX(603, 1020, "box", "box", 'G', 32),
    @Tag(41)
    POLYGON(604, 1027, "polygon", "polygon", 'G', -1),
    @Tag(42)
    CIRCLE(718, 719, "circle", "circle", 'G', 24),
    /** BYTES: the normalised text. */
    @Tag(43)
    JSONPATH(4072, 4073, "jsonpath", "jsonpath", 'U', -1),
    /** BYTES, as for all ranges: see {@code Range}. */
    @Tag(28)
    INT4RANGE(3904, 3905, "int4range", "int4range", 'R', -1),
    @Tag(29)
    INT8RANGE(3926, 3927, "int8range", "int8range", 'R', -1),
    @Tag(30)
    NUMRANGE(3906, 3907, "numrange", "numrange", 'R', -1),
    @Tag(31)
    DATERANGE(3912, 3913, "daterange", "daterange", 'R', -1),
    @Tag(32)
    TSRANGE(3908, 3909, "tsrange", "tsrange", 'R', -1),
    @Tag(33)
    TSTZRANGE(3910, 3911, "tstzrange", "tstzrange", 'R', -1),
    /** Text that is compared in lower case. BYTES: UTF-8. An extension has no fixed OIDs, so these are Freshet's. */
    @Tag(34)
    CITEXT(16_385, 16_386, "citext", "citext", 'S', -1),
    /** The enum that {@link SqlType#detail()} describes. BYTES: the label. */
    @Tag(35)
    ENUM(3500, 0, "anyenum", "anyenum", 'E', 4),
    /** The type that {@link SqlType#detail()} names. BYTES: the server's text, and clients are told that it is text. */
    @Tag(36)
    OPAQUE(25, 1009, "text", "text", 'U', -1),
    /** What {@code pg_typeof} gives. For this and the other kinds that name objects, see {@code ObjectNameType}. */
    @Tag(37)
    REGTYPE(2206, 2211, "regtype", "regtype", 'N', 4),
    @Tag(60)
    REGCLASS(2205, 2210, "regclass", "regclass", 'N', 4),
    @Tag(61)
    REGPROC(24, 1008, "regproc", "regproc", 'N', 4),
    @Tag(62)
    REGPROCEDURE(2202, 2207, "regprocedure", "regprocedure", 'N', 4),
    @Tag(63)
    REGOPER(2203, 2208, "regoper", "regoper", 'N', 4),
    @Tag(64)
    REGOPERATOR(2204, 2209, "regoperator", "regoperator", 'N', 4),
    @Tag(65)
    REGNAMESPACE(4089, 4090, "regnamespace", "regnamespace", 'N', 4),
    @Tag(66)
    REGROLE(4096, 4097, "regrole", "regrole", 'N', 4),
    @Tag(67)
    REGCOLLATION(4191, 4192, "regcollation", "regcollation", 'N', 4),
    @Tag(68)
    REGCONFIG(3734, 3735, "regconfig", "regconfig", 'N', 4),
    @Tag(69)
    REGDICTIONARY(3769, 3770, "regdictionary", "regdictionary", 'N', 4),
    /** A grant in the catalogs. BYTES: see {@code GrantType}. */
    @Tag(70)
    ACLITEM(1033, 1034, "aclitem", "aclitem", 'U', 16),
    /** A transaction's number in the catalogs. WORD: unsigned 32 bits. */
    @Tag(71)
    XID(28, 1011, "xid", "xid", 'U', 4),
    /** A one-dimensional array of {@link SqlType#element()}, indexed from 1. BYTES: the elements as a row. */
    @Tag(38)
    ARRAY(2277, 0, "anyarray", "anyarray", 'A', -1);

    private final int oid;
    private final int arrayOid;
    private final String catalogName;
    private final String sqlName;
    private final char category;
    private final int length;

    TypeKind(int oid, int arrayOid, String catalogName, String sqlName, char category, int length) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.catalogName = catalogName;
        this.sqlName = sqlName;
        this.category = category;
        this.length = length;
    }

    public int oid() {
        return oid;
    }

    /** The OID of arrays of this kind, or 0 if there are none. */
    public int arrayOid() {
        return arrayOid;
    }

    /** {@code typname}, such as {@code int4}. */
    public String catalogName() {
        return catalogName;
    }

    /** The name in messages, such as {@code integer}. */
    public String sqlName() {
        return sqlName;
    }

    /** {@code typcategory}. */
    public char category() {
        return category;
    }

    /** {@code typlen}, as a RowDescription carries it. */
    public int length() {
        return length;
    }

    /** Whether resolution favours this kind within its category ({@code typispreferred}). */
    public boolean isPreferred() {
        return switch (this) {
            case BOOLEAN, FLOAT8, OID, TEXT, TIMESTAMPTZ, INTERVAL, INET -> true;
            default -> false;
        };
    }

    /** Whether the kind alone makes a type, which SQL can then name. */
    public boolean isComplete() {
        return this != ARRAY && this != ENUM && this != OPAQUE && !isOfCatalogs();
    }

    /** Whether a value is the OID of something in the catalogs, and is written as its name. */
    public boolean namesObjects() {
        return compareTo(REGTYPE) >= 0 && compareTo(REGDICTIONARY) <= 0;
    }

    /** Whether only the catalogs and their functions give such values. No table has a column of them. */
    public boolean isOfCatalogs() {
        return namesObjects() || this == ACLITEM || this == XID;
    }

    /** The kind of a range's bounds; null for what is not a range. */
    public @Nullable TypeKind boundKind() {
        return switch (this) {
            case INT4RANGE -> INT4;
            case INT8RANGE -> INT8;
            case NUMRANGE -> NUMERIC;
            case DATERANGE -> DATE;
            case TSRANGE -> TIMESTAMP;
            case TSTZRANGE -> TIMESTAMPTZ;
            default -> null;
        };
    }

    public boolean isInteger() {
        return this == INT2 || this == INT4 || this == INT8;
    }

    public boolean isFloat() {
        return this == FLOAT4 || this == FLOAT8;
    }

    public boolean isShape() {
        return category == 'G';
    }

    /** Whether a followed column of it is {@link #OPAQUE}, as stored folders have it, and is read as this kind where it is used. */
    public boolean isFollowedAsText() {
        return isShape() || this == JSONPATH;
    }

    public boolean isString() {
        return category == 'S';
    }

    /** Whether every value is a WORD, and SQL's order and equality are those of signed longs. */
    public boolean isPlainWord() {
        return switch (this) {
            case BOOLEAN, INT2, INT4, INT8, OID, XID, CHAR, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, XID8, MONEY -> true;
            default -> false;
        };
    }

    /** Whether every value is BYTES, and without a collation SQL's order and equality are those of unsigned bytes. */
    public boolean isPlainBytes() {
        return switch (this) {
            case UNKNOWN, TEXT, VARCHAR, NAME, UUID, BYTEA, INET, CIDR -> true;
            default -> false;
        };
    }
}
