package io.freshet.plan.access;

/** What can be granted on a table or view. SELECT covers subscribing, and reading a table's changes. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
}
