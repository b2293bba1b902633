package io.freshet.sql.bound;

/** How much of a query's remaining results PostgreSQL has computed. */
public enum Computed {
    NONE,
    /** Some or all, depending on its plan. */
    UNKNOWN,
    ALL
}
