package io.freshet.plan.access;

import io.freshet.core.codec.Tag;

/** What can be granted on a table or view. SELECT covers subscribing, and reading a table's changes. */
public enum Privilege {
    @Tag(1)
    SELECT,
    @Tag(2)
    INSERT,
    @Tag(3)
    UPDATE,
    @Tag(4)
    DELETE,
    @Tag(5)
    TRUNCATE
}
