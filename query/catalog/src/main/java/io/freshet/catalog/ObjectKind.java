package io.freshet.catalog;

import io.freshet.core.codec.Tag;
import java.util.Locale;

/** What statements can name. */
public enum ObjectKind {
    @Tag(1)
    TABLE,
    @Tag(2)
    MATERIALIZED_VIEW,
    @Tag(3)
    VIEW,
    @Tag(4)
    INDEX,
    @Tag(5)
    FUNCTION,
    @Tag(6)
    SCHEMA,
    @Tag(7)
    SOURCE,
    @Tag(8)
    SINK,
    @Tag(9)
    ROLE,
    @Tag(10)
    DATABASE;

    /** As a statement writes it. */
    public String keywords() {
        return name().replace('_', ' ');
    }

    @Override
    public String toString() {
        return keywords().toLowerCase(Locale.ROOT);
    }
}
