package io.freshet.sql.bind;

import io.freshet.plan.SortKey;
import io.freshet.sql.ast.From;
import io.freshet.sql.rel.Lists;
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

    /** Its order, by the places of its columns. */
    List<SortKey> sortKeys() {
        return Lists.map(order, sort -> sort.at(rel.columns().indexOf(sort.value())));
    }

    Input as(From.@Nullable Alias alias) {
        return new Input(rel, names.as(alias), order);
    }
}
