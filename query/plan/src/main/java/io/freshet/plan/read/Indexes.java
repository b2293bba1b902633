package io.freshet.plan.read;

import io.freshet.expr.SqlType;
import io.freshet.plan.SortKey;
import java.util.List;

/** What a relation offers its readers just now. */
public interface Indexes {
    /** An index that {@code CREATE INDEX} has made. */
    record Ordered(String name, List<SortKey> keys) {}

    List<SqlType> types();

    /** The lists of columns by which rows can be looked up. */
    List<List<Integer>> hashed();

    /** Whether it would make another of those for a reader that waits. */
    boolean mayAddHashed();

    List<Ordered> ordered();

    /** Whether it can answer {@link AccessPath.Total}. */
    boolean knowsTotal();

    /** About how many rows a scan has, or a path through one of its indexes if that didn't stop. */
    long count(AccessPath path);
}
