package io.freshet.e2e.differential;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A table, view or WITH query that can be read.
 *
 * @param weight how many tables it joins, which bounds its size
 */
record Relation(Fragment name, List<String> columns, List<Type> types, int weight) {
    /** The result of a generated query, whose columns are c0, c1 and so on. */
    static Relation result(Fragment name, List<Type> types, int weight) {
        return new Relation(
                name, IntStream.range(0, types.size()).mapToObj(i -> "c" + i).toList(), types, weight);
    }

    List<Value> as(String alias) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> Value.column(alias + "." + columns.get(i), types.get(i)))
                .toList();
    }
}
