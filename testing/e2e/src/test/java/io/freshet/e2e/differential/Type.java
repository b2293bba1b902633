package io.freshet.e2e.differential;

import java.util.List;
import java.util.UUID;

/** The kinds of value that generated expressions have. Each has few values, so that rows often match and tie. */
enum Type {
    INTEGER(List.of("integer", "integer", "bigint", "smallint"), "0", "1", "2", "3", "4", "(-1)"),
    TEXT(List.of("text", "varchar(20)"), "'a'", "'b'", "'ab'", "''", "'B'", "'é'"),
    BOOLEAN(List.of("boolean"), "true", "false"),
    /** A numeric that always has two decimals. */
    MONEY(List.of("numeric(30, 2)"), "0.00", "1.00", "2.50", "(-0.25)", "3.00", "123456789012345678.99"),
    NUMERIC(List.of("numeric"), "1.0", "1.00", "2.5", "2.50", "0.0", "3.000", "(-0.125)"),
    DATE(List.of("date"), "'2024-02-28'", "'2024-02-29'", "'2024-03-01'", "'1999-12-31'"),
    TIMESTAMP(
            List.of("timestamp", "timestamptz"), "'2024-02-29 00:00'", "'2024-02-29 12:30:00.5'", "'2024-03-01 00:00'"),
    INTERVAL(List.of("interval"), "'1 day'", "'24 hours'", "'0'", "'90 minutes'", "'-1 day 1 hour'"),
    /** Fractions of a power of two, whose sums PostgreSQL too gets exactly, in any order. */
    FLOAT(List.of("float8"), "'0'", "'-0'", "'1'", "'0.5'", "'-2.25'", "'3'", "'NaN'", "'Infinity'"),
    UUID(
            List.of("uuid"),
            "'00000000-0000-0000-0000-000000000001'",
            "'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'",
            "'7fffffff000000000000000000000000'"),
    BYTEA(List.of("bytea"), "''", "'\\x00'", "'a'", "'\\x6100ff'"),
    JSONB(
            List.of("jsonb"),
            "'1.0'",
            "'1.00'",
            "'null'",
            "'\"a\"'",
            "'[]'",
            "'[1, \"a\", null]'",
            "'{\"a\": 1, \"b\": [2]}'",
            "'{\"b\": [2.0], \"a\": 1}'"),
    ARRAY(List.of("bigint[]"), "'{ }'", "'{1}'", "'{1, 2}'", "'{2, 2, 0}'", "'{NULL, 3}'"),
    /** A column of rows that tie, of which PostgreSQL may choose others. It is never drawn. */
    TIED(List.of());

    private static final List<Type> WEIGHTED = List.of(
            INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, TEXT, TEXT, TEXT, MONEY, MONEY, NUMERIC, NUMERIC,
            BOOLEAN, DATE, TIMESTAMP, TIMESTAMP, INTERVAL, FLOAT, UUID, BYTEA, JSONB, ARRAY);

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> declarations;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> values;

    Type(List<String> declarations, String... values) {
        this.declarations = declarations;
        this.values = List.of(values);
    }

    static Type any(Dice dice) {
        return dice.pick(WEIGHTED);
    }

    String literal(Dice dice) {
        String value = dice.pick(values);
        return value.startsWith("'") ? value + "::" + declarations.getFirst() : value;
    }

    String nullLiteral() {
        return "NULL::" + declarations.getFirst();
    }

    /**
     * Whether equal values can be written differently. PostgreSQL shows whichever it meets first for a group, so these
     * are compared by value, and never given to a function that could tell them apart.
     */
    boolean isLoose() {
        return this == NUMERIC || this == INTERVAL || this == FLOAT || this == JSONB;
    }
}
