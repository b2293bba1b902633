package io.freshet.plan;

import java.util.Locale;

/** What statements can name. */
public enum ObjectKind {
    TABLE,
    MATERIALIZED_VIEW,
    VIEW,
    INDEX,
    FUNCTION,
    SCHEMA,
    SOURCE,
    SINK,
    ROLE,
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
