package io.freshet.source;

import io.freshet.core.codec.Tag;

/** Whether views compute a transaction before it commits, for which its commit waits. */
public enum Prepare {
    /** If it changes {@code source.prepare_rows} rows or more. */
    @Tag(1)
    DEFAULT,
    /** However few rows it changes, as for one that changes many rows of a view. */
    @Tag(2)
    ON,
    @Tag(3)
    OFF
}
