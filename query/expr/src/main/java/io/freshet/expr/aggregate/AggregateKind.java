package io.freshet.expr.aggregate;

import io.freshet.core.codec.Tag;

/** The aggregate functions. All but ARRAY_AGG skip NULLs, and all but the counts give NULL for no rows. */
public enum AggregateKind {
    /** With no argument it counts rows. */
    @Tag(1)
    COUNT,
    /** A sum of partial counts. SQL has no name for it. */
    @Tag(2)
    COUNT_TOTAL,
    /** See {@link ExactSum#sum}. */
    @Tag(3)
    SUM,
    /** See {@link ExactSum#average}. */
    @Tag(4)
    AVG,
    /** Works on every comparable type. On booleans it is {@code bool_and}. */
    @Tag(5)
    MIN,
    /** Works on every comparable type. On booleans it is {@code bool_or}. */
    @Tag(6)
    MAX,
    @Tag(7)
    VAR_POP,
    @Tag(8)
    VAR_SAMP,
    @Tag(9)
    STDDEV_POP,
    @Tag(10)
    STDDEV_SAMP,
    @Tag(11)
    STRING_AGG,
    @Tag(12)
    ARRAY_AGG,
    /** The first of the most frequent values, in the call's order. */
    @Tag(13)
    MODE,
    /** Its arguments are the value and the fraction, or an array of fractions. */
    @Tag(14)
    PERCENTILE_DISC,
    /** As {@link #PERCENTILE_DISC}, but between two values it interpolates. */
    @Tag(15)
    PERCENTILE_CONT,
    /** {@link #ARRAY_AGG} cut to one element. Only the dataflow compiler makes it. */
    @Tag(16)
    ARRAY_OF_FIRST;

    /** Whether it lists its values in order. */
    public boolean isList() {
        return this == STRING_AGG || this == ARRAY_AGG || this == ARRAY_OF_FIRST;
    }
}
