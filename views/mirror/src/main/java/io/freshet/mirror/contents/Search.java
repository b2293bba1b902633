package io.freshet.mirror.contents;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.mirror.runs.IndexReader;
import io.freshet.mirror.runs.Run;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Stretch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A path through one index, in the terms of its entries. The stretches ascend and don't overlap. */
record Search(IndexKey key, List<Stretch> stretches, AccessPath.@Nullable Stop stop) {
    /** The searches that make up a path. There are none if it uses no index. */
    static List<Search> of(AccessPath path, List<SqlType> types) {
        return switch (path) {
            case AccessPath.ByKey byKey -> List.of(of(byKey, types));
            case AccessPath.InOrder inOrder -> List.of(of(inOrder, types));
            case AccessPath.Several several ->
                several.parts().stream().map(part -> of(part, types)).toList();
            case AccessPath.Scan _, AccessPath.Nothing _, AccessPath.Total _ -> List.of();
        };
    }

    /** For the rows that have a filter's key. */
    static Search of(Filter filter) {
        return new Search(new HashedKey(filter.keyColumns()), List.of(HashedKey.stretchOf(filter.key())), null);
    }

    private static Search of(AccessPath.ByKey path, List<SqlType> types) {
        KeyColumns columns = KeyColumns.of(path.columns(), types);
        List<Stretch> stretches = new ArrayList<>(path.keys().size());
        for (List<Datum> values : path.keys()) {
            stretches.add(HashedKey.stretchOf(columns.keyOf(values)));
        }
        return new Search(new HashedKey(columns), Stretch.union(stretches), null);
    }

    private static Search of(AccessPath.InOrder path, List<SqlType> types) {
        List<Stretch> stretches = new ArrayList<>(path.stretches().size());
        path.stretches().forEach(stretch -> stretches.add(stretch.cutTo(IndexKey.MOST_BYTES)));
        return new Search(new OrderedKey(path.index().keys(), types), Stretch.union(stretches), path.stop());
    }

    /** How many entries it would meet in these runs, if it didn't stop. */
    long count(List<Run> runs) {
        IndexReader reader = new IndexReader(runs, key);
        long entries = 0;
        for (Stretch stretch : stretches) {
            entries += reader.find(stretch).size();
        }
        return entries;
    }
}
