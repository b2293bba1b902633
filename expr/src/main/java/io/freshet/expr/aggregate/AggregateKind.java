package io.freshet.expr.aggregate;

/** The aggregate functions. All but the array and JSON ones skip NULLs, and all but COUNT give NULL for no rows. */
public enum AggregateKind {
    /** With no argument it counts rows. */
    COUNT,
    /** See {@link ExactSum#sum}. */
    SUM,
    /** See {@link ExactSum#average}. */
    AVG,
    /** Works on every comparable type. On booleans it is {@code bool_and}. */
    MIN,
    /** Works on every comparable type. On booleans it is {@code bool_or}. */
    MAX,
    VAR_POP,
    VAR_SAMP,
    STDDEV_POP,
    STDDEV_SAMP,
    STRING_AGG,
    ARRAY_AGG,
    JSONB_AGG
}
