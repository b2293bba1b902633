package io.freshet.expr;

/** A type without its modifier, with its facts from PostgreSQL's {@code pg_type} and its form in a row. */
public enum TypeKind {
    /** A quoted literal, NULL or parameter whose type its context has yet to decide. BYTES: UTF-8. */
    UNKNOWN(705, 0, "unknown", "unknown", 'X', -2),
    /** WORD: 0 or 1. */
    BOOLEAN(16, 1000, "bool", "boolean", 'B', 1),
    /** WORD. */
    INT2(21, 1005, "int2", "smallint", 'N', 2),
    /** WORD. */
    INT4(23, 1007, "int4", "integer", 'N', 4),
    /** WORD. */
    INT8(20, 1016, "int8", "bigint", 'N', 8),
    /** WORD when digits and scale fit one, else BYTES. See {@code Numerics}. */
    NUMERIC(1700, 1231, "numeric", "numeric", 'N', -1),
    /** WORD: the bits of the equal double. */
    FLOAT4(700, 1021, "float4", "real", 'N', 4),
    /** WORD: the double's bits. */
    FLOAT8(701, 1022, "float8", "double precision", 'N', 8),
    /** WORD: unsigned 32 bits. */
    OID(26, 1028, "oid", "oid", 'N', 4),
    /** BYTES: UTF-8. */
    TEXT(25, 1009, "text", "text", 'S', -1),
    /** BYTES: UTF-8. */
    VARCHAR(1043, 1015, "varchar", "character varying", 'S', -1),
    /** {@code char(n)}. BYTES: UTF-8, padded with spaces that comparisons ignore. */
    BPCHAR(1042, 1014, "bpchar", "character", 'S', -1),
    /** BYTES: at most 63 bytes of UTF-8. */
    NAME(19, 1003, "name", "name", 'S', 64),
    /** The catalogs' one-byte {@code "char"}. WORD: the unsigned byte. */
    CHAR(18, 1002, "char", "\"char\"", 'Z', 1),
    /** WORD: days since 2000-01-01; the extreme longs are the infinities. */
    DATE(1082, 1182, "date", "date", 'D', 4),
    /** WORD: microseconds since midnight. */
    TIME(1083, 1183, "time", "time without time zone", 'D', 8),
    /** WORD: microseconds since 2000-01-01; the extreme longs are the infinities. */
    TIMESTAMP(1114, 1115, "timestamp", "timestamp without time zone", 'D', 8),
    /** WORD: as {@link #TIMESTAMP}, in UTC. */
    TIMESTAMPTZ(1184, 1185, "timestamptz", "timestamp with time zone", 'D', 8),
    /** BYTES: microseconds, days and months, as in PostgreSQL's binary format. */
    INTERVAL(1186, 1187, "interval", "interval", 'T', 16),
    /** BYTES: the 16 bytes. */
    UUID(2950, 2951, "uuid", "uuid", 'U', 16),
    /** BYTES. */
    BYTEA(17, 1001, "bytea", "bytea", 'U', -1),
    /** BYTES: the text as it was given. It has no equality and no order. */
    JSON(114, 199, "json", "json", 'U', -1),
    /** BYTES: the normalised text. */
    JSONB(3802, 3807, "jsonb", "jsonb", 'U', -1),
    /** A one-dimensional array of {@link SqlType#element()}, indexed from 1. BYTES: the elements as a row. */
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
            case BOOLEAN, FLOAT8, OID, TEXT, TIMESTAMPTZ, INTERVAL -> true;
            default -> false;
        };
    }

    public boolean isInteger() {
        return this == INT2 || this == INT4 || this == INT8;
    }

    public boolean isFloat() {
        return this == FLOAT4 || this == FLOAT8;
    }

    public boolean isString() {
        return category == 'S';
    }

    /** Whether every value is a WORD, and SQL's order and equality are those of signed longs. */
    public boolean isPlainWord() {
        return switch (this) {
            case BOOLEAN, INT2, INT4, INT8, OID, CHAR, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }

    /** Whether every value is BYTES, and SQL's order and equality are those of unsigned bytes. */
    public boolean isPlainBytes() {
        return switch (this) {
            case UNKNOWN, TEXT, VARCHAR, NAME, UUID, BYTEA -> true;
            default -> false;
        };
    }
}
