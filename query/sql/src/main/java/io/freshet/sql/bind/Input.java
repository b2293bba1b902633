package io.freshet.sql.bind;

import io.freshet.sql.ast.From;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some FROM items: their rows, and the names for their columns.
 *
 * @param order the order in which PostgreSQL would deliver the rows, as far as a query can tell. See {@link Orders}.
 */
record Input(Rel rel, Namespace names, List<Sort> order) {
    static final Input NONE = new Input(Rel.UNIT, Namespace.EMPTY);

    Input(Rel rel, Namespace names) {
        this(rel, names, List.of());
    }

    Input as(From.@Nullable Alias alias) {
        return new Input(rel, names.as(alias), order);
    }
}
