package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import java.util.List;

/** Runs an operator that looks at many rows at once separately for each value of some more columns. */
final class Partitioning {
    private Partitioning() {}

    /** The aggregate, top-k or window at the top of {@code rel}, over an input that has the keys as well. */
    static Rel within(List<Column> keys, Rel rel, Rel input) {
        return switch (rel.step()) {
            case Step.Aggregate a ->
                input.aggregate(Lists.<Expr>concat(keys, a.keys()), a.calls(), Lists.concat(keys, rel.columns()));
            case Step.TopK t ->
                input.topK(Lists.concat(keys, t.partition()), t.order(), t.offset(), t.limit(), t.number());
            case Step.Window w ->
                input.window(Lists.concat(keys, w.partition()), w.order(), w.calls(), rel.addedColumns());
            default ->
                throw new IllegalArgumentException(
                        "not an operator over groups: " + rel.step().getClass().getSimpleName());
        };
    }
}
