package io.freshet.sql.bind;

import io.freshet.sql.rel.Rel;

/** Some FROM items: their rows, and the names for their columns. */
record Input(Rel rel, Namespace names) {
    static final Input NONE = new Input(Rel.UNIT, Namespace.EMPTY);
}
