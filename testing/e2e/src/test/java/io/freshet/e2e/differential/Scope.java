package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.List;

/** What an expression can use: the values of its own query, and the columns of the queries around it. */
record Scope(List<Value> own, List<Value> outer, List<Relation> relations) {
    Scope with(List<Value> values) {
        return new Scope(values, outer, relations);
    }

    Scope with(Relation relation) {
        return new Scope(own, outer, Lists.append(relations, relation));
    }

    /** The scope of a subquery. */
    Scope nested() {
        return new Scope(
                List.of(), Lists.concat(own.stream().filter(Value::isColumn).toList(), outer), relations);
    }

    /** Without outer columns, an aggregate can't turn out to belong to an outer query. */
    Scope ownOnly() {
        return new Scope(own, List.of(), relations);
    }
}
