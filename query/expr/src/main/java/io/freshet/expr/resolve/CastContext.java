package io.freshet.expr.resolve;

/** Where a conversion happens. Each context allows the casts of those before it. */
public enum CastContext {
    /** Inside an expression. */
    IMPLICIT,
    /** Into a table's column. */
    ASSIGNMENT,
    /** By {@code CAST} or {@code ::}. */
    EXPLICIT
}
