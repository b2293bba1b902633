package io.freshet.catalog.access;

import io.freshet.core.codec.Tag;
import java.util.List;

/** What can be granted. SELECT covers subscribing, and reading a table's changes. */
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
    TRUNCATE,
    /** On a schema: looking names up in it. */
    @Tag(6)
    USAGE,
    /** On a schema, making objects in it. On the database, making schemas. */
    @Tag(7)
    CREATE;

    public static final List<Privilege> ON_RELATIONS = List.of(SELECT, INSERT, UPDATE, DELETE, TRUNCATE);
}
