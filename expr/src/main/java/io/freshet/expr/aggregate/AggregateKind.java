package io.freshet.expr.aggregate;

/** The aggregate functions. All but ARRAY_AGG skip NULLs, and all but the counts give NULL for no rows. */
public enum AggregateKind {
    /** With no argument it counts rows. */
    COUNT,
    /** A sum of partial counts. SQL has no name for it. */
    COUNT_TOTAL,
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
    /** The first of the most frequent values, in the call's order. */
    MODE,
    /** Its arguments are the value and the fraction, or an array of fractions. */
    PERCENTILE_DISC,
    /** As {@link #PERCENTILE_DISC}, but between two values it interpolates. */
    PERCENTILE_CONT;

    /** Whether its result holds every value. */
    public boolean isList() {
        return this == STRING_AGG || this == ARRAY_AGG;
    }
}
