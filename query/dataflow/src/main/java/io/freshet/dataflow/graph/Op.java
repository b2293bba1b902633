package io.freshet.dataflow.graph;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a node does. Keys match when their encodings do, so the compiler makes them canonical first. */
public sealed interface Op {
    /** Rows that are fed from outside: a table or, in a one-shot query, any scan. */
    record Source(Plan scan) implements Op {}

    record Constant(List<SqlType> types, List<List<Datum>> rows) implements Op {}

    /**
     * The rows that meet every condition. A row that none rejects, but for which one is an ERROR, is raised.
     *
     * @param audience the views that fail with what is raised
     */
    record Filter(List<Condition> conditions, Audience audience) implements Op {}

    record Project(List<Expr> outputs) implements Op {}

    /** A join with a fixed table. Each row comes out once for each entry of its key, with that entry's values added. */
    record Lookup(List<Integer> keys, List<Entry> entries, List<SqlType> added) implements Op {
        public record Entry(List<Datum> key, List<Datum> values) {}
    }

    /** As {@link Plan.Expand}, with the arrays in these columns. */
    record Expand(List<Integer> arrays) implements Op {}

    /**
     * An equijoin of any kind but FULL.
     *
     * @param band for an inner join, which of the pairs it may leave out because a filter above rejects them
     */
    record Join(JoinKind kind, List<JoinKey> keys, @Nullable Band band) implements Op {
        public Join(JoinKind kind, List<JoinKey> keys) {
            this(kind, keys, null);
        }
        /** The key's columns in one input: 0 for the left and 1 for the right. */
        public List<Integer> columns(int side) {
            return keys.stream()
                    .map(key -> side == 0 ? key.left() : key.right())
                    .toList();
        }
    }

    /**
     * The keys and then the folds, for each group that has a row.
     *
     * @param partial whether its results are merged later, so that each range may give its own row for a group
     */
    record Aggregate(List<Integer> keys, List<Fold> folds, boolean partial) implements Op {}

    /**
     * An inner or left join of an aggregate, on all its keys, with rows that are unique on theirs.
     *
     * @param side which of the join's sides the aggregate is. The input there is the aggregate's.
     */
    record GroupJoin(Aggregate aggregate, Join join, int side) implements Op {}

    /**
     * The first rows of each partition.
     *
     * @param limits the number of rows for each tag, or one number if there is no tag
     * @param ties whether two rows may tie in the order, so that every column counts
     */
    record TopK(
            List<Integer> partition,
            List<SortKey> order,
            int tagColumn,
            List<Long> limits,
            boolean numbered,
            boolean ties)
            implements Op {}

    /** Each row with each function's result. {@code ties} is as in {@link TopK}. */
    record Window(List<Integer> partition, List<SortKey> order, List<WindowFunction> functions, boolean ties)
            implements Op {}

    /**
     * Each row of the first input, with how a column of it compares to the bound of its key. Each row of the second input is
     * a bound and then a key, and no key has two.
     *
     * @param absent the bound of a key that has none
     */
    record Threshold(int column, Comparison comparison, List<Integer> keys, Datum absent) implements Op {
        /** The key's columns in the second input. */
        public List<Integer> boundKeys() {
            return IntStream.rangeClosed(1, keys.size()).boxed().toList();
        }
    }

    /** One row, the time. */
    record Clock() implements Op {}

    /**
     * A recursion's result, from the rows of its base and its step. Rows end with the round that derives them. For UNION,
     * those that come in go on with the canonical form of each column.
     *
     * @param copied for a UNION that only copies values, so that it must end and has no limit on its rounds, how many columns tell its rows
     *     apart. Otherwise 0.
     */
    record Fixpoint(int loop, boolean distinct, int copied, List<SqlType> types) implements Op {}

    /** The result of the same loop's {@link Fixpoint}, for its step to read. It keeps the graph free of cycles. */
    record Feedback(int loop, List<SqlType> types) implements Op {}

    record Union() implements Op {}

    /**
     * A view's result, or a cut in a long chain. Its readers' filters and aggregates are not moved below it, so it is computed once.
     *
     * @param consolidates whether changes are summed before they are passed on
     */
    record Boundary(boolean consolidates) implements Op {}

    /**
     * Moves each row to the range of its key.
     *
     * @param hot values of a one-column key whose rows stay where they are instead or, with {@code copiesHot}, go to
     *     every range. The two sides of a join do one each.
     */
    record Exchange(List<Integer> keys, List<Datum> hot, boolean copiesHot) implements Op {
        public Exchange(List<Integer> keys) {
            this(keys, List.of(), false);
        }
    }

    /** Copies each row to every range. */
    record Broadcast() implements Op {}

    /**
     * Stores its input for the joins that read it.
     *
     * @param nullsMatch for each key column, whether a NULL there can match
     * @param copy tells apart the two sides of a self-join
     */
    record Index(List<Integer> keys, List<Boolean> nullsMatch, int copy) implements Op {}

    /** Raises each ERROR in a column of a scan. Nothing reads it. */
    record Sentry(int column, Audience audience) implements Op {}

    /** Gives the first {@code width} columns to views. */
    record Output(int width, Audience audience) implements Op {}
}
